package tidemark.node.role.gate.diagnosis;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.election.Demotions;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Quantity;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.SchemaHistory;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.node.io.cluster.CaptureWarnings;
import tidemark.node.io.cluster.DemotionRecords;
import tidemark.node.io.cluster.HandoverRequests;
import tidemark.node.io.cluster.LiveNodes;
import tidemark.node.io.cluster.QuorumMembers;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.promotion.PromotionReadiness;
import tidemark.node.io.queue.BookieRegistrations;
import tidemark.node.io.replica.follow.NotCarried;
import tidemark.node.io.replica.versions.cutoff.LostCutoffs;
import tidemark.node.io.source.SlotProblems;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.WalPositionProbe;
import tidemark.node.status.Status;

/**
 * Polls for what the gate's links do not tell it: where the source's WAL ends, capture's warnings,
 * and which nodes are up. Each is polled by its own thread, so the status never waits for any of
 * them.
 */
public final class UpstreamPoller {
  private static final Logger LOG = LoggerFactory.getLogger(UpstreamPoller.class);
  private static final long NOTES_MILLIS = 500;
  private static final long SOURCE_POLL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NODE_POLL_MILLIS = 1000;
  private static final long READINESS_POLL_MILLIS = 20_000;
  private static final long STALE_NANOS = Duration.ofSeconds(4).toNanos();

  /** A "smart" shutdown of the source waits for every session, so none is kept for ever. */
  private static final int READINGS_OF_A_SESSION = 60;

  /** Reading the settings parses the server's configuration files, so it is done less often. */
  private static final int READINGS_FOR_SETTINGS = 3;

  /** The source's WAL had come this far by the time that it was asked. */
  record SourceReading(long askedNanos, WalPositionProbe.Reading reading) {}

  private record NodeHealth(long atNanos, Set<String> up, Map<String, String> problems) {}

  private final Config config;
  private final NodeConfig self;
  private final long begunNanos = System.nanoTime();
  private volatile String replicator = "";
  private final SourceVouching vouching = new SourceVouching();
  private final NotCarried notCarried = new NotCarried();
  private final LostCutoffs lostCutoffs = new LostCutoffs();
  private volatile CaptureWarnings.Messages notes = CaptureWarnings.Messages.BLANK;
  private volatile Optional<SourceReading> sourceReading = Optional.empty();
  private volatile Optional<Exception> refusal = Optional.empty();
  private volatile List<String> abandonedSlots = List.of();
  private volatile List<String> promotionWarnings = List.of();
  private volatile DatabaseSettings settings = DatabaseSettings.UNKNOWN;

  /** The last run of the source that capture has accepted. Empty during the initial sync. */
  private volatile Optional<Source.Incarnation> accepted = Optional.of(Source.Incarnation.UNKNOWN);

  private volatile Catalog captured = Catalog.EMPTY;
  private volatile Optional<NodeHealth> nodeHealth = Optional.empty();

  public UpstreamPoller(Config config, NodeConfig self) {
    this.config = config;
    this.self = self;
  }

  public void start(Scope scope, ZooKeeperSession zooKeeper) {
    scope.spawnWithRetry(
        new Retry("reading capture's notes"), unused -> keepReadingNotes(zooKeeper));
    scope.spawnQuietlyWithRetry("asking the source", this::pollSource);
    scope.spawnWithRetry(new Retry("checking for a promotion"), unused -> keepCheckingReadiness());
    if (!config.isAlone()) {
      scope.spawnWithRetry(new Retry("listing the nodes"), unused -> keepCallingRoll(zooKeeper));
    }
  }

  /** From now on only this replicator's slots count. */
  public void identify(String replicator) {
    this.replicator = replicator;
  }

  /** A site that stops short of a closed table does not know which it is, so capture is asked. */
  public void keepReadingCatalog(SchemaHistory schemaHistory, Supplier<ClusterSnapshot> controller)
      throws Exception {
    for (Map<String, Lsn> gates = new HashMap<>(); ; Thread.sleep(NOTES_MILLIS)) {
      boolean held = false;
      for (ClusterSnapshot.Site site : controller.get().sites()) {
        held |= mayBeHeld(site, gates.getOrDefault(site.spec().name(), Lsn.ZERO));
        gates.put(site.spec().name(), site.gate().lsn());
      }
      captured = held ? schemaHistory.at(Lsn.MAX) : Catalog.EMPTY;
    }
  }

  /**
   * Real tables stop short of a closure by themselves, also once the gate has lifted its hold. The
   * source's clock would not show that if the source was lost just then.
   */
  private static boolean mayBeHeld(ClusterSnapshot.Site site, Lsn gateAtLastLook) {
    return site.heldAt().isPresent()
        || (holdsItself(site) && !site.consistent().lsn().covers(gateAtLastLook));
  }

  static boolean holdsItself(ClusterSnapshot.Site site) {
    return site.spec().publishesByCommit() && site.spec().waitsForClosedTables();
  }

