package tidemark.core.controller;

/**
 * Query a copy through the active head, by the path that readers use, and wait as long as a reader
 * would (at most some seconds). Answered by {@link HeadEvent.ProbeEnded}, unless the head's session
 * with this token has ended.
 */
public record ProbeCopy(String site, long token, String copy) implements Action {}
