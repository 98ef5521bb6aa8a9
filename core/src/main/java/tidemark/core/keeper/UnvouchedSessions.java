package tidemark.core.keeper;

import java.util.List;

/**
 * The sessions that may have kept a {@code synchronous_commit = off} which a keeper has never seen.
 *
 * <p>Nothing shows another session's value, or a setting that has been taken back. The source only
 * counts the changes of any settings of roles and databases. If that count has moved while the
 * keeper did not watch, each session that is there may have had such a setting, until it ends.
 *
 * @param changes stands for that count at the keeper's last look. A crash of the source can make it
 *     zero, and no other value comes back.
 */
public record UnvouchedSessions(long changes, List<Integer> pids) {
  /** The count of a source that keeps no statistics. */
  public static final long UNCOUNTED = -1;

  static final UnvouchedSessions NONE = new UnvouchedSessions(0, List.of());

  /**
   * Whether a setting may have come and gone unseen before a look that has found this count.
   *
   * @param hasWatched whether the keeper has looked without a break for longer than the count lags,
   *     and has seen a change in that time
   */
  public boolean suspectsAll(long changesNow, boolean hasWatched) {
    return !hasWatched && changesNow != 0 && (changesNow != changes || changesNow == UNCOUNTED);
  }

  /** After a look that has found this count and these sessions. */
  public UnvouchedSessions after(long changesNow, boolean hasWatched, List<CommitRule.Login> now) {
    boolean suspectsAll = suspectsAll(changesNow, hasWatched);
    return new UnvouchedSessions(
        changesNow,
        now.stream()
            .map(CommitRule.Login::pid)
            .filter(pid -> suspectsAll || pids.contains(pid))
            .toList());
  }

  /** Another keeper that knows of the same changes may have watched them. */
  boolean clears(UnvouchedSessions other, int pid) {
    return changes == other.changes && changes != UNCOUNTED && !pids.contains(pid);
  }
}
