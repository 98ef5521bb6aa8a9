package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.ExponentialBackoff;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.quarantine.StorageForm;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.ServerWatch;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.RoleSet;
import tidemark.node.io.replica.PromotedPeers;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.follow.DefinitionFollower;
import tidemark.node.io.replica.follow.FollowingHead;
import tidemark.node.io.replica.follow.RoleDelivery;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.ddl.SchemaChangeBarriers;
import tidemark.node.io.replica.versions.head.HeadMigrator.Progress;

/** The gate's connection to one head. */
public final class HeadSession {

  private static final Logger LOG = LoggerFactory.getLogger(HeadSession.class);
  private static final Duration NETWORK_TIMEOUT_WITH_A_SPARE = Duration.ofMillis(1500);
  static final Duration NETWORK_TIMEOUT = Duration.ofMinutes(1);

  /** How many tries in a row may terminate their blockers in vain. */
  private static final int EVICTIONS = 10;

  private static final String CANNOT_EVICT =
      "a session on the head holds up a schema change, and cannot be terminated;"
          + " it may be waiting for a frozen copy, or be a prepared transaction";

  private static final String TOO_MANY = "too many tables have changed to go on without them";

  private final RateLimitedLog problemLog = new RateLimitedLog(LOG);
  private final Session session;
  private final HeadLayout layout;
  private final Duration networkTimeout;
  private final ReaderEviction eviction;
  private final HeadReaders readers;
  private final HeadCatalog stored;
  private final HeadLease lease;

  /** For each extent, the catalog that the head was last asked for and got that far with. */
  private final Map<Progress, Lsn> reached = new EnumMap<>(Progress.class);

  /** The relations whose views do not fit the catalog that was last followed in full. */
  private Set<Integer> mismatched = Set.of();

  /** The catalog in force at the site's consistent LSN. The head denies none of its names. */
  private Optional<CatalogVersions.Entry> published = Optional.empty();

  /** Whether the head's placeholders were made for an earlier {@link #published}. */
  private boolean placeholdersOutdated;

  private List<QuarantinedRelation> quarantined = List.of();

  /** A head holds no rows, so it opens a quarantined table as soon as it can create it. */
  private ExponentialBackoff retries = newRetries();

  /** See {@link #lagBehind}. */
  private boolean lags;

  /** While it lags: whether its lock table has room for a placeholder of each changed table. */
  private boolean hidesEveryChange;

  private int failedEvictions;

  /** Whether the next publish may have names to release, which can take long. */
  private boolean mayHoldNames = true;

  /** A spare's own LSN does not advance, so its names go by {@link #published}. */
  private boolean isSpare;

  private final DefinitionFollower definitions;
  private final RoleDelivery roles;

  /** Names the catalog whose views, routines and grants the head has; see {@link #markOf}. */
  private String followed;

  /** Whether the head has had all roles and definitions since it last began to serve. */
  private boolean hasFollowedAll;

  /** The latest catalog whose new tables' grants have been seen to. */
  private Optional<CatalogVersions.Entry> granted = Optional.empty();

  /** Connects, and installs the head if its database is empty. */
  public HeadSession(Scope scope, DatabaseUri uri, HeadLayout layout) throws SQLException {
    this.layout = layout;
    eviction = new ReaderEviction(new Database("head", uri), layout.evictAfter());
    networkTimeout =
        layout.site().heads().size() > 1
                && !InjectionPoints.isAttached(InjectionPoints.WAIT_FOR_HEADS)
            ? NETWORK_TIMEOUT_WITH_A_SPARE
            : NETWORK_TIMEOUT;
    Map<String, String> timeouts =
        Map.of(
            "socketTimeout", Long.toString(networkTimeout.plusMillis(999).toSeconds()),
            "loginTimeout", Double.toString(networkTimeout.toMillis() / 1e3));
    session =
        new Database("head", uri).open(scope, "head", timeouts).withNetworkTimeout(Duration.ZERO);
    lease = new HeadLease(session, layout);
    stored = new HeadCatalog(session);
    readers = new HeadReaders(session, layout.site());
    if (layout.site().heads().size() > 1) {
      // Installing and schema changes may take long, but a spare need not wait for a lost head.
      ServerWatch.guard(scope, session, new Database("head", uri), networkTimeout.multipliedBy(2));
    }
    HeadInstaller.beginByInstalling(session, uri, layout);
    session.withNetworkTimeout(networkTimeout).execute("COMMIT");
    InjectionPoints.reach("head-installed");
    HeadInstaller.admit(session, uri, layout, networkTimeout);
    definitions =
        new DefinitionFollower(
            new FollowingHead(scope, layout.site(), layout.queues(), lease::gateToken),
            new ReaderEviction(new Database("head", uri), layout.evictAfter()));
    roles = new RoleDelivery(session, "tidemark_data.head");
    followed = DefinitionFollower.markOf(session);
    lags = session.queryBoolean("SELECT lags FROM tidemark_data.head");
    lease.adoptQueues();
  }

