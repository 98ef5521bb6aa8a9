package tidemark.core.revision;

/** What Tidemark's functions on the source have to say to capture, by way of the log. */
public sealed interface Notice permits Revision, Notice.Piece, Notice.Obstacle {

  /** Turns notices into text and back. The format is the caller's. */
  interface Codec {
    Notice read(String text);

    String write(Notice notice);
  }

  /**
   * Gives some rows of a table that is being copied again a commit to travel with. The rows are not
   * in the log: only the capture attempt that chose the token has them.
   */
  record Piece(int table, long token, long number) implements Notice {}

  /** Something that no copying would mend. */
  record Obstacle(String detail) implements Notice {}
}
