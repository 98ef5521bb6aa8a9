package tidemark.core.controller;

import java.util.List;
import tidemark.core.publish.ResolvedLsn;

/**
 * An apply node's report on one assignment.
 *
 * @param commits changes whenever any channel's queue position has moved
 * @param resolved one for each of the assignment's channels
 */
public record AssignmentProgress(
    String copy,
    long epoch,
    long commits,
    List<ResolvedLsn> resolved,
    List<ChannelProblem> problems) {}
