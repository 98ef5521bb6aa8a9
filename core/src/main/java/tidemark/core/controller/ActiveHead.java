package tidemark.core.controller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import tidemark.core.Invariant;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * What is decided within one session with a site's active head: which copies it reads, which schema
 * it has, and which LSN it publishes.
 *
 * <p>An LSN is published only in this order: the head requires the views of the copies that it
 * reads, it and the spare heads get the tables of that LSN, and then the LSN is raised.
 */
final class ActiveHead {
  /**
   * How often a head that could not create some table is asked to try again. It may wait longer.
   */
  private static final long QUARANTINE_RETRY_NANOS = Duration.ofMillis(250).toNanos();

  /** A copy that has just been built or restarted needs a moment to answer the head. */
  private static final long UNREACHED_NANOS = Duration.ofSeconds(5).toNanos();

  private final ClusterState cluster;
  private final SiteState site;
  private final SpareHeads spares;
  private final long token;
  private final Lsn schemaSince;
  private final Map<String, CopyHealthProbe> probes = new LinkedHashMap<>();
  private final List<CopyChooser> choosers = new ArrayList<>();
  private final HeldSchemaChange heldChange = new HeldSchemaChange();

  /**
   * Where the catalogs began that the head has last prepared, finished, and been told to keep the
   * names of.
   */
  private Optional<Lsn> prepared = Optional.empty();

  private Optional<Lsn> finished = Optional.empty();
  private Optional<Lsn> namesKept = Optional.empty();

  /**
   * Holds the next LSN still while its schema is being made, or steady DDL would outrun the heads.
   */
  private TimedLsn ceiling = TimedLsn.MAX;

  private boolean hasQuarantine;
  private long migratedNanos;

  ActiveHead(
      ClusterState cluster,
      SiteState site,
      SpareHeads spares,
      HeadEvent.Connected connected,
      long nowNanos) {
    this.cluster = cluster;
    this.site = site;
    this.spares = spares;
    token = connected.token();
    schemaSince = connected.schemaSince();
    for (CopyState copy : site.copies()) {
      probes.put(copy.name(), new CopyHealthProbe(cluster.spec().reportInterval(), nowNanos));
    }
    for (int shard = 0; shard < site.spec().shards(); shard++) {
      choosers.add(
          new CopyChooser(site, shard, probes, connected, cluster.spec().startDelay(0), nowNanos));
    }
  }

  long token() {
    return token;
  }

  /** As the session found it. */
  Lsn schemaSince() {
    return schemaSince;
  }

  void probeConnected(String copy, Step step) {
    probes.get(copy).sessionOpened(step.now());
  }

  void probeEnded(String copy, boolean answered, Step step) {
    probes.get(copy).ended(answered, step.now());
  }

  OptionalLong changeHeldNanos() {
    return heldChange.sinceNanos();
  }

  /** The names of the copies that have long given this head no answer. */
  List<String> unreachedCopies(long nowNanos) {
    return probes.keySet().stream()
        .filter(copy -> probes.get(copy).isSilentFor(UNREACHED_NANOS, nowNanos))
        .toList();
  }

  void review(Step step) {
    heldChange.review(
        IntStream.range(0, choosers.size())
            .mapToObj(site::read)
            .anyMatch(CopyState::isHeldBySchemaChange),
        site.consistent().lsn(),
        site.publishedCatalog().since(),
        cluster.watermarks().gateOf(site.spec()).lsn(),
        step.now());
    for (CopyState copy : site.copies()) {
      int shard = copy.shard().number();
      boolean urgent = site.read(shard).equals(copy) && site.copiesOf(shard).size() > 1;
      if (probes.get(copy.name()).startIfDue(urgent, step.now())) {
        step.add(new ProbeCopy(site.name(), token, copy.name()));
      }
    }
    choosers.forEach(chooser -> chooser.choose(step));
  }

  void chooseCopy(int shard, Step step) {
    choosers.get(shard).choose(step);
  }