  /**
   * Capture's latest catalog while a site may be held before a closed table; otherwise an empty
   * one.
   */
  Catalog captured() {
    return captured;
  }

  private void keepReadingNotes(ZooKeeperSession zooKeeper) throws Exception {
    for (; ; Thread.sleep(NOTES_MILLIS)) {
      notes = CaptureWarnings.read(zooKeeper);
      accepted = VerifiedSourceRecord.read(zooKeeper).map(VerifiedSourceRecord::incarnation);
    }
  }

  private void keepCheckingReadiness() throws InterruptedException {
    for (long rest = READINESS_POLL_MILLIS; ; ) {
      Thread.sleep(rest);
      long started = System.nanoTime();
      promotionWarnings =
          PromotionReadiness.warnings(config).stream()
              .map(problem -> problem.message() + " (see \"tidemark check\")")
              .toList();
      // A large schema is checked less often.
      long worked = Duration.ofNanos(System.nanoTime() - started).toMillis();
      rest = READINESS_POLL_MILLIS + Math.min(100 * worked, 2 * READINESS_POLL_MILLIS);
    }
  }

  private void keepCallingRoll(ZooKeeperSession zooKeeper) throws Exception {
    for (; ; Thread.sleep(NODE_POLL_MILLIS)) {
      Set<String> up = LiveNodes.read(zooKeeper);
      Map<String, String> problems = new HashMap<>();
      up.forEach(node -> problems.put(node, "the node is catching up"));
      problems.keySet().removeAll(LiveNodes.readCaughtUp(zooKeeper));
      for (Demotions.Demotion each : new DemotionRecords(zooKeeper).read().demotions()) {
        problems.put(each.node(), "the node leaves work to the others: " + each.reason());
      }
      new HandoverRequests(zooKeeper)
          .nodes()
          .forEach(node -> problems.put(node, "the node hands over its roles, until it restarts"));
      problems.putAll(QuorumMembers.problems(zooKeeper));
      problems.keySet().retainAll(up);
      problems.putAll(BookieRegistrations.problems(config, zooKeeper));
      nodeHealth = Optional.of(new NodeHealth(System.nanoTime(), up, problems));
    }
  }

  private void pollSource(Scope scope) throws IOException, SQLException, InterruptedException {
    try {
      String ours = replicator;
      Scope connection = scope.own(new Scope());
      WalPositionProbe positionProbe = Source.of(config).positionProbe(connection, ours);
      for (int readings = 1; ; readings++) {
        boolean isOutdated = false;
        long asked = System.nanoTime();
        WalPositionProbe.Reading reading = positionProbe.read();
        sourceReading = Optional.of(new SourceReading(asked, reading));
        refusal = Optional.empty();
        // A source without our slot may be another one.
        if (reading.retainedBytes().isPresent()
            && (readings % READINGS_FOR_SETTINGS == 1 || settings.equals(DatabaseSettings.UNKNOWN))
            && !isRefused(positionProbe)) {
          Optional<DatabaseSettings> now = positionProbe.settings();
          isOutdated = now.isEmpty();
          settings = now.orElse(settings);
        }
        if (readings == 1 || !abandonedSlots.isEmpty()) {
          List<String> now =
              positionProbe.abandonedSlots().stream().map(Problem::toString).toList();
          now.stream().filter(each -> !abandonedSlots.contains(each)).forEach(LOG::warn);
          abandonedSlots = now;
        }
        if (isOutdated || readings % READINGS_OF_A_SESSION == 0 || !ours.equals(replicator)) {
          // Waits depend on this session, so it stays if the source gives no other.
          Scope next = scope.own(new Scope());
          try {
            String present = replicator;
            positionProbe = Source.of(config).positionProbe(next, present);
            scope.release(connection);
            connection = next;
            ours = present;
            readings = 0;
          } catch (SQLException e) {
            scope.release(next);
            if (Database.isUnavailable(e)) {
              throw e;
            }
          }
        }
        WalPositionProbe asking = positionProbe;
        vouching.serve(() -> endIfAccepted(asking), System.nanoTime() + SOURCE_POLL_NANOS);
      }
    } catch (IOException | SQLException e) {
      refusal = Optional.of(e);
      throw e;
    }
  }

  public SourceVouching vouching() {
    return vouching;
  }

  private Optional<Lsn> endIfAccepted(WalPositionProbe source) throws SQLException {
    return source.endIfOn(accepted.orElse(Source.Incarnation.UNKNOWN));
  }

  private boolean isRefused(WalPositionProbe source) throws SQLException {
    Optional<Source.Incarnation> run = accepted;
    return run.isPresent() && !source.isOn(run.get());
  }

