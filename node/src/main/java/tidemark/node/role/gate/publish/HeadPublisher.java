package tidemark.node.role.gate.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.Publisher;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.head.HeadLayout;
import tidemark.node.io.replica.head.HeadSession;
import tidemark.node.io.replica.head.ProbeSession;
import tidemark.node.role.gate.state.CopyState;
import tidemark.node.role.gate.state.LeaderTerm;
import tidemark.node.role.gate.state.RecoveryTarget;
import tidemark.node.role.gate.state.SiteState;

/**
 * Keeps one of a site's heads active, and publishes there the lowest LSN of the copies it reads.
 *
 * <p>Two heads must never answer at once, or a client that moves from one to the other could see
 * the LSN go back. So activating a head first raises the fencing token on the copies, which then
 * refuse the old head. If some copy cannot be reached, the publisher also waits for the old head's
 * lease to expire. Only then does it read the gate, and the new head serves once it has reached
 * that LSN. None of this is needed to continue with the head that is already active, so readers do
 * not notice a change of gate.
 */
public final class HeadPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(HeadPublisher.class);

  /** Longer than a change of gate takes. */
  private static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The lease, with room for a head's clock that runs slow. */
  private static final long LEASE_OVER_NANOS = LEASE_NANOS * 11 / 10;

  private static final long RENEW_NANOS = Duration.ofMillis(250).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * The active head and its fencing token. Stored before the head is activated, so no head has a
   * later token.
   */
  record Turn(int head, long epoch) {}

  private final LeaderTerm term;
  private final SiteState site;
  private final List<DatabaseUri> heads;
  private final HeadLayout layout;
  private final SpareHeads spares;
  private final String turnPath;
  private OptionalInt next = OptionalInt.empty();

  /** No lease that any gate has granted runs from a later time. */
  private long leasedNanos;

  public HeadPublisher(LeaderTerm term, SiteState site) {
    this.term = term;
    this.site = site;
    Setup setup = term.controller().setup();
    heads = site.site().heads();
    layout =
        new HeadLayout(
            site.site(),
            setup.plan(),
            setup.id(),
            setup.queues(),
            term.config().apply().evictAfter());
    spares = new SpareHeads(site, layout);
    turnPath = "/turns/" + HexFormat.of().formatHex(site.site().name().getBytes(UTF_8));
    leasedNanos = term.leadership().predecessorsAssuredNanos();
  }

  public void start(Scope scope) {
    scope.spawnWithRetry(
        new Retry("the head of " + site.site().name(), site::headFailed), this::takeTurn);
    spares.start(scope);
  }

  /** A new gate starts with the head that readers are on; after a failure, it tries the next. */
  private void takeTurn(Scope scope) throws Exception {
    ZooKeeperSession.Versioned<Turn> latest =
        term.coordinator().readOrCreate(turnPath, new Turn(0, 0), Turn.class);
    int index = next.orElse(latest.value().head()) % heads.size();
    next = OptionalInt.of(index + 1);
    DatabaseUri head = heads.get(index);
    spares.setActive(head);
    HeadSession session = new HeadSession(scope, head, layout);
    long epoch = term.leadership().nextEpoch();
    Optional<TimedLsn> resumed = session.resume(latest.value().epoch(), epoch);
    if (resumed.isEmpty()) {
      term.leadership().replace(turnPath, latest.version(), new Turn(index, epoch));
    }
    Publisher publisher = new Publisher(site.site().shards());
    publisher.published(resumed.isPresent() ? resumed.get() : session.activate(epoch));
    site.beginTurn(head, resumed.isPresent() ? latest.value().epoch() : epoch);
    List<CopyChooser> choosers = choosers(scope, head, session, resumed.isPresent());
    if (resumed.isEmpty()) {
      awaitLastHeadsEnd();
      RecoveryTarget recoveryTarget =
          new RecoveryTarget(scope, term.controller().watermarks(), term.leadership());
      while (!publisher.mayServe()) {
        publish(session, publisher, choosers);
        recoveryTarget
            .gateOf(site.site())
            .map(gate -> mostPublished(gate, publisher.lowestHint()))
            .ifPresent(publisher::mustReach);
      }
    }
    LOG.info("site {} is consistent and open for reading at {}", site.site().name(), head);
    while (true) {
      boolean refusing = site.readsCopyWithOtherSchema(publisher.consistent());
      if (refusing) {
        session.refuseReaders();
        site.closed();
      } else {
        serve(session);
        site.opened();
      }
      long renewed = System.nanoTime();
      do {
        publish(session, publisher, choosers);
      } while (System.nanoTime() - renewed < RENEW_NANOS
          && refusing == site.readsCopyWithOtherSchema(publisher.consistent()));
    }
  }

  /**
   * A bound on all that the site has ever published. If it waits for closed tables, and its copies
   * have come as far as the gate, that is the last LSN at which they were whole.
   */
  private TimedLsn mostPublished(TimedLsn gate, TimedLsn applied) {
    TimedLsn whole = site.publishable(applied);
    return applied.covers(gate) && site.canShow(whole) ? gate.min(whole) : gate;
  }

  private List<CopyChooser> choosers(
      Scope scope, DatabaseUri head, HeadSession session, boolean resumed) throws SQLException {
    Map<CopyState, CopyHealthProbe> probes = new HashMap<>();
    for (CopyState copy : site.copies()) {
      CopyHealthProbe probe = new CopyHealthProbe();
      int number = probes.size();
      probes.put(copy, probe);
      scope.spawnAfterWithRetry(
          term.inTurn(number),
          new Retry("probing " + copy.copy().name()),
          inner ->
              probe.run(
                  new ProbeSession(inner, head, copy.copy(), number),
                  term.config().reportInterval(),
                  () -> site.couldMoveFrom(copy)));
    }
    CopyChooser.Start start = new CopyChooser.Start(resumed, session.copiesRead(), term.inTurn(0));
    List<CopyChooser> choosers = new ArrayList<>();
    for (int shard = 0; shard < site.site().shards(); shard++) {
      choosers.add(new CopyChooser(site, shard, session, probes, start));
    }
    return choosers;
  }

  private void awaitLastHeadsEnd() throws InterruptedException {
    while (heads.size() > 1
        && !site.copies().stream().allMatch(copy -> copy.fence() >= site.epoch())
        && System.nanoTime() - leasedNanos < LEASE_OVER_NANOS) {
      site.due().await(POLL_NANOS);
    }
  }

  /**
   * Lets the head serve readers. A gate that is cut off together with its head keeps running, but
   * the leases that it grants expire.
   */
  private void serve(HeadSession session) throws SQLException {
    if (heads.size() > 1) {
      leasedNanos = term.leadership().assuredNanos();
      session.serveUntil(leasedNanos + LEASE_NANOS);
    } else {
      session.serve();
    }
  }

  private void publish(HeadSession session, Publisher publisher, List<CopyChooser> choosers)
      throws SQLException, IOException, InterruptedException {
    site.due().await(POLL_NANOS);
    for (int shard = 0; shard < choosers.size(); shard++) {
      publisher.hint(shard, choosers.get(shard).choose(publisher.consistent()));
    }
    TimedLsn reached = spares.limit(publisher.lowestHint());
    TimedLsn next = site.publishable(reached);
    CatalogVersions.Entry revision = site.catalogs().at(next.lsn());
    session.setPublished(site.catalogs().at(publisher.consistent().lsn()));
    boolean hasTables =
        session.prepareAllButLastStep(revision)
            && spares.have(revision, next, publisher.consistent())
            && session.followAndPublish(
                revision,
                Optional.of(next).filter(it -> site.canShow(it) && publisher.wouldAdvance(it)));
    site.setQuarantinedOnHead(session.quarantined());
    // A site that waits for closed tables also waits for those that its head has just closed.
    hasTables &= site.publishable(next).covers(next);
    if (!site.canShow(next) || !next.covers(reached)) {
      site.closingIn(reached);
      term.controller().copyAdvanced(site);
    }
    if (site.canShow(next) && hasTables && publisher.wouldAdvance(next)) {
      publisher.published(session.publish(next));
    }

    for (CopyChooser chooser : choosers) {
      chooser.requireMarker(publisher.consistent()); // It may have reached a new copy's floor.
    }
    term.controller().published(site, publisher.consistent());
  }
}
