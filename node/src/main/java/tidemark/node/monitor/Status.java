package tidemark.node.monitor;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.cluster.CopyProgress;
import tidemark.node.cluster.Notes;

/**
 * The answer to {@code tidemark status}. It is written as JSON, so what is absent is null.
 *
 * @param throttled why capture has stopped reading, if it has in the last second
 * @param copying the first copy, or a rebuild, that is under way
 * @param capture the node that leads capture
 */
public record Status(
    String consistentLsn,
    String gateLsn,
    Long lagMs,
    Wait waitingFor,
    CopyProgress copying,
    String throttled,
    List<String> warnings,
    String capture,
    List<Channel> channels,
    List<Site> sites,
    List<Copy> copies) {

  /** One site. The fields above describe the first; {@code head} is the active one, if any. */
  public record Site(String name, String consistentLsn, String head) {}

  /**
   * One copy of a shard.
   *
   * @param read whether its site's readers get their rows from it
   */
  public record Copy(
      String name, String state, String consistentLsn, boolean read, String trouble) {}

  /** What holds the consistent LSN back. Without a channel, it is something that all depend on. */
  public record Wait(Integer channel, List<String> tables, String reason) {
    public static Wait of(String reason) {
      return new Wait(null, List.of(), reason);
    }
  }

  /**
   * One channel.
   *
   * @param queuedBytes what its queue holds that the replica has not durably applied
   */
  public record Channel(
      int channel,
      List<String> tables,
      String mark,
      String reach,
      long queuedBytes,
      String node,
      String trouble) {}

  public static Status preparing(Notes.Page notes) {
    String reason = notes.obstacle().isEmpty() ? "capture has not started" : notes.obstacle();
    return waiting(null, reason, notes.copying());
  }

  /** The status when nothing is being replicated. */
  public static Status idle(Optional<Lsn> consistent, String reason) {
    return waiting(consistent.map(Lsn::toString).orElse(null), reason, null);
  }

  private static Status waiting(String lsn, String reason, CopyProgress copying) {
    return new Status(
        lsn,
        null,
        null,
        Wait.of(reason),
        copying,
        null,
        List.of(),
        null,
        List.of(),
        List.of(),
        List.of());
  }
}