  /** So that the first readers get the source's settings. A silent source is given up on. */
  public void awaitSettings() throws InterruptedException {
    for (long began = System.nanoTime();
        config.source() instanceof DatabaseUri
            && settings.equals(DatabaseSettings.UNKNOWN)
            && !isStale(began); ) {
      Thread.sleep(20);
    }
  }

  /** The source's, as last read. */
  public DatabaseSettings settings() {
    return settings;
  }

  CaptureWarnings.Messages notes() {
    return notes;
  }

  /** Only a recent one. */
  Optional<SourceReading> sourceReading() {
    return sourceReading.filter(last -> !isStale(last.askedNanos()));
  }

  /**
   * Says so if a source that has answered the gate no longer does. One that turns the gate away, or
   * that the gate has never reached, may still be serving capture.
   */
  Optional<String> sourceSilence() {
    return sourceReading
        .filter(
            last ->
                isStale(last.askedNanos())
                    && refusal.map(UpstreamPoller::isUnavailable).orElse(true))
        .map(last -> "the source has not answered for " + since(last.askedNanos()));
  }

  Status.Source source(Optional<Lsn> read) {
    Optional<WalPositionProbe.Reading> reading = sourceReading().map(SourceReading::reading);
    Optional<String> problem = refusal.map(Retry::reason).or(this::sourceSilence);
    Status.Source source =
        Status.Source.of(reading, read, problem.filter(unused -> reading.isEmpty()));
    return SlotProblems.mayHaveDiverged(notes().obstacle()) ? source.asRefused() : source;
  }

  public LostCutoffs lostCutoffs() {
    return lostCutoffs;
  }

  public NotCarried notCarried() {
    return notCarried;
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>(notes.warnings());
    warnings.addAll(abandonedSlots);
    warnings.addAll(notCarried.warnings());
    warnings.addAll(lostCutoffs.warnings());
    warnings.addAll(promotionWarnings);
    long called = nodeHealth.map(NodeHealth::atNanos).orElse(begunNanos);
    if (!config.isAlone() && isStale(called)) {
      warnings.add("ZooKeeper has not answered the gate for " + since(called));
    }
    return warnings;
  }

  /**
   * Every node.
   *
   * @param captures the nodes that are reporting watermarks
   * @param applying how many channels each apply node with a link has
   */
  List<Status.Node> nodes(List<String> captures, Optional<Map<String, Integer>> applying) {
    Optional<NodeHealth> recent = nodeHealth.filter(last -> !isStale(last.atNanos()));
    List<Status.Node> nodes = new ArrayList<>();
    for (NodeConfig member : config.members()) {
      String name = member.name();
      List<String> leads = new ArrayList<>();
      if (captures.contains(name)) {
        leads.add(NodeConfig.Role.CAPTURE.toString());
      }
      if (name.equals(self.name())) {
        leads.add(NodeConfig.Role.GATE.toString());
      }
      Optional<Integer> channels = applying.map(all -> all.get(name));
      Optional<Boolean> up =
          channels.isPresent() || !leads.isEmpty()
              ? Optional.of(true)
              : recent.map(known -> known.up().contains(name));
      Optional<String> problem = recent.map(known -> known.problems().get(name));
      if (member.roles().contains(NodeConfig.Role.APPLY)
          && applying.isPresent()
          && channels.isEmpty()) {
        problem = problem.or(() -> Optional.of("the node is not connected to the gate"));
      }
      nodes.add(
          new Status.Node(
              name,
              member.host(),
              member.roles().stream().map(NodeConfig.Role::toString).toList(),
              up.orElse(null),
              leads,
              channels.orElse(0),
              problem.filter(unused -> up.orElse(true)).orElse(null),
              false));
    }
    Redundancy redundancy =
        new Redundancy(
            config,
            nodes.stream()
                .filter(node -> recent.isPresent() && node.up() && node.problem() == null)
                .map(Status.Node::name)
                .filter(name -> recent.get().up().contains(name))
                .collect(Collectors.toSet()));
    return nodes.stream()
        .map(node -> node.withSafeToStop(redundancy.isSafeToStop(config.member(node.name()))))
        .toList();
  }

  /** The status until there are queues. */
  public Status preparing() {
    CaptureWarnings.Messages now = notes;
    Status.Wait wait =
        Status.Wait.of(
            now.copying() == null ? Status.Cause.CAPTURE : Status.Cause.SYNC,
            now.obstacle().isEmpty() ? "capture has not reported yet" : now.obstacle());
    return Status.preparing(
        wait,
        Optional.ofNullable(now.copying()),
        source(Optional.empty()),
        nodes(List.of(), Optional.empty()));
  }

  private static boolean isUnavailable(Exception refusal) {
    return !(refusal instanceof SQLException answer) || Database.isUnavailable(answer);
  }

  private static boolean isStale(long nanos) {
    return System.nanoTime() - nanos > STALE_NANOS;
  }

  private static String since(long nanos) {
    return Quantity.showMillis((System.nanoTime() - nanos) / 1_000_000);
  }
}
