package tidemark.core.gate;

import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;

/**
 * What the gate knows of one copy at one instant: the input of {@link RecoveryPolicy}.
 *
 * @param consistent during a build, the LSN from which the queues are kept for the copy
 * @param finishedBytes how much of its channels' queues it has durably applied or staged
 */
public record CopyReport(
    String name,
    String site,
    Shard shard,
    CopyPhase phase,
    Lsn consistent,
    long finishedBytes,
    Set<Symptom> symptoms) {

  /** What can be wrong with a copy. */
  public enum Symptom {
    /** Its database answers, but holds nothing that the queues could add to. */
    EMPTY,
    /** It was emptied to be filled together with all other shards, and that was cut short. */
    EMPTIED_WITH_ALL_SHARDS,
    /** A frame that it has yet to apply has been trimmed, or lost with the queues. */
    FRAMES_TRIMMED,
    /** It has waited for seconds for a row from another channel, and has no other trouble. */
    AWAITS_ROW,
    /** That row is from below another shard's floor, or below what the site has long published. */
    AWAITS_ROW_BELOW_FLOOR,
    /** A rebuild gave it a floor that its site is not known to have published. */
    FLOOR_UNPUBLISHED,
    /** It has been away so briefly that it is worth waiting for, to spare the source. */
    RECENTLY_AWAY,
    /** It has made no progress for {@code apply.give-up}. */
    STALLED,
    /** {@link RecoveryPolicy#shouldAbandonAtCap} was true, and it has not moved since. */
    ABANDONED,
    /** Its site has been promoted, and wants no frames until it is emptied. */
    PROMOTED,

    /** It has real tables, so no copy can be built from it, nor it from another. */
    HAS_NO_PEERS
  }

  public boolean has(Symptom symptom) {
    return symptoms.contains(symptom);
  }

  /** Never true both ways, so two stalled copies are not given up for each other. */
  boolean isAheadOf(CopyReport other) {
    int order = consistent.compareTo(other.consistent);
    return order > 0 || (order == 0 && finishedBytes > other.finishedBytes);
  }
}
