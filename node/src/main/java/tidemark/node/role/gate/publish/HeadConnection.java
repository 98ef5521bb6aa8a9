package tidemark.node.role.gate.publish;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.controller.HeadAction;
import tidemark.core.controller.HeadEvent;
import tidemark.core.controller.ProbeCopy;
import tidemark.core.election.HeadEpoch;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.PromotedException;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.io.replica.versions.head.FenceWitnesses;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.head.HeadSession;
import tidemark.node.io.replica.versions.head.ProbeSession;
import tidemark.node.io.replica.versions.head.SchemaMarker;
import tidemark.node.io.replica.versions.head.ShardPasswords;
import tidemark.node.role.gate.term.ClusterSpecs;
import tidemark.node.role.gate.term.ControllerDriver;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Carries out the controller's {@link HeadAction}s on whichever head of a site is to be the active
 * one, and its probes through that head.
 */
public final class HeadConnection {
  /**
   * The head that was activated last, and its epoch. It is stored before the head is activated, so
   * no head has a later epoch.
   *
   * @param endlessLease {@link EndlessLease#NONE} unless some head may hold one
   */
  record ActiveHeadRecord(int head, long epoch, EndlessLease endlessLease) {}

  @FunctionalInterface
  private interface Proof {
    boolean isFound(Scope scope) throws SQLException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(HeadConnection.class);
  private static final long PROOF_MILLIS = 1000;

  private final LeaderTerm term;
  private final ControllerDriver controller;
  private final Site site;
  private final String name;
  private final HeadLayout layout;
  private final String recordPath;
  private final ReaderLimit readers;
  private final CopyServers servers;
  private final PromotedServers promoted;

  /** As the present session has last read or written it. */
  private volatile ZooKeeperSession.Versioned<ActiveHeadRecord> recorded;

  public HeadConnection(
      LeaderTerm term,
      Site site,
      ReaderLimit readers,
      CopyServers servers,
      PromotedServers promoted) {
    this.servers = servers;
    this.promoted = promoted;
    this.readers = readers;
    this.term = term;
    this.site = site;
    name = site.name();
    controller = term.controller();
    Setup setup = term.setup();
    layout =
        new HeadLayout(
            site, setup.plan(), setup.id(), setup.queues(), term.config().apply().evictAfter());
    recordPath = Znodes.ofSite(Znodes.ACTIVE_HEADS, name);
  }

  public void start(Scope scope) {
    scope.spawnWithRetry(
        new Retry(
            "the head of " + name, reason -> controller.post(new HeadEvent.Failed(name, reason))),
        this::runSession);
    for (int head = 0; site.heads().size() > 1 && head < site.heads().size(); head++) {
      new SpareHeadConnection(term, layout, head).start(scope);
    }
  }

