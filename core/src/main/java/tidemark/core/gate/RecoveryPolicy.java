package tidemark.core.gate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static tidemark.core.gate.CopyPhase.AWAY;
import static tidemark.core.gate.CopyPhase.BUILDING;
import static tidemark.core.gate.CopyPhase.FOLLOWING;
import static tidemark.core.gate.CopyReport.Symptom.ABANDONED;
import static tidemark.core.gate.CopyReport.Symptom.AWAITS_ROW;
import static tidemark.core.gate.CopyReport.Symptom.AWAITS_ROW_BELOW_FLOOR;
import static tidemark.core.gate.CopyReport.Symptom.EMPTIED_WITH_ALL_SHARDS;
import static tidemark.core.gate.CopyReport.Symptom.EMPTY;
import static tidemark.core.gate.CopyReport.Symptom.FLOOR_UNPUBLISHED;
import static tidemark.core.gate.CopyReport.Symptom.FRAMES_TRIMMED;
import static tidemark.core.gate.CopyReport.Symptom.PROMOTED;
import static tidemark.core.gate.CopyReport.Symptom.RECENTLY_AWAY;
import static tidemark.core.gate.CopyReport.Symptom.STALLED;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;

/**
 * Decides, from one report of every copy, which copies the queues keep frames for, and how a copy
 * is rebuilt when the queues cannot bring it up to date.
 *
 * <p>The two decisions are made together because they can deadlock. A rebuild from the source waits
 * for capture to reach its snapshot, capture waits for room in the queues, and the queues wait for
 * every copy that holds them. Four rules keep that chain from closing:
 *
 * <ol>
 *   <li>A copy that cannot use the queues does not hold them.
 *   <li>A copy that waits for a row from a shard which is to be filled from the source cannot use
 *       them either, since the snapshot skips that row. It is filled from the same snapshot.
 *   <li>While a rebuild waits for capture, in-step mode does not wait for a shard that has yet to
 *       be rebuilt, at any site. That shard may be waiting for this rebuild, to have a peer.
 *   <li>At the cap, a stalled copy gives way to a rebuild, as it does to a copy that follows.
 * </ol>
 *
 * <p>Rebuilds can also cause each other. A shard that is filled from the source owes the others the
 * rows that key updates have moved before its snapshot, and one of those that is then filled alone
 * owes rows in its turn. So until a site has published what was filled last, another shard that
 * still has rows goes to the source only together with all others, or once by itself if that spares
 * an intact shard. That follows from the copies' floors, and so holds under a new gate, and after
 * the frames that showed the missing row have been trimmed. A rebuild of all shards that is cut
 * short is begun again with all, since its emptied copies remember it.
 */
public final class RecoveryPolicy {
  /** Why the queues cannot bring a copy up to date. */
  public enum Lack {
    ROWS,
    /** It was given up, or has come back with an old disk, and the queues have been trimmed. */
    FRAMES,
    /** It waits for a row that the other shard will never hand over. */
    HANDOVER
  }

  /**
   * A rebuild to start now.
   *
   * @param copies the one that asked and, from the source, at most one copy of each other shard
   * @param peer the copy to build from; empty for the source
   */
  public record Rebuild(List<CopyReport> copies, Optional<CopyReport> peer) {}

  private final List<CopyReport> copies;

  /** The copies that hold the same channels, at any site. */
  private final Map<Shard, List<CopyReport>> byShard;

  private final Map<String, Map<Shard, List<CopyReport>>> bySite;

  public RecoveryPolicy(List<CopyReport> copies) {
    this.copies = copies;
    byShard = copies.stream().collect(groupingBy(CopyReport::shard));
    bySite =
        copies.stream()
            .collect(
                groupingBy(
                    CopyReport::site, groupingBy(CopyReport::shard, LinkedHashMap::new, toList())));
  }

  public List<CopyReport> copies() {
    return copies;
  }

  public CopyReport copy(String name) {
    return copies.stream().filter(copy -> copy.name().equals(name)).findAny().orElseThrow();
  }

  /** Whether the queues keep the frames that this copy has not finished. */
  public boolean holdsQueues(CopyReport copy) {
    return !isEmpty(copy) && !isGivenUp(copy);
  }

  /**
   * Whether the copy has rows, but the queues keep no frames for it: it could not apply them, or it
   * has stalled while another copy of its shard went on, or it was abandoned at the cap.
   */
  public boolean isGivenUp(CopyReport copy) {
    if (copy.has(PROMOTED)) {
      return true;
    } else if (copy.phase() == BUILDING || isEmpty(copy)) {
      return false;
    }
    return copy.has(FRAMES_TRIMMED)
        || lack(copy).isPresent()
        || (copy.has(STALLED) && (copy.has(ABANDONED) || isOvertaken(copy)));
  }

