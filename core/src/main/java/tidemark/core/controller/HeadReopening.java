package tidemark.core.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.Shard;

/**
 * Decides whether a site's only head may serve again after a restart, when there is no gate to
 * decide it: the gate's site may be lost for good. An apply node of the site asks.
 *
 * <p>The head's own disk may be an old one, so the copies vouch for it. Whatever the head has
 * published, some copy of every shard had applied. A copy that is still {@linkplain
 * CopyAction.MarkCurrent marked as current} has lost nothing. So if that holds for all copies of
 * one shard, the furthest of them bounds what readers can have seen. That is usually a little more
 * than the head has, and it is then published.
 *
 * <p>A site with several heads is never reopened this way, since only a gate can tell that no other
 * head is serving.
 */
public final class HeadReopening {
  private HeadReopening() {}

  /**
   * What a copy has answered. It must have been asked after the head had started.
   *
   * @param fence the epoch that it answers, which a gate must have given to this very head
   * @param catalog in force at {@code consistent}
   * @param hasQuarantine whether it has closed any table by itself, now or lately
   * @param unwaited see {@link CopyEvent.Connected}
   */
  public record Copy(
      ClusterSpec.Copy spec,
      TimedLsn consistent,
      boolean current,
      long fence,
      Lsn floor,
      CatalogVersion catalog,
      ShardViews views,
      boolean hasQuarantine,
      Lsn unwaited) {}

  /**
   * Do these in order, each only while the head's gate token is unchanged, and then let the head
   * serve.
   *
   * @param epoch the head takes this one. With an old disk, it has an earlier one
   * @param read the copies to send reads to, at most one of each shard
   * @param publish if present, give the head this copy's catalog, and publish its consistent LSN. A
   *     site that waits for closed tables must not, if the head could not create one.
   */
  public record Plan(long epoch, List<Copy> read, Optional<Copy> publish) {}

  /**
   * Empty if the copies that have {@code answered} cannot vouch for the head, or cannot bring it
   * far enough.
   */
  public static Optional<Plan> plan(
      ClusterSpec.Site site, TimedLsn headConsistent, long headEpoch, List<Copy> answered) {
    Optional<Copy> bound = site.heads() == 1 ? bound(site, answered) : Optional.empty();
    if (bound.isEmpty()) {
      return Optional.empty();
    }
    long epoch =
        answered.stream().filter(Copy::current).map(Copy::fence).reduce(headEpoch, Math::max);
    TimedLsn applied = bound.get().consistent();
    TimedLsn target =
        site.waitsForClosedTables() ? targetOfWaitingSite(bound.get(), answered) : applied;
    if (headConsistent.covers(target)) {
      List<Copy> read = furthest(site, answered, headConsistent, epoch);
      return read.isEmpty()
          ? Optional.empty()
          : Optional.of(new Plan(epoch, read, Optional.empty()));
    }
    // A restarted copy may have a disk that is ahead of all that the gate knows of its shard. If
    // the
    // head published through it, the gate's bound on what was published would be too low.
    List<Copy> read =
        furthest(site, answered.stream().filter(Copy::current).toList(), target, epoch);
    boolean mustWait =
        site.waitsForClosedTables()
            && (!lastWhole(bound.get()).covers(applied)
                || read.stream().anyMatch(Copy::hasQuarantine));
    return mustWait || read.size() < site.shards()
        ? Optional.empty()
        : Optional.of(new Plan(epoch, read, bound));
  }

  /** The site may have been set to wait only after it had published LSNs with a closed table. */
  private static TimedLsn targetOfWaitingSite(Copy bound, List<Copy> answered) {
    Lsn unwaited =
        answered.stream()
            .filter(copy -> copy.spec().shard().equals(bound.spec().shard()))
            .map(Copy::unwaited)
            .reduce(Lsn.ZERO, Lsn::max);
    TimedLsn whole = lastWhole(bound);
    return whole.lsn().covers(unwaited)
        ? whole
        : new TimedLsn(unwaited.min(bound.consistent().lsn()), whole.micros());
  }

  private static TimedLsn lastWhole(Copy copy) {
    return copy.catalog().catalog().lastWhole(copy.consistent());
  }

  /** A copy whose consistent LSN is at least all that the site has published. */
  private static Optional<Copy> bound(ClusterSpec.Site site, List<Copy> answered) {
    List<Copy> bounds = new ArrayList<>();
    for (int shard = 0; shard < site.shards(); shard++) {
      Shard each = new Shard(shard, site.shards());
      List<Copy> current =
          answered.stream()
              .filter(copy -> copy.spec().shard().equals(each) && copy.current())
              .toList();
      if (current.size()
          == site.copies().stream().filter(copy -> copy.shard().equals(each)).count()) {
        bounds.add(Collections.max(current, Comparator.comparing(copy -> copy.consistent().lsn())));
      }
    }
    return bounds.stream().min(Comparator.comparing(copy -> copy.consistent().lsn()));
  }

  /** Of each shard, the furthest copy that would answer the head at this LSN, if there is one. */
  private static List<Copy> furthest(
      ClusterSpec.Site site, List<Copy> answered, TimedLsn lsn, long headEpoch) {
    return IntStream.range(0, site.shards())
        .mapToObj(
            shard ->
                answered.stream()
                    .filter(
                        copy -> copy.spec().shard().number() == shard && copy.fence() == headEpoch)
                    .filter(copy -> copy.consistent().covers(lsn) && lsn.lsn().covers(copy.floor()))
                    .max(Comparator.comparing(copy -> copy.consistent().lsn())))
        .flatMap(Optional::stream)
        .toList();
  }
}