  public HeadLease lease() {
    return lease;
  }

  /** See {@link HeadLease#resume}. */
  public Optional<TimedLsn> resume(long turn, long epoch) throws SQLException {
    Optional<HeadLease.Resumed> resumed = lease.resume(turn, epoch);
    resumed.ifPresent(it -> hasFollowedAll = it.serves());
    return resumed.map(HeadLease.Resumed::consistent);
  }

  /** Readers get no new time here for a schema change that has already waited on a copy. */
  public void setHeldOnCopySince(OptionalLong nanos) {
    eviction.waitedElsewhereSince(nanos);
  }

  /** Says which catalog the site's readers are at. It takes effect when the head next follows. */
  public void setPublished(CatalogVersions.Entry catalogNumber) {
    placeholdersOutdated |=
        published.filter(it -> it.since().equals(catalogNumber.since())).isEmpty();
    published = Optional.of(catalogNumber);
  }

  /**
   * Gives the head the tables of this catalog, unless it has a later one. They refuse readers until
   * its LSN is published. Returns false if it has to be called again, because readers were in the
   * way or the change is large.
   */
  public boolean follow(CatalogVersions.Entry catalogNumber) throws SQLException {
    return followAndPublish(catalogNumber, Optional.empty());
  }

  /**
   * The same, and the transaction that completes the change also publishes {@code next}, so that no
   * name goes before its LSN has come. It does not if the head has a table in quarantine, for which
   * its site may have to wait.
   */
  public boolean followAndPublish(CatalogVersions.Entry catalogNumber, Optional<TimedLsn> next)
      throws SQLException {
    return advance(catalogNumber, Progress.ALL, next);
  }

  /** Makes as much of a large change as will not fit into the transaction that publishes it. */
  public boolean prepareAllButLastStep(CatalogVersions.Entry catalogNumber) throws SQLException {
    return advance(catalogNumber, Progress.ALL_BUT_LAST_STEP, Optional.empty());
  }

  /**
   * The same, but the tables that the catalog drops keep their names. For as long as its LSN may
   * not be published they still exist, and a head must not deny them.
   */
  public boolean prepare(CatalogVersions.Entry catalogNumber) throws SQLException {
    return advance(catalogNumber, Progress.ALL_BUT_DROPS, Optional.empty());
  }

  private boolean advance(
      CatalogVersions.Entry catalogNumber, Progress goal, Optional<TimedLsn> next)
      throws SQLException {
    expectGrants(catalogNumber, next.isEmpty());
    if (next.isPresent()) {
      beginFollowing();
    }
    boolean retry = (lags || !quarantined.isEmpty()) && retries.isDue(System.nanoTime());
    if (has(catalogNumber, goal) && !retry && !placeholdersOutdated) {
      return true;
    }
    long started = System.nanoTime();
    try {
      Optional<CatalogVersions.Entry> earlier =
          published.filter(it -> !it.since().covers(catalogNumber.since()));
      if (lags && retry && earlier.isPresent()) {
        // A step beyond what is published would be hidden, and stay so until the lock is gone.
        migrate(earlier.get(), Progress.ALL, true, Optional.empty());
      } else if (!lags || retry || !lagBehind(catalogNumber, goal, next)) {
        migrate(catalogNumber, goal, retry || lags, next);
      }
      return has(catalogNumber, goal);
    } finally {
      if (quarantined.isEmpty()) {
        retries = newRetries();
      } else if (retry) {
        retries.tried(started, System.nanoTime());
      }
    }
  }

