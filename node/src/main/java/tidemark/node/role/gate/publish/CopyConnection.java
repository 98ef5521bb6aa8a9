package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Invariant;
import tidemark.core.controller.CopyAction;
import tidemark.core.controller.CopyEvent;
import tidemark.core.controller.ShardViews;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.ReturnWatch;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.ReplannedCopy;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.PromotedException;
import tidemark.node.io.replica.PromotedPeers;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.ddl.RenewedProofs;
import tidemark.node.io.replica.follow.DefinitionFollower;
import tidemark.node.io.replica.versions.collect.OldVersionCollector;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.role.gate.term.ClusterSpecs;
import tidemark.node.role.gate.term.ControllerDriver;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Carries out the controller's {@link CopyAction}s on one copy. While it is connected, it also
 * maintains the copy's storage.
 */
public final class CopyConnection {
  /** The apply nodes that may reopen a single server, in order. */
  record SiteNodes(List<String> names) {}

  private static final Logger LOG = LoggerFactory.getLogger(CopyConnection.class);
  private static final long RENEW_NANOS = Duration.ofMillis(200).toNanos();

  private static final long PEERS_NANOS = Duration.ofSeconds(1).toNanos();

  private final LeaderTerm term;
  private final ControllerDriver controller;
  private final Site site;
  private final Copy copy;
  private final String name;
  private final Replica replica;
  private final ReaderLimit readers;
  private final CopyServers servers;
  private final FormerServerCheck formerServer;
  private final PromotedServers promoted;

  /** Whether the session that has just failed found no replica in the database. */
  private volatile Optional<CopyNotBuiltException> foundEmpty = Optional.empty();

  /** The highest LSN that the copy has had in any of this gate's sessions. */
  private Lsn highest = Lsn.ZERO;

  /** That of the present session. */
  private ServerUpkeep upkeep;

  private ServerIdentity server = ServerIdentity.UNKNOWN;
  private boolean hasRecordedNodes;
  private boolean hasLoggedPromotion;
  private long peersReadNanos;

  public CopyConnection(
      LeaderTerm term,
      Site site,
      Copy copy,
      ReaderLimit readers,
      CopyServers servers,
      PromotedServers promoted) {
    this.servers = servers;
    formerServer = new FormerServerCheck(term, copy);
    this.promoted = promoted;
    this.readers = readers;
    this.term = term;
    this.site = site;
    this.copy = copy;
    name = copy.name();
    controller = term.controller();
    replica = new Replica(term.config(), copy, term.setup().id(), term.setup().queues());
  }

  /** Its thread starts now, and its work once {@code go} is open. */
  public void start(Scope scope, CountDownLatch go) {
    String subject = "publishing on " + name;
    scope.spawn(
        subject,
        () -> {
          go.await();
          Retry retry = new Retry(subject, this::failed);
          while (true) {
            retry.run(this::runSession);
          }
        });
  }

  private void failed(String reason) {
    controller.post(
        foundEmpty
            .<CopyEvent>map(empty -> new CopyEvent.FoundEmpty(name, reason, empty.withAllShards()))
            .orElse(new CopyEvent.Failed(name, reason)));
  }

