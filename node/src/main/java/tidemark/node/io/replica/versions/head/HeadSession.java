package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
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
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueuesId;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.ExponentialBackoff;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.quarantine.StorageForm;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.ServerWatch;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.RoleSet;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.PromotedPeers;
import tidemark.node.io.replica.ReadOnlyDefault;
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

  /** The fencing token by which the head knows this gate, once it has begun or resumed a lease. */
  private volatile long gateToken;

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
    stored = new HeadCatalog(session);
    readers = new HeadReaders(session, layout.site());
    if (layout.site().heads().size() > 1) {
      // Installing and schema changes may take long, but a spare need not wait for a lost head.
      ServerWatch.guard(scope, session, new Database("head", uri), networkTimeout.multipliedBy(2));
    }
    HeadInstaller.beginByInstalling(session, uri, layout);
    session.withNetworkTimeout(networkTimeout).execute("COMMIT");
    InjectionPoints.reach("head-installed");
    PromotedCheck.refuse(session, uri, false);
    Installation.requireRestored(session);
    // A gate that is lost in the middle of a transaction must not keep its successor waiting.
    session.execute("SET idle_in_transaction_session_timeout = " + networkTimeout.toMillis());
    if (!session.hasRelation("tidemark_data.head")
        || !session.queryBoolean(
            "SELECT replicator = ? FROM tidemark_data.head", layout.replicator())) {
      throw new ProblemException(
          "the head at " + uri + " is not empty",
          "The database is not a head of this replicator.",
          "Give it a new database.");
    }
    Installation.requireReadable(session, "head");
    RestoredHead.refuse(session, uri);
    new HeadPlan(session, uri, layout.site().shards()).adopt(layout.plan());
    // At each connection, since a dump has none of these.
    ensure(session, "SELECT tidemark_data.set_isolation_level()");
    ensure(session, HeadLayout.labelFunctionsThatFollowSettings("STABLE"));
    ensure(session, "SELECT tidemark.copy_coercions(), tidemark_data.arm_dump_guard()");
    definitions =
        new DefinitionFollower(
            new FollowingHead(scope, layout.site(), layout.queues(), () -> gateToken),
            new ReaderEviction(new Database("head", uri), layout.evictAfter()));
    roles = new RoleDelivery(session, "tidemark_data.head");
    followed = DefinitionFollower.markOf(session);
    lags = session.queryBoolean("SELECT lags FROM tidemark_data.head");
    // Rebuilt queues restart the fencing tokens of leases, as on the shards. A lease must end
    // with that, since its epoch would equal their fence again. A replan keeps both.
    session.call(
        "WITH changed AS (UPDATE tidemark_data.head SET queues = ? WHERE queues <> ? RETURNING 1),"
            + " rebuilt AS (SELECT FROM changed, tidemark_data.head earlier WHERE earlier.queues & ? <> ?),"
            + " ended AS (DELETE FROM tidemark.serving USING rebuilt)"
            + " UPDATE tidemark.consistent SET epoch = 0, gate_token = 0 FROM rebuilt",
        layout.queues(),
        layout.queues(),
        QueuesId.LINEAGE_BITS,
        QueuesId.lineage(layout.queues()));
  }

  /**
   * Runs a statement that changes only what is still missing. A gate has two sessions with a head
   * that may be a spare. If both make the same change, one fails once the other has committed.
   */
  private static void ensure(Session session, String statement) throws SQLException {
    try {
      session.execute(statement);
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      session.execute(statement);
    }
  }

  /**
   * Begins a lease as the active head, not yet serving readers. This fences the gates of earlier
   * leases.
   */
  public TimedLsn activate(long epoch) throws SQLException {
    gateToken = epoch;
    beginForOwnQueues();
    TimedLsn consistent =
        update(
            "UPDATE tidemark.consistent SET epoch = ?, gate_token = ? WHERE gate_token < ?",
            epoch,
            epoch,
            epoch);
    session.execute(
        "DELETE FROM tidemark.serving; UPDATE tidemark_data.head SET shut_down = NULL WHERE shut_down IS NOT NULL");
    commitAsActive();
    return consistent;
  }

  /** Among several heads, clients find the active one as the one that is writable. */
  private void commitAsActive() throws SQLException {
    session.execute((layout.site().heads().size() > 1 ? ReadOnlyDefault.RESET : "") + "; COMMIT");
  }

  /**
   * Takes over a lease from earlier gates without interrupting readers. That is possible if the
   * head has served under that lease, and has not been restarted since. Either way their sessions
   * are ended: a gate that froze in a schema change would keep its locks.
   */
  public Optional<TimedLsn> resume(long turn, long epoch) throws SQLException {
    gateToken = epoch;
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            + " AND application_name = 'tidemark head' AND usename = current_user AND pid <>"
            + " pg_backend_pid() AND (SELECT gate_token FROM tidemark.consistent) < ?",
        epoch);
    session.execute("BEGIN");
    Optional<TimedLsn> resumed =
        session.first(
            "UPDATE tidemark.consistent SET gate_token = ? WHERE gate_token < ? AND epoch = ? AND"
                + " epoch > 0 AND EXISTS (SELECT FROM tidemark.serving WHERE"
                + " tidemark.holds_here(since, made_in)) RETURNING lsn, micros",
            Session::timedLsn,
            epoch,
            epoch,
            turn);
    if (resumed.isPresent()) {
      hasFollowedAll = session.queryBoolean("SELECT until > '-Infinity' FROM tidemark.serving");
      commitAsActive();
    } else {
      session.execute("ROLLBACK");
    }
    return resumed;
  }

  /** Continues the work of the gate that has this token, until another gate takes the head over. */
  public void actFor(long token, long epoch) throws SQLException {
    gateToken = token;
    update("UPDATE tidemark.consistent SET epoch = ? WHERE gate_token = ?", epoch, token);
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
    beginForOwnQueues();
    session.call("SELECT tidemark_data.stand_by(?); COMMIT", activeEpoch);
  }

  /**
   * Ends any lease, and makes the head read-only. One that a promotion has fenced meanwhile belongs
   * to no queues, and is left alone.
   */
  public void retire(Collection<String> promoted) throws SQLException {
    beginForOwnQueues();
    PromotedPeers.close(session, promoted);
    if (!session.queryBoolean(
        "SELECT true FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE"
            + " datname = current_database() AND setrole = 0 AND 'default_transaction_read_only=on'"
            + " = ANY (setconfig)")) {
      session.execute(
          "ALTER DATABASE %s SET default_transaction_read_only = on"
              .formatted(Sql.name(session.text("SELECT current_database()"))));
    }
    session.execute("COMMIT");
  }

  /** The servers of its site that are promoted by this head's own record, and may still be. */
  public List<String> promotedPeers() throws SQLException {
    return PromotedPeers.remaining(session, layout.site());
  }

  /** The epochs of other queues cannot be compared with ours. */
  private void beginForOwnQueues() throws SQLException {
    session.execute("BEGIN");
    if (!session.queryBoolean(
        "SELECT queues = ? FROM tidemark_data.head FOR SHARE", layout.queues())) {
      session.execute("ROLLBACK");
      throw new SQLException("the head now belongs to other queues", "40001");
    }
  }

  /**
   * The head has no table of a later schema change. One that lags may have published some steps of
   * a change that it has no record of yet.
   */
  public Lsn schemaSince() throws SQLException {
    return lags ? Lsn.MAX : new Lsn(session.number("SELECT since FROM tidemark_data.head"));
  }

  /**
   * Sends new reads of the copy's shard to it. Any copy is safe: one that is behind refuses.
   *
   * @param marker what the copy must have from now on; if empty, the same as before
   */
  public void readFrom(Copy copy, Optional<SchemaMarker> marker) throws SQLException {
    session.execute("BEGIN");
    update(
        "UPDATE tidemark.consistent SET gate_token = gate_token WHERE gate_token = ?", gateToken);
    server(copy).pointAt(copy);
    if (marker.isPresent()) {
      server(copy).require(marker.get().name());
    }
    session.execute("COMMIT");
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
            .orElseThrow(HeadSession::takenOver);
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

  private static SQLException takenOver() {
    return new SQLException("another gate has taken this head over", "40001");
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
    return update(
        "UPDATE tidemark.consistent SET lsn = greatest(lsn, ?), micros = greatest(micros, ?),"
            + " mismatched = CASE WHEN lsn <= ? THEN ?::int4[] ELSE mismatched END WHERE gate_token = ?",
        next.lsn().bits(),
        next.micros(),
        next.lsn().bits(),
        mismatched.stream().mapToInt(Integer::intValue).toArray(),
        gateToken);
  }

  /** Lets readers in, until the server next starts. */
  public void serve() throws SQLException {
    followAll();
    session.call("SELECT tidemark_data.serve(?, 'Infinity')", gateToken);
  }

  /** Refuses new snapshots until told to serve again. This head remains the active one. */
  public void refuseReaders() throws SQLException {
    session.call("SELECT tidemark_data.serve(?, '-Infinity')", gateToken);
  }

  /**
   * Lets readers in until this time on our clock. It is counted from a time that the head has
   * already told us: a request that lay in a paused head's socket must not open it when it wakes.
   */
  public void serveUntil(long nanos) throws SQLException {
    followAll();
    double then = session.first("SELECT tidemark.uptime()", row -> row.getDouble(1)).orElseThrow();
    double until = then + (double) (nanos - System.nanoTime()) / 1e9;
    session.call("SELECT tidemark_data.serve(?, ?)", gateToken, until);
  }

  private ForeignServer server(Copy copy) {
    return new ForeignServer(session, ForeignServer.nameOf(copy.shard().number()));
  }

  private TimedLsn update(String statement, Object... parameters) throws SQLException {
    return session
        .first(statement + " RETURNING lsn, micros", Session::timedLsn, parameters)
        .orElseThrow(HeadSession::takenOver);
  }
}