  /**
   * A head that has never followed learns of all grants before it makes its first views. Any other
   * learns of those of the new tables that it makes ahead of their LSN.
   */
  private void expectGrants(CatalogVersions.Entry target, boolean isAhead) throws SQLException {
    Optional<CatalogVersions.Entry> known =
        followed.isEmpty() ? granted : granted.or(() -> published);
    if (known.filter(it -> it.since().covers(target.since())).isPresent()) {
      granted = known;
      return;
    }
    granted = Optional.of(target);
    if (known.isEmpty() ? followed.isEmpty() : isAhead && hasNewTable(known.get(), target)) {
      String grants =
          definitions.earlyGrants(session, known.map(CatalogVersions.Entry::since), target.since());
      session.withNetworkTimeout(NETWORK_TIMEOUT).execute(grants);
      session.withNetworkTimeout(networkTimeout);
    }
  }

  private static boolean hasNewTable(CatalogVersions.Entry before, CatalogVersions.Entry after) {
    return !Set.copyOf(ReducedCatalog.relations(before.source()))
        .containsAll(ReducedCatalog.relations(after.source()));
  }

  private void migrate(
      CatalogVersions.Entry catalogNumber, Progress goal, boolean retry, Optional<TimedLsn> next)
      throws SQLException {
    session
        .withNetworkTimeout(NETWORK_TIMEOUT)
        .execute("BEGIN; " + ReaderEviction.SHORT_LOCK_TIMEOUT);
    HeadMigrator migrator = new HeadMigrator(session, layout, stored);
    // A placeholder refuses its reader, who then leaves by itself.
    boolean canWait = lags && hidesEveryChange;
    Scope evicting = eviction.clearWayFor(session, canWait ? layout.evictAfter() : Duration.ZERO);
    Progress now;
    Optional<TimedLsn> publishing;
    boolean stillLags;
    CatalogVersions.Entry current = published.orElse(catalogNumber);
    try (evicting) {
      now = migrator.follow(catalogNumber, goal, retry);
      quarantined = new QuarantineTable(session).inForce();
      publishing = now == Progress.ALL && quarantined.isEmpty() ? next : Optional.empty();
      if (publishing.isPresent() && catalogNumber.since().covers(current.since())) {
        current = catalogNumber;
      }
      migrator.keepNamesOf(
          current.since().equals(catalogNumber.since())
              ? List.of(catalogNumber)
              : List.of(current, catalogNumber));
      session.call(
          "SELECT tidemark_data.release_names(greatest(tidemark.lsn(), ?))",
          isSpare ? current.since().bits() : 0L);
      mayHoldNames = true;
      if (now == Progress.ALL) {
        mismatched = migrator.mismatchedWith(catalogNumber);
      }
      // The tables of the later steps are published already.
      stillLags =
          lags && now == Progress.SOME_TABLES && migrator.lagBehind(current.source()).isPresent();
      if (publishing.isPresent()) {
        definitions.follow(session, publishing.get().lsn());
      }
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw Database.isUnavailable(e) ? e : SchemaChangeBarriers.cannotFollow("on the head", e);
      }
      session.withNetworkTimeout(networkTimeout).execute("ROLLBACK");
      eviction.blocked(session, migrator.attempted());
      failedEvictions += eviction.isDue() && !layout.site().waitsForClosedTables() ? 1 : 0;
      if (lags || failedEvictions > EVICTIONS) {
        lagBehind(catalogNumber, goal, next);
      }
      return;
    }
    session.withNetworkTimeout(networkTimeout);
    commit(catalogNumber, publishing);
    published = Optional.of(current);
    placeholdersOutdated = false;
    if (now == Progress.ALL) {
      eviction.succeeded();
    }
    failedEvictions = 0;
    if (lags) {
      lags = stillLags;
      reached.clear();
    }
    reached.put(now, catalogNumber.since());
  }

  /**
   * Closes the tables that have changed, and lets the others go on, until a retry gets the locks. A
   * backend that is cancelling a statement on a frozen copy can keep them for as long as the
   * freeze. Returns false if not even this can be done.
   */
  private boolean lagBehind(CatalogVersions.Entry target, Progress goal, Optional<TimedLsn> next)
      throws SQLException {
    CatalogVersions.Entry shown = goal == Progress.ALL ? target : published.orElse(target);
    session
        .withNetworkTimeout(NETWORK_TIMEOUT)
        .execute("BEGIN; " + ReaderEviction.SHORT_LOCK_TIMEOUT);
    Optional<Set<Integer>> differing;
    Optional<TimedLsn> publishing = next.filter(it -> !layout.site().waitsForClosedTables());
    try {
      differing = new HeadMigrator(session, layout, stored).lagBehind(shown.source());
      hidesEveryChange = differing.isPresent();
      if (differing.isPresent() && publishing.isPresent()) {
        definitions.follow(session, publishing.get().lsn());
      }
      if (differing.isEmpty() && problemLog.isDue(TOO_MANY)) {
        LOG.warn("{}; {}", CANNOT_EVICT, TOO_MANY);
      }
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw e;
      }
      differing = Optional.empty();
    }
    session.withNetworkTimeout(networkTimeout);
    if (differing.isEmpty()) {
      session.execute("ROLLBACK");
      return false;
    }
    mismatched = differing.get();
    commit(target, publishing);
    lags = true;
    placeholdersOutdated = false;
    reached.clear();
    reached.put(goal, target.since());
    TimedLsn since = new TimedLsn(shown.since(), System.currentTimeMillis() * 1000);
    Map<Integer, TimedLsn> earlier = new HashMap<>();
    quarantined.forEach(each -> earlier.put(each.id(), each.since()));
    quarantined =
        mismatched.stream()
            .map(
                id ->
                    new QuarantinedRelation(
                        id,
                        earlier.getOrDefault(id, since),
                        Lsn.MAX,
                        StorageForm.FULL,
                        CANNOT_EVICT))
            .toList();
    return true;
  }

  private boolean has(CatalogVersions.Entry catalogNumber, Progress goal) {
    return Stream.of(Progress.values())
        .filter(extent -> extent.compareTo(goal) >= 0)
        .anyMatch(extent -> catalogNumber.since().equals(reached.get(extent)));
  }

  /** The tables and parents that the head could not create, as of the last {@link #follow}. */
  public List<QuarantinedRelation> quarantined() {
    return quarantined;
  }

  private static ExponentialBackoff newRetries() {
    return new ExponentialBackoff(Duration.ofSeconds(1), Duration.ofSeconds(15), System.nanoTime());
  }

  public Session session() {
    return session;
  }

  public HeadReaders readers() {
    return readers;
  }

  public void ping() throws SQLException {
    session.ping();
  }

  /** Changes nothing, but waits for the disk as publishing would. */
  public void commitNothing() throws SQLException {
    session.call("SELECT FROM tidemark.consistent FOR UPDATE");
  }

  /** A spare publishes nothing, so it tries again here for the names that a reader had locked. */
  public void releaseNamesOfSpare() throws SQLException {
    if (mayHoldNames && published.isPresent()) {
      session.withNetworkTimeout(NETWORK_TIMEOUT);
      session.call("SELECT tidemark_data.release_names(?)", published.get().since().bits());
      mayHoldNames =
          session
              .withNetworkTimeout(networkTimeout)
              .queryBoolean("SELECT tidemark_data.holds_names()");
    }
  }

  public void standBy(long activeEpoch) throws SQLException {
    isSpare = true;
    lease.standBy(activeEpoch);
  }

  /** The servers of its site that are promoted by this head's own record, and may still be. */
  public List<String> promotedPeers() throws SQLException {
    return PromotedPeers.remaining(session, layout.site());
  }

  /**
   * The head has no table of a later schema change. One that lags may have published some steps of
   * a change that it has no record of yet.
   */
  public Lsn schemaSince() throws SQLException {
    return lags ? Lsn.MAX : new Lsn(session.number("SELECT since FROM tidemark_data.head"));
  }

  /** The catalog in force at {@code next} must be the one that was last followed in full. */
  public TimedLsn publish(TimedLsn next) throws SQLException {
    beginFollowing();
    String mark = reached.containsKey(Progress.ALL) ? markOf(reached.get(Progress.ALL)) : followed;
    if (mark.equals(followed) && !roles.awaitsFollowing()) {
      return publishRows(next);
    }
    TimedLsn consistent =
        definitions
            .publish(
                session.withNetworkTimeout(NETWORK_TIMEOUT),
                next.lsn(),
                () -> Optional.of(setLsn(next)))
            .orElseThrow(HeadLease::takenOver);
    DefinitionFollower.mark(session.withNetworkTimeout(networkTimeout), mark);
    followed = mark;
    return consistent;
  }

  private void beginFollowing() throws SQLException {
    if (followed.isEmpty()) {
      definitions.beginFollowing(session);
    } else {
      deliverRoles();
    }
  }

  /** From now on the head gets these before each LSN. */
  public void takeRolesFrom(Supplier<RoleSet> latest) {
    roles.takeFrom(latest);
  }

  /**
   * Not for a head that has never followed: a copy's roles come first, with what they have lost.
   */
  private void deliverRoles() throws SQLException {
    if (roles.isDue()) {
      session.withNetworkTimeout(NETWORK_TIMEOUT);
      roles.deliver();
      session.withNetworkTimeout(networkTimeout);
    }
  }

  private void followAll() throws SQLException {
    if (!hasFollowedAll) {
      definitions.followAll(session.withNetworkTimeout(NETWORK_TIMEOUT));
      session.withNetworkTimeout(networkTimeout);
      hasFollowedAll = true;
    }
  }

  /** Ends a schema change's transaction, which has made the definitions of the LSN, if any. */
  private void commit(CatalogVersions.Entry catalog, Optional<TimedLsn> publishing)
      throws SQLException {
    if (publishing.isPresent()) {
      publishRows(publishing.get());
      followed = markOf(catalog.since());
      DefinitionFollower.mark(session, followed);
    }
    session.execute("COMMIT");
    publishing.ifPresent(lsn -> definitions.committed());
  }

  private String markOf(Lsn catalogSince) {
    return layout.queues() + " " + catalogSince;
  }

  public DefinitionFollower definitions() {
    return definitions;
  }

  private TimedLsn publishRows(TimedLsn next) throws SQLException {
    if (!mayHoldNames) {
      return setLsn(next);
    }
    session.withNetworkTimeout(NETWORK_TIMEOUT);
    TimedLsn consistent = setLsn(next);
    mayHoldNames =
        session
            .withNetworkTimeout(networkTimeout)
            .queryBoolean("SELECT tidemark_data.holds_names()");
    return consistent;
  }

  private TimedLsn setLsn(TimedLsn next) throws SQLException {
    return lease.update(
        "UPDATE tidemark.consistent SET lsn = greatest(lsn, ?), micros = greatest(micros, ?),"
            + " mismatched = CASE WHEN lsn <= ? THEN ?::int4[] ELSE mismatched END WHERE gate_token = ?",
        next.lsn().bits(),
        next.micros(),
        next.lsn().bits(),
        mismatched.stream().mapToInt(Integer::intValue).toArray(),
        lease.gateToken());
  }

  /** Lets readers in, until the server next starts. */
  public void serve() throws SQLException {
    followAll();
    session.call("SELECT tidemark_data.serve(?, 'Infinity')", lease.gateToken());
  }

  /**
   * Lets readers in until this time on our clock. It is counted from a time that the head has
   * already told us: a request that lay in a paused head's socket must not open it when it wakes.
   */
  public void serveUntil(long nanos) throws SQLException {
    followAll();
    double then = session.first("SELECT tidemark.uptime()", row -> row.getDouble(1)).orElseThrow();
    double until = then + (double) (nanos - System.nanoTime()) / 1e9;
    session.call("SELECT tidemark_data.serve(?, ?)", lease.gateToken(), until);
  }
}