  /** Between sessions, the only action is {@link CopyAction.Connect}. */
  private void runSession(Scope scope) throws Exception {
    foundEmpty = Optional.empty();
    controller.take(CopyAction.class, name);
    PublishSession session;
    try {
      session = connect(scope);
    } catch (CopyNotBuiltException e) {
      promoted.foundUnpromoted(copy.uri());
      foundEmpty = Optional.of(e);
      throw e;
    } catch (PromotedException e) {
      promoted.found(copy.uri());
      if (!hasLoggedPromotion) {
        hasLoggedPromotion = true;
        LOG.warn("{}", e.getMessage());
      }
      controller.post(new CopyEvent.FoundPromoted(name));
      return;
    }
    promoted.foundUnpromoted(copy.uri());
    hasLoggedPromotion = false;
    startMaintenance(scope);
    ReturnWatch returnWatch = replica.watchForReturn(scope, "publishing on", session.session());
    CopyEvent.Answer answer;
    long renewedNanos = System.nanoTime();
    do {
      CopyAction action = controller.take(CopyAction.class, name);
      returnWatch.expect();
      upkeep.runIfDue(); // A session may fail only in answer to an action.
      if (System.nanoTime() - peersReadNanos > PEERS_NANOS) {
        readPromotedPeers(session);
      }
      answer = run(action, session);
      if (!copy.behindHead() && System.nanoTime() - renewedNanos > RENEW_NANOS) {
        session.renewMark();
        renewedNanos = System.nanoTime();
      }
      if (answer instanceof CopyEvent.Published published) {
        highest = highest.max(published.consistent().lsn());
      }
      returnWatch.rest();
      controller.post(answer);
    } while (!(answer instanceof CopyEvent.Disconnected));
  }

  private PublishSession connect(Scope scope) throws Exception {
    ReplannedCopy.joinIfDue(scope, copy, term.setup());
    PublishSession session =
        new PublishSession(
            scope,
            replica,
            site,
            copy.shard().channels(term.setup().channels()),
            entry ->
                controller.post(
                    new CopyEvent.CatalogRead(
                        name, ClusterSpecs.version(entry, copy.behindHead()))));
    upkeep = new ServerUpkeep(term, site, copy.uri(), session.session());
    readPromotedPeers(session); // No head opens before it hears of this session.
    session.setGateTerm(term.leadership().number());
    server = ServerIdentity.of(session.session());
    servers.foundByGate(copy, server);
    if (!copy.behindHead()) {
      formerServer.require(session.session(), server);
      requirePermission(session);
      session.renewMark();
    }
    session.closeTablesThatARestoreLeftEmpty(term.setup().plan(), copy.shard());
    new RenewedProofs(session.session()).closeUnproven();
    session.forbidRowLocks();
    session.recordLocation(copy.uri());
    session.showDeferredViews(newEviction());
    if (!copy.behindHead()) {
      DefinitionFollower definitions = session.followDefinitions(newEviction());
      scope.spawnQuietlyWithRetry(
          "following definitions on " + name,
          inner ->
              definitions.watch(replica.openForKeys(inner, "follow"), name, term.notCarried()));
    }
    session.watchQuarantine(
        relations -> controller.post(new CopyEvent.QuarantineRead(name, relations)));
    if (copy.behindHead()) {
      readers.found(copy, session.unreservedConnections());
      session.keepSchemaMarker(
          marker ->
              controller.post(
                  new CopyEvent.ViewsRead(
                      name, new ShardViews(marker.name(), marker.fingerprint()))));
    }
    PublishSession.Checkpoint first = session.checkpoint(PublishProposal.NONE, false);
    if (!first.consistent().lsn().covers(highest)) {
      // It has gone back with no restart, as a machine does that is restored with its memory.
      session.unmarkCurrent();
    }
    highest = highest.max(first.consistent().lsn());
    if (ClusterSpecs.of(site).publishesByCommit()) {
      session.leavePublishingToCommits();
    }
    term.roles().catchUp();
    session.takeRolesFrom(term.roles()::latest);
    controller.post(
        new CopyEvent.Connected(
            name,
            first.consistent(),
            first.cursors(),
            session.floor(),
            session.rebuiltAt(),
            session.isCurrent(),
            session.unwaited(),
            session.storedFence()));
    return session;
  }

  private ReaderEviction newEviction() {
    return new ReaderEviction(Database.replica(copy.uri()), term.config().apply().evictAfter());
  }

  private void readPromotedPeers(PublishSession session) throws Exception {
    if (copy.behindHead()) {
      for (String location : PromotedPeers.remaining(session.session(), site)) {
        promoted.found(location);
      }
    }
    peersReadNanos = System.nanoTime();
  }