  /**
   * While the queues are at their cap: whether to stop keeping frames for a stalled copy, even the
   * last of its shard, because it holds up another site or a rebuild of its own shard.
   */
  public boolean shouldAbandonAtCap(CopyReport copy) {
    return copy.phase() != BUILDING && copy.has(STALLED) && holdsUpOthers(copy);
  }

  /** Whether another copy of its shard, or another site, could go on without it. */
  public boolean holdsUpOthers(CopyReport copy) {
    return !copy.consistent().covers(furthest(siblings(copy)))
        || bySite.keySet().stream()
            .filter(site -> !site.equals(copy.site()))
            .anyMatch(site -> !copy.consistent().covers(reachedBy(site)));
  }

  /** Whether the copy's shard can get no further at its site until a rebuild has begun. */
  public boolean shardAwaitsRebuild(CopyReport copy) {
    return siblings(copy).stream().noneMatch(this::holdsQueues)
        && siblings(copy).stream().anyMatch(sibling -> lack(sibling).isPresent());
  }

  /** Empty unless the copy has to be rebuilt, and its server answers. */
  public Optional<Lack> lack(CopyReport copy) {
    return provenLack(copy)
        .or(() -> Optional.of(Lack.HANDOVER).filter(unused -> awaitsLostShard(copy)));
  }

  /** Empty if the copy needs no rebuild, or if it is better to wait for a peer. */
  public Optional<Rebuild> plan(CopyReport copy) {
    if (lack(copy).isEmpty()) {
      return Optional.empty();
    }
    Optional<CopyReport> peer = peerOf(copy);
    if (peer.isPresent()) {
      return Optional.of(new Rebuild(List.of(copy), peer));
    } else if (possiblePeers(copy).anyMatch(RecoveryPolicy::maySoonBePeer)) {
      return Optional.empty();
    }
    return fromSource(copy);
  }

  /** The same, for a copy whose peer has proved of no use. */
  public Optional<Rebuild> planWithoutPeer(CopyReport copy) {
    Optional<Rebuild> usual = plan(copy);
    Optional<CopyReport> peer = usual.flatMap(Rebuild::peer);
    if (peer.isEmpty()) {
      return usual;
    }
    // A peer at the same site goes on handing over the shard's rows.
    return peer.get().site().equals(copy.site())
        ? Optional.of(new Rebuild(List.of(copy), Optional.empty()))
        : fromSource(copy).or(() -> usual);
  }

  private Optional<Rebuild> fromSource(CopyReport copy) {
    List<CopyReport> lost = withOtherLostShards(copy);
    boolean inTurn =
        lost.stream().flatMap(it -> siblings(it).stream()).anyMatch(this::mayBeOwedRows);
    return (inTurn ? wholeSite(copy) : Optional.of(lost))
        .map(together -> new Rebuild(together, Optional.empty()));
  }

  /** Whether the rebuild of another shard may be why this copy cannot go on. */
  private boolean mayBeOwedRows(CopyReport copy) {
    Optional<Lack> lack = lack(copy);
    if (copy.has(EMPTIED_WITH_ALL_SHARDS)) {
      return true;
    } else if (!lack.equals(Optional.of(Lack.FRAMES))) {
      return lack.equals(Optional.of(Lack.HANDOVER));
    }
    List<List<CopyReport>> others = otherShards(copy);
    // A lack of frames proves nothing, so it costs an intact shard its rows only the second time.
    return wasJustFilled(siblings(copy))
        ? !others.stream().allMatch(this::skipsNothing)
        : others.stream().anyMatch(RecoveryPolicy::wasJustFilled)
            && others.stream().noneMatch(this::skipsNothing);
  }

  private static boolean wasJustFilled(List<CopyReport> shard) {
    return shard.stream().anyMatch(copy -> copy.has(FLOOR_UNPUBLISHED));
  }

  /** Whether one of its copies follows, and has all that came after the site's published LSN. */
  private boolean skipsNothing(List<CopyReport> shard) {
    return shard.stream()
        .anyMatch(copy -> isIntact(copy) && holdsQueues(copy) && !copy.has(FLOOR_UNPUBLISHED));
  }

  /** One copy of every shard. Empty while a shard has none that is free and answers. */
  private Optional<List<CopyReport>> wholeSite(CopyReport copy) {
    List<CopyReport> together = new ArrayList<>(List.of(copy));
    for (List<CopyReport> shard : otherShards(copy)) {
      Optional<CopyReport> answering =
          shard.stream().filter(other -> isEmpty(other) || other.phase() == FOLLOWING).findFirst();
      if (answering.isEmpty()) {
        return Optional.empty();
      }
      together.add(answering.get());
    }
    return Optional.of(together);
  }

