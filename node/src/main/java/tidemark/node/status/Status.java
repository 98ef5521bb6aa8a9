package tidemark.node.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tidemark.core.handover.DecoderStatus;
import tidemark.core.log.Lsn;
import tidemark.node.io.cluster.SyncProgress;
import tidemark.node.io.replica.layouts.LayoutChoice;
import tidemark.node.io.source.WalPositionProbe;

/**
 * The answer to {@code tidemark status}, from which the page, the metrics and the SQL views are all
 * made. It is written as JSON, so absent values are null. {@code docs/operating/monitoring.md}
 * explains each field.
 *
 * @param lagMs of the first site, which the LSNs, {@code waitingFor} and the channels describe too
 * @param closed null while no table of that site is closed
 * @param copying the initial sync, or a rebuild, that is under way
 * @param throttled why capture has stopped reading, if it has in the last second
 * @param capture the node that leads capture
 * @param decoding which decoder is at work, and why
 * @param protection null without keepers. The gate leaves it to whoever has asked, who asks those.
 */
@JsonPropertyOrder({"state", "summary"})
public record Status(
    String consistentLsn,
    String gateLsn,
    Long lagMs,
    Long lagBytes,
    Wait waitingFor,
    ClosedTables closed,
    SyncProgress copying,
    String throttled,
    List<String> warnings,
    Source source,
    Queues queues,
    String capture,
    DecoderStatus decoding,
    List<Channel> channels,
    List<Node> nodes,
    List<Site> sites,
    List<Copy> copies,
    Protection protection) {

  /** A site's state in one word. Only the first is fully healthy. */
  public enum State {
    FOLLOWING,
    DEGRADED,
    BEHIND,
    WAITING,
    COPYING,
    PAUSED,
    PROMOTED,
    DOWN;

    static State of(Wait wait, ClosedTables closed) {
      if (wait == null) {
        return closed == null ? FOLLOWING : DEGRADED;
      }
      return switch (wait.cause()) {
        case SOURCE, CAPTURE, QUEUE, APPLY, REPLICA -> wait.moving() ? BEHIND : WAITING;
        case CLOSED_TABLE -> WAITING;
        case SYNC -> COPYING;
        case PAUSE -> PAUSED;
        case PROMOTED -> PROMOTED;
        case DOWN -> DOWN;
      };
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The stage that holds transactions up, or the reason why none are being replicated. */
  public enum Cause {
    SOURCE,
    CAPTURE,
    QUEUE,
    APPLY,
    REPLICA,
    CLOSED_TABLE,
    SYNC,
    PAUSE,
    PROMOTED,
    DOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * What holds the consistent LSN back. Without a channel, it is something that all channels depend
   * on.
   *
   * @param moving whether the LSN still advances, only late
   */
  public record Wait(
      Integer channel, List<String> tables, String reason, Cause cause, boolean moving) {
    public static Wait of(Cause cause, String reason) {
      return new Wait(null, List.of(), reason, cause, false);
    }

    public Wait whileMoving() {
      return new Wait(channel, tables, reason, cause, true);
    }
  }

  /**
   * The source's WAL.
   *
   * @param readLsn how far capture has read it
   * @param retainedBytes how much WAL the source keeps because of our slot
   * @param limitBytes the size beyond which the source invalidates the slot, if it has a limit
   * @param problem why the other figures are missing
   * @param refused true if capture refuses the source's WAL as restored, forked or lost
   */
  public record Source(
      String lsn,
      String readLsn,
      Long retainedBytes,
      Long limitBytes,
      String problem,
      Boolean refused) {
    public static Source of(
        Optional<WalPositionProbe.Reading> reading, Optional<Lsn> read, Optional<String> problem) {
      return new Source(
          reading.map(known -> known.flushed().max(read.orElse(Lsn.ZERO)).toString()).orElse(null),
          read.map(Lsn::toString).orElse(null),
          reading.flatMap(WalPositionProbe.Reading::retainedBytes).orElse(null),
          reading.flatMap(WalPositionProbe.Reading::limitBytes).orElse(null),
          problem.orElse(null),
          null);
    }

    public Source asRefused() {
      return new Source(lsn, readLsn, retainedBytes, limitBytes, problem, true);
    }
  }

  /**
   * All queues together.
   *
   * @param bytes what they hold that some copy has yet to apply
   */
  public record Queues(long bytes, long capBytes) {}

  /**
   * One channel.
   *
   * @param queuedBytes what its queue holds that the replica has not durably applied
   */
  public record Channel(
      int channel,
      List<String> tables,
      String watermarkLsn,
      String resolvedLsn,
      long lagMs,
      long queuedBytes,
      String node,
      String problem) {}

  /**
   * One node of the cluster.
   *
   * @param up null while ZooKeeper gives no answer
   * @param leads the roles in which it is the leader now
   * @param channels how many channels it applies, over all copies
   * @param safeToStop whether the others could carry on with all its roles now
   */
  public record Node(
      String name,
      String host,
      List<String> roles,
      Boolean up,
      List<String> leads,
      int channels,
      String problem,
      boolean safeToStop) {
    public Node withSafeToStop(boolean safe) {
      return new Node(name, host, roles, up, leads, channels, problem, safe);
    }
  }

  /**
   * One site.
   *
   * @param consistentLsn null until a server has proved that it has all that was published
   * @param gateLsn how far it may apply: the gate, unless it stops short of a closed table
   * @param head the active one, if any
   * @param readable whether it answers readers
   * @param lagMs null while a new gate has nothing to judge it by
   * @param cutoffs null until the site has answered
   */
  public record Site(
      String name,
      String consistentLsn,
      String gateLsn,
      String head,
      boolean readable,
      Long lagMs,
      Wait waitingFor,
      ClosedTables closed,
      Cutoffs cutoffs,
      LayoutChoice layout) {
    boolean isReady(Duration lag) {
      return readable && lagMs != null && lagMs <= lag.toMillis();
    }

    @JsonProperty
    public State state() {
      return State.of(waitingFor, closed);
    }

    @JsonProperty
    public String summary() {
      return StatusSummary.of(consistentLsn, lagMs, waitingFor, closed);
    }
  }

  /**
   * A site's rows of {@code tidemark.cutoffs}, counted.
   *
   * @param lost those that can no longer be read, and have not expired
   * @param bytes of the row versions that they keep
   */
  public record Cutoffs(int kept, int pinned, int lost, long bytes) {}

  /**
   * One copy of a shard.
   *
   * @param read whether its site's readers get their rows from it
   */
  public record Copy(
      String name, String state, String consistentLsn, long lagMs, boolean read, String problem) {}

  @JsonProperty
  public State state() {
    return State.of(waitingFor, closed);
  }

  /** The answer in one line. */
  @JsonProperty
  public String summary() {
    return StatusSummary.of(consistentLsn, lagMs, waitingFor, closed);
  }

  /** Whether {@code closed} is complete. Without a gate it is as the last one left it. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public boolean closedIsKnown() {
    return state() != State.DOWN;
  }

  /** What else is wrong, in a sentence each. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public List<String> concerns() {
    return StatusWarnings.of(this);
  }

  public Optional<Site> site(String name) {
    return sites.stream().filter(site -> site.name().equals(name)).findAny();
  }

  /** The status before there are queues. */
  public static Status preparing(
      Wait wait, Optional<SyncProgress> copying, Source source, List<Node> nodes) {
    return new Status(
        null,
        null,
        null,
        null,
        wait,
        null,
        copying.orElse(null),
        null,
        List.of(),
        source,
        null,
        null,
        null,
        List.of(),
        nodes,
        List.of(),
        List.of(),
        null);
  }

  /** The status when no gate answers, with only what the databases can tell. */
  static Status withoutGate(
      String consistentLsn, Long lagMs, Wait wait, ClosedTables closed, Source source) {
    return new Status(
        consistentLsn,
        null,
        lagMs,
        null,
        wait,
        closed,
        null,
        null,
        List.of(),
        source,
        null,
        null,
        null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  /** Without the one part that can be large. */
  public Status withoutChannels() {
    return with(List.of(), protection);
  }

  Status with(List<Channel> otherChannels, Protection otherProtection) {
    return new Status(
        consistentLsn,
        gateLsn,
        lagMs,
        lagBytes,
        waitingFor,
        closed,
        copying,
        throttled,
        warnings,
        source,
        queues,
        capture,
        decoding,
        otherChannels,
        otherProtection == null ? nodes : nodes.stream().map(otherProtection::weigh).toList(),
        sites,
        copies,
        otherProtection);
  }
}