  /** The server's list of the site's apply nodes goes with its disk, so ZooKeeper has it too. */
  private void requirePermission(PublishSession session) throws Exception {
    SiteNodes own =
        new SiteNodes(
            term.config().applyNodesOf(site).stream().map(NodeConfig::name).sorted().toList());
    if (hasRecordedNodes) {
      session.requirePermission(own.names(), own.names());
      return;
    }
    String path = Znodes.ofSite(Znodes.SITE_NODES, site.name());
    ZooKeeperSession.Versioned<SiteNodes> recorded =
        term.zooKeeper().readOrCreate(path, own, SiteNodes.class);
    session.requirePermission(own.names(), recorded.value().names());
    if (!recorded.value().equals(own)) {
      term.leadership().replace(path, recorded.version(), own);
    }
    hasRecordedNodes = true;
  }

  private CopyEvent.Answer run(CopyAction action, PublishSession session) throws SQLException {
    if (action instanceof CopyAction.Publish publish && publish.withCursors()) {
      PublishSession.Checkpoint checkpoint =
          session.checkpoint(publish.proposal(), publish.reveal());
      return new CopyEvent.Published(
          name, checkpoint.consistent(), Optional.of(checkpoint.cursors()), session.shown());
    } else if (action instanceof CopyAction.Publish publish) {
      TimedLsn consistent = session.publish(publish.proposal(), publish.reveal());
      return new CopyEvent.Published(name, consistent, Optional.empty(), session.shown());
    } else if (action instanceof CopyAction.Reveal reveal) {
      return new CopyEvent.Revealed(name, session.reveal(reveal.lsn()));
    } else if (action instanceof CopyAction.Fence fence) {
      boolean hasOwnNodes = !term.config().applyNodesOf(site).isEmpty();
      return new CopyEvent.Fenced(name, session.fence(fence.epoch(), hasOwnNodes), server.key());
    } else if (action instanceof CopyAction.MarkCurrent mark) {
      session.raiseUnwaited(mark.unwaited());
      session.markCurrent();
      return new CopyEvent.MarkedCurrent(name);
    } else if (action instanceof CopyAction.Ping) {
      session.ping();
      return new CopyEvent.Pinged(name);
    }
    Invariant.check(action instanceof CopyAction.Disconnect, "%s came within a session", action);
    return new CopyEvent.Disconnected(name);
  }

  private void startMaintenance(Scope scope) {
    // After the head's probes, of which there is one for each copy.
    int task = site.copies().size() + 2 * site.copies().indexOf(copy);
    Duration later = Scope.SOON.plus(controller.spec().startDelay(task));
    scope.spawnAfterWithRetry(
        later,
        new Retry("collecting old rows on " + name),
        inner ->
            new OldVersionCollector(inner, replica, term.config().apply(), this::pins)
                .run(this::horizons, new CutoffMemory(term, name)::compare));
    scope.spawnAfterWithRetry(
        later,
        new Retry("building indexes on " + name),
        inner ->
            replica
                .layout()
                .keepIndexes(
                    replica.openAsOwner(inner, "index"),
                    copy.behindHead()
                        ? Optional.empty()
                        : Optional.of(new DeclaredIndexRecord(term, site))));
  }

  private Optional<Set<Lsn>> pins(Session collector) throws SQLException {
    return copy.behindHead()
        ? Optional.ofNullable(term.pinsOnHeads().get(site.name())).map(LeaderTerm.Pins::lsns)
        : Optional.of(CutoffTable.pinsOn(collector));
  }

  private OldVersionCollector.Bounds horizons() {
    Lsn unpinned =
        Optional.ofNullable(term.pinsOnHeads().get(site.name()))
            .map(LeaderTerm.Pins::horizon)
            .orElse(copy.behindHead() ? Lsn.ZERO : Lsn.MAX);
    return controller.ask(
        state ->
            new OldVersionCollector.Bounds(
                state.rowVersionHorizon(site.name()).min(unpinned),
                state.movedRowHorizon(site.name(), System.nanoTime()),
                state.quarantinedBeside(site.name(), copy.shard())));
  }
}