  /** A session begins with {@link HeadAction.ReadRecord} and {@link HeadAction.Connect}. */
  private void runSession(Scope scope) throws Exception {
    controller.take(HeadAction.class, name);
    recorded =
        term.zooKeeper()
            .readOrCreate(
                recordPath, new ActiveHeadRecord(0, 0, EndlessLease.NONE), ActiveHeadRecord.class);
    controller.post(
        new HeadEvent.RecordRead(name, recorded.value().head(), recorded.value().epoch()));

    HeadAction.Connect connect = (HeadAction.Connect) controller.take(HeadAction.class, name);
    DatabaseUri head = site.heads().get(connect.head());
    servers.forgetHead();
    if (recorded.value().endlessLease().isHeldAt(head)) {
      recordEndlessLease(recorded.value().endlessLease().or(EndlessLease.of(head, site)));
    }
    AtomicBoolean hasWitnesses = new AtomicBoolean(site.heads().size() == 1);
    ShardPasswords passwords = new ShardPasswords(head, site.copies());
    HeadSession session = connect(scope, head);
    ServerIdentity server = ServerIdentity.of(session.session());
    checkSiteNotPromoted(session);
    ServerUpkeep upkeep = new ServerUpkeep(term, site, head, session.session());
    long token = HeadEpoch.of(layout.queues(), term.leadership().nextEpoch());
    scope.spawnQuietlyWithRetry(
        "the passwords of " + name, inner -> passwords.passOnChanges(token));
    Optional<TimedLsn> resumedAt = session.resume(connect.recordedEpoch(), token);
    controller.post(
        new HeadEvent.Connected(
            name,
            token,
            resumedAt,
            session.readers().copiesRead().stream().map(Copy::name).toList(),
            session.schemaSince()));

    for (boolean isWatching = false; ; ) {
      HeadAction action = controller.take(HeadAction.class, name);
      checkSiteNotPromoted(session);
      if ((action instanceof HeadAction.Publish || action instanceof HeadAction.Serve)
          && upkeep.runIfDue()) {
        Lsn horizon = controller.ask(state -> state.rowVersionHorizon(name));
        term.pinsOnHeads()
            .put(name, new LeaderTerm.Pins(horizon, CutoffTable.pinsOn(session.session())));
      }
      if (action instanceof HeadAction.Activate activate) {
        boolean isFirst = recorded.value().epoch() == 0;
        EndlessLease lease =
            isFirst ? EndlessLease.foundOnCopies(scope, site) : recorded.value().endlessLease();
        store(new ActiveHeadRecord(activate.head(), activate.epoch(), lease));
        Optional<HeadEvent.FormerHead> former = lease.formerHead(site, head, server);
        controller.post(
            new HeadEvent.Activated(
                name,
                session.lease().activate(activate.epoch()),
                former,
                !isFirst && former.isEmpty() && !lease.isHeldBy(head, server)));
        if (former.isPresent()) {
          awaitStop(scope, inner -> lease.end(inner, layout, token), token);
          awaitStop(scope, inner -> lease.isConfirmedOver(inner, head), token);
        }
      } else if (action instanceof HeadAction.Serve serve) {
        session.readers().limit(readers.sessions());
        serve(serve, session, head, server, hasWitnesses.get());
        if (!isWatching) { // Before that, the head's LSN may be older than what it followed as a
          // spare.
          watchDefinitions(scope, head, session);
          isWatching = true;
        }
        controller.post(new HeadEvent.Done(name));
      } else if (action instanceof HeadAction.StartProbes) {
        installWitnesses(scope, head, token, hasWitnesses);
        startProbes(scope, head, token);

        controller.post(new HeadEvent.Done(name));
      } else {
        controller.post(run(action, session));
      }
    }
  }

  private HeadSession connect(Scope scope, DatabaseUri head) throws Exception {
    try {
      HeadSession session = new HeadSession(scope, head, layout);
      session.takeRolesFrom(term.roles()::latest);
      promoted.foundUnpromoted(head);
      for (String location : session.promotedPeers()) {
        promoted.found(location);
      }
      return session;
    } catch (PromotedException e) {
      promoted.found(head);
      throw e;
    }
  }

  private void checkSiteNotPromoted(HeadSession session) throws SQLException, IOException {
    Set<String> locations = promoted.locations();
    if (!locations.isEmpty()) {
      session.lease().retire(locations);
      throw new IOException(
          "the head stays closed, since its site has been promoted on "
              + new TreeSet<>(locations)
              + "; to replicate there again, empty those servers or take them out of the configuration and run \"tidemark reload\"");
    }
  }

  /** Looks for the proof in the background, until the former head's lease is off the record. */
  private void awaitStop(Scope scope, Proof proof, long token) {
    EndlessLease lease = recorded.value().endlessLease();
    scope.spawn(
        "the former head of " + name,
        () -> {
          for (; lease.equals(recorded.value().endlessLease()); Thread.sleep(PROOF_MILLIS)) {
            try (Scope attempt = scope.own(new Scope())) {
              if (proof.isFound(attempt)) {
                controller.post(new HeadEvent.FormerHeadStopped(name, token));
                return;
              }
            } catch (SQLException e) {
              LOG.debug("no word of the former head of {}", name, e);
            }
          }
        });
  }

  /**
   * A lease is on record before it is granted, and so are the head's earlier copies until it has
   * the present ones.
   */
  private void serve(
      HeadAction.Serve serve,
      HeadSession session,
      DatabaseUri head,
      ServerIdentity server,
      boolean hasWitnesses)
      throws Exception {
    EndlessLease last = recorded.value().endlessLease();
    boolean isOwn = last.isHeldBy(head, server);
    Map<String, String> asked = servers.askedByHead(isOwn ? last.copyServers() : Map.of());
    EndlessLease own = EndlessLease.of(head, site).on(server, asked);
    recordEndlessLease(isOwn ? last.on(server, asked) : own);
    if (serve.untilNanos().isPresent()) {
      session.serveUntil(serve.untilNanos().getAsLong());
    } else {
      session.serve();
    }
    if (!recorded.value().endlessLease().equals(own)
        && hasWitnesses
        && session.readers().copiesRead().size() == site.shards()) {
      recordEndlessLease(own);
    }
  }