  /** Adds a copy of each other shard that would have to go to the source too. */
  private List<CopyReport> withOtherLostShards(CopyReport copy) {
    List<CopyReport> together = new ArrayList<>(List.of(copy));
    for (List<CopyReport> shard : otherShards(copy)) {
      shard.stream()
          .filter(other -> lack(other).isPresent() && peerOf(other).isEmpty())
          .filter(other -> possiblePeers(other).noneMatch(RecoveryPolicy::maySoonBePeer))
          .findFirst()
          .ifPresent(together::add);
    }
    return together;
  }

  /**
   * The furthest copy to build from, at the same site if possible. If this one waits for a row, a
   * peer that is no further would wait for it too.
   */
  private Optional<CopyReport> peerOf(CopyReport copy) {
    boolean handover = lack(copy).equals(Optional.of(Lack.HANDOVER));
    return possiblePeers(copy)
        .filter(other -> other.phase() == FOLLOWING && holdsQueues(other))
        .max(
            Comparator.comparing((CopyReport other) -> other.site().equals(copy.site()))
                .thenComparing(CopyReport::consistent))
        .filter(best -> !handover || best.isAheadOf(copy));
  }

  private Stream<CopyReport> possiblePeers(CopyReport copy) {
    return byShard.get(copy.shard()).stream()
        .filter(
            other ->
                !copy.has(CopyReport.Symptom.HAS_NO_PEERS)
                    && !other.has(CopyReport.Symptom.HAS_NO_PEERS));
  }

  private boolean awaitsLostShard(CopyReport copy) {
    return copy.phase() == FOLLOWING
        && copy.has(AWAITS_ROW)
        && otherShards(copy).stream().anyMatch(this::dependsOnSource);
  }

  /** Whether a site's copies of a shard are being filled from the source, or are about to be. */
  private boolean dependsOnSource(List<CopyReport> shard) {
    return shard.stream().anyMatch(copy -> copy.phase() == BUILDING || provenLack(copy).isPresent())
        && byShard.get(shard.get(0).shard()).stream()
            .noneMatch(peer -> isIntact(peer) || isRecentlyAway(peer));
  }

  private boolean isOvertaken(CopyReport copy) {
    return siblings(copy).stream().anyMatch(other -> isIntact(other) && other.isAheadOf(copy));
  }

  /** The LSN that every shard of the site has reached, or is being rebuilt from. */
  private Lsn reachedBy(String site) {
    return bySite.get(site).values().stream()
        .map(RecoveryPolicy::furthest)
        .reduce(Lsn.MAX, Lsn::min);
  }

  private static Lsn furthest(Collection<CopyReport> shard) {
    return shard.stream()
        .filter(copy -> isIntact(copy) || copy.phase() == BUILDING)
        .map(CopyReport::consistent)
        .reduce(Lsn.ZERO, Lsn::max);
  }

  /** The copies of the same shard at the same site, this one included. */
  private List<CopyReport> siblings(CopyReport copy) {
    return bySite.get(copy.site()).get(copy.shard());
  }

  private List<List<CopyReport>> otherShards(CopyReport copy) {
    return bySite.get(copy.site()).values().stream()
        .filter(shard -> !shard.get(0).shard().equals(copy.shard()))
        .toList();
  }

  /** What the copy's own report shows, whatever becomes of the other shards. */
  private static Optional<Lack> provenLack(CopyReport copy) {
    if (copy.phase() != FOLLOWING) {
      return Optional.of(Lack.ROWS).filter(unused -> isEmpty(copy));
    } else if (copy.has(FRAMES_TRIMMED)) {
      return Optional.of(Lack.FRAMES);
    }
    return Optional.of(Lack.HANDOVER).filter(unused -> copy.has(AWAITS_ROW_BELOW_FLOOR));
  }

  private static boolean isIntact(CopyReport copy) {
    return copy.phase() == FOLLOWING && provenLack(copy).isEmpty();
  }

  private static boolean isEmpty(CopyReport copy) {
    return copy.phase() == AWAY && copy.has(EMPTY);
  }

  private static boolean isRecentlyAway(CopyReport copy) {
    return copy.has(RECENTLY_AWAY) && !isEmpty(copy);
  }

  private static boolean maySoonBePeer(CopyReport copy) {
    return copy.phase() == BUILDING || isRecentlyAway(copy);
  }
}
