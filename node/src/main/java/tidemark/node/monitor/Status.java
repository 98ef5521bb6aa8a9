package tidemark.node.monitor;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * The answer to {@code tidemark status}. It is written as JSON, so what is absent is null.
 *
 * @param throttled why capture has stopped reading, if it has in the last second
 * @param capture the node that leads capture
 */
public record Status(
    String consistentLsn,
    String gateLsn,
    Long lagMs,
    Wait waitingFor,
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

  public static Status preparing(String activity) {
    return idle(Optional.empty(), activity.isEmpty() ? "capture has not started" : activity);
  }

  /** The status when nothing is being replicated. */
  public static Status idle(Optional<Lsn> consistent, String reason) {
    String lsn = consistent.map(Lsn::toString).orElse(null);
    return new Status(
        lsn, null, null, Wait.of(reason), null, List.of(), null, List.of(), List.of(), List.of());
  }
}