  private void recordEndlessLease(EndlessLease lease) throws Exception {
    ActiveHeadRecord last = recorded.value();
    if (!last.endlessLease().equals(lease)) {
      store(new ActiveHeadRecord(last.head(), last.epoch(), lease));
    }
  }

  private void store(ActiveHeadRecord next) throws Exception {
    term.leadership().replace(recordPath, recorded.version(), next);
    recorded = new ZooKeeperSession.Versioned<>(next, recorded.version() + 1);
  }

  private HeadEvent run(HeadAction action, HeadSession session) throws SQLException, IOException {
    if (action instanceof HeadAction.Publish publish) {
      return new HeadEvent.Published(name, session.publish(publish.lsn()));
    } else if (action instanceof HeadAction.PrepareSchema prepare) {
      session.setHeldOnCopySince(changeHeldNanos());
      session.setPublished(ClusterSpecs.entry(prepare.published()));
      boolean finished = session.prepareAllButLastStep(ClusterSpecs.entry(prepare.target()));
      return new HeadEvent.Migrated(name, finished, session.quarantined());
    } else if (action instanceof HeadAction.FinishSchema finish) {
      session.setHeldOnCopySince(changeHeldNanos());
      boolean finished =
          session.followAndPublish(ClusterSpecs.entry(finish.target()), finish.next());
      return new HeadEvent.Migrated(name, finished, session.quarantined());
    } else if (action instanceof HeadAction.Refuse) {
      session.lease().refuseReaders();
    } else if (action instanceof HeadAction.ReadFrom read) {
      session
          .lease()
          .readFrom(
              term.config().copy(read.copy()),
              read.views().map(views -> new SchemaMarker(views.marker(), views.fingerprint())));
    } else if (action instanceof HeadAction.EndHungReaders hung) {
      session.readers().endHung(hung.shard(), hung.fromNanos(), hung.toNanos());
    } else {
      throw new IOException(((HeadAction.Abandon) action).reason());
    }
    return new HeadEvent.Done(name);
  }

  private OptionalLong changeHeldNanos() {
    return controller
        .snapshot()
        .sites()
        .get(term.config().sites().indexOf(site))
        .heads()
        .changeHeldNanos();
  }

  private void watchDefinitions(Scope scope, DatabaseUri head, HeadSession session) {
    scope.spawnQuietlyWithRetry(
        "following definitions on the head of " + name,
        inner -> {
          Session own = new Database("head", head).open(inner, "follow");
          own.withNetworkTimeout(Replica.NETWORK_TIMEOUT);
          session.definitions().watch(own, "the head of " + name, term.notCarried());
        });
  }

  private void installWitnesses(Scope scope, DatabaseUri head, long token, AtomicBoolean done) {
    if (site.heads().size() > 1) {
      scope.spawnWithRetry(
          new Retry("the witnesses of " + name),
          inner -> done.set(FenceWitnesses.install(inner, head, site.copies(), token)));
    }
  }

  private void startProbes(Scope scope, DatabaseUri head, long token) {
    for (int i = 0; i < site.copies().size(); i++) {
      int number = i;
      Copy copy = site.copies().get(number);
      scope.spawnAfterWithRetry(
          controller.spec().startDelay(number),
          new Retry("probing " + copy.name()),
          inner -> keepProbing(new ProbeSession(inner, head, copy, number), copy, token));
    }
  }

  private void keepProbing(ProbeSession session, Copy copy, long token)
      throws SQLException, InterruptedException {
    controller.post(new HeadEvent.ProbeConnected(name, token, copy.name()));
    while (true) {
      ProbeCopy probe = controller.take(ProbeCopy.class, copy.name());
      if (probe.token() == token) {
        OptionalLong answer = OptionalLong.empty();
        try {
          answer = session.ask();
          answer.ifPresent(started -> servers.foundByHead(copy, started));
        } finally {
          controller.post(new HeadEvent.ProbeEnded(name, token, copy.name(), answer.isPresent()));
        }
      }
    }
  }
}
