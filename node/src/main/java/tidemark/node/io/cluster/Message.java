package tidemark.node.io.cluster;

import java.time.Duration;
import java.util.List;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;

/** What travels on a {@link NodeLink}. */
public sealed interface Message {
  /** Why a channel is not moving. */
  record Trouble(int channel, String reason) {
    public static final String AWAITS_HANDOVER = "it waits for a row from another channel";
    public static final String SCHEMA_CHANGE = "a schema change (";

    /**
     * Such trouble holds up all channels, and is only reported by the one that makes the change.
     */
    public static boolean isSchemaChange(String reason) {
      return reason.startsWith(SCHEMA_CHANGE);
    }
  }

  /** Opens every link, ahead of the caller's first request. See {@link ReplicatorIdentity}. */
  record Introduction(List<Long> databases) implements Message {}

  /** The only answer to a caller that belongs to another replicator. */
  record OtherReplicator() implements Message {}

  /** From capture, first: the id of its queues and its attempt. */
  record CaptureHello(String node, long queues, long attempt) implements Message {}

  /** From an apply node, first. */
  record ApplyHello(String node, long queues) implements Message {}

  /** From a gate that has nothing to say yet: it is a spare, or has not placed the node. */
  record Wait() implements Message {}

  /** From the gate, once it leads. Of two gates, the one with the higher term is to be followed. */
  record Welcome(int term, long queues) implements Message {}

  /** From a role's leader to a rival, which answers with the latest term that it knows of. */
  record Pulse(String role, int term) implements Message {}

  /** From {@code tidemark status}; the gate answers with {@link StatusAnswer}. */
  record StatusRequest() implements Message {}

  record StatusAnswer(String json) implements Message {}

  /** From {@code tidemark pause} and {@code resume}. */
  record PauseRequest(boolean pause) implements Message {}

  /**
   * The gate's answer to that.
   *
   * @param at where the gate is held, or was until now; zero if it was not
   * @param refusal why nothing has been done; empty if it has
   */
  record PauseAnswer(Lsn at, String refusal) implements Message {
    public static PauseAnswer refused(String why) {
      return new PauseAnswer(Lsn.ZERO, why);
    }
  }

  /** The end of one channel's queue. */
  record End(int channel, QueueEnd end) {}

  /**
   * From a capture to the gate.
   *
   * @param read how far the source's log has been read
   * @param vouched the mark of each of its channels that is not among the {@code ends}. Such a one
   *     has had no frame since it was last named on this link, so a quiet channel takes no room.
   * @param throttle why reading has stopped; empty if it has not
   * @param trimmedBytes how much has been trimmed from its channels' queues since they began
   * @param holdBefore the commit that closed a table, while the sites that wait for closed tables
   *     should not apply it; otherwise zero
   */
  record Marks(
      TimedLsn read,
      TimedLsn vouched,
      List<End> ends,
      List<Trouble> troubles,
      String throttle,
      long trimmedBytes,
      TimedLsn holdBefore)
      implements Message {
    public static final String QUEUES_FULL = "the queues have reached their cap";
  }

  /**
   * From the gate to capture: what the replica has durably finished.
   *
   * @param frames for each channel of its share; none until the gate has heard from the replica
   */
  record Durable(Lsn consistent, List<Long> frames, long bytes) implements Message {
    public static final Durable UNKNOWN = new Durable(Lsn.ZERO, List.of(), 0);
  }

  /** The channels of one copy that one node applies. A higher epoch replaces a lower one. */
  record Placement(String copy, long epoch, List<Integer> channels, int connections) {}

  /** What may be applied under a placement, with the end of each of its channels' queues. */
  record Cleared(Placement placement, TimedLsn gate, TimedLsn limit, List<QueueEnd> ends) {}

  /** From the gate to an apply node: all its placements. */
  record Clearances(List<Cleared> shifts) implements Message {}

  /**
   * The reach of each of a placement's channels.
   *
   * @param commits changes whenever any cursor has moved
   */
  record Reached(
      String copy, long epoch, long commits, List<ResolvedLsn> reaches, List<Trouble> troubles) {}

  /** From an apply node to the gate. */
  record Reaches(List<Reached> shifts) implements Message {}

  /** From an apply node to capture, first. */
  record FeedHello(long queues) implements Message {}

  /** From an apply node to capture: the channels whose frames it is ready for. */
  record Wanted(List<Integer> channels) implements Message {}

  /** From capture to an apply node: frames that have just become durable. */
  record Fed(List<Frame> frames) implements Message {
    /** Nothing waits for a feed that has died, so both its ends may be slow to find out. */
    public static final Duration REPEAT = Duration.ofMillis(500);
  }

  default byte[] encode() {
    return MessageCodec.encode(this);
  }

  static Message decode(byte[] bytes) {
    return MessageCodec.decode(bytes);
  }
}