  /** How far the copies that the head reads have all applied. */
  TimedLsn applied() {
    TimedLsn lowest = TimedLsn.MAX;
    for (CopyChooser chooser : choosers) {
      lowest = lowest.floor(chooser.applied());
    }
    return lowest;
  }

  /**
   * What has to be done before anything more is published, so that readers go to the right copies.
   */
  Optional<HeadAction> redirectReaders(Step step) {
    for (CopyChooser chooser : choosers) {
      Optional<HeadAction> action = chooser.nextAction(step);
      if (action.isPresent()) {
        return action;
      }
    }
    return Optional.empty();
  }

  /** The next step towards publishing what the copies have applied. */
  Optional<HeadAction> publish(Step step) {
    TimedLsn applied = applied().floor(ceiling);
    TimedLsn next = site.publishable(applied);
    if (!site.canShow(next) || !next.covers(applied)) {
      site.appliedBeyondPublished(applied, step);
    }
    CatalogVersion published = site.publishedCatalog();
    CatalogVersion target = site.catalogs().at(next.lsn());
    if (!namesKept.equals(Optional.of(published.since()))
        || (hasQuarantine && step.since(migratedNanos) > QUARANTINE_RETRY_NANOS)) {
      namesKept = Optional.of(published.since());
      prepared = Optional.empty();
    }
    if (!prepared.equals(Optional.of(target.since()))) {
      ceiling = next;
      finished = Optional.empty();
      return Optional.of(new HeadAction.PrepareSchema(site.name(), published, target));
    } else if (!spares.have(target, step)) {
      ceiling = next;
      return Optional.empty();
    }
    ceiling = TimedLsn.MAX;
    if (!finished.equals(Optional.of(target.since()))) {
      Optional<TimedLsn> atOnce = Optional.of(next).filter(this::isWorthPublishing);
      atOnce.ifPresent(site::proposedToReaders);
      return Optional.of(new HeadAction.FinishSchema(site.name(), target, atOnce));
    }
    return publishIfWorthIt(next);
  }

  /** Returns an action that must follow at once, if there is one. */
  Optional<HeadAction> answered(HeadAction action, HeadEvent answer, Step step) {
    if (answer instanceof HeadEvent.Published published) {
      Invariant.check(
          published.consistent().covers(site.consistent()),
          "the consistent LSN of site %s has moved backward, from %s to %s",
          site.name(),
          site.consistent(),
          published.consistent());
      site.published(published.consistent(), step);
    } else if (answer instanceof HeadEvent.Migrated migrated) {
      return migrated(action, migrated, step);
    } else if (action instanceof HeadAction.ReadFrom) {
      choosers.forEach(chooser -> chooser.redirected(step.now()));
    }
    return Optional.empty();
  }

  private Optional<HeadAction> migrated(HeadAction action, HeadEvent.Migrated outcome, Step step) {
    site.setQuarantinedOnHead(outcome.quarantined());
    hasQuarantine = !outcome.quarantined().isEmpty();
    migratedNanos = step.now();
    if (!outcome.finished()) {
      ceiling = TimedLsn.MAX;
    } else if (action instanceof HeadAction.PrepareSchema prepare) {
      prepared = Optional.of(prepare.target().since());
    } else if (action instanceof HeadAction.FinishSchema finish) {
      finished = Optional.of(finish.target().since());
      // A site that waits for closed tables also waits for those that its head has just closed.
      return finish
          .next()
          .filter(next -> site.publishable(next).covers(next))
          .flatMap(this::publishIfWorthIt);
    }
    return Optional.empty();
  }

  private Optional<HeadAction> publishIfWorthIt(TimedLsn next) {
    if (!isWorthPublishing(next)) {
      return Optional.empty();
    }
    site.proposedToReaders(next);
    return Optional.of(new HeadAction.Publish(site.name(), next));
  }

  /** A later time alone is worth it too, since lag is measured by it. */
  private boolean isWorthPublishing(TimedLsn next) {
    TimedLsn consistent = site.consistent();
    return site.canShow(next) && (!consistent.covers(next) || next.micros() > consistent.micros());
  }
}
