package tidemark.node.io.replica.versions.ddl;

import java.sql.Array;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.apply.PendingChange;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SchemaChangeGroup;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.ChangeName;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.ddl.SchemaChangeException;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.storage.FragmentTable;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;

/**
 * Handles one copy's barriers on one node. All channels of the copy are between the same two
 * barriers at any time, so its apply connections share one catalog.
 */
public final class SchemaChangeBarriers {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaChangeBarriers.class);

  private static final long LONGEST_YIELD_NANOS = Duration.ofMillis(80).toNanos();

  private static final String BARRIER_STATE =
      Sql.load(SchemaChangeBarriers.class, "barrier-state.sql");

  public static final String ARRIVE =
      "INSERT INTO tidemark_data.arrival SELECT * FROM unnest(?::int4[], ?::int8[], ?::int4[]) ON"
          + " CONFLICT (channel) DO UPDATE SET barrier = excluded.barrier, run_length ="
          + " excluded.run_length";

  private static final String END_BARRIER =
      "INSERT INTO tidemark_data.arrival (channel, made) VALUES (-1, ?) ON CONFLICT (channel) DO UPDATE SET made = excluded.made";

  /**
   * The row of {@code barrier-state.sql}. Until all channels have arrived, the run's length is 0.
   */
  private record BarrierArrivals(Set<Long> over, int commonRunLength) {}

  /**
   * The source's catalog, in the forms that each batch needs.
   *
   * @param quarantined for some tables, the commit from which their changes are skipped
   */
  public record Current(
      long number, Catalog catalog, Map<Integer, Table> tables, Map<Integer, Lsn> quarantined) {}

  /** The last commit whose schema changes this node has made. */
  private record Made(Lsn commit, long yieldUntilNanos) {}

  private volatile Made lastMade = new Made(Lsn.MAX, 0);
  private final boolean behindHead;
  private final BiFunction<SchemaChange.Redefined, Lsn, String> earlyGrants;
  private final ReaderEviction eviction;
  private final BarrierStateCache stateCache = new BarrierStateCache(System.nanoTime());
  private volatile Current current = new Current(-1, Catalog.EMPTY, Map.of(), Map.of());

  /**
   * The barriers that were completed when the channels last met at one, as far as this node knows.
   */
  private volatile Set<Long> passed = Set.of();

  /**
   * How many schema changes to try in one transaction. After a failure it starts again from one,
   * and doubles with each success, so that little work is repeated on the way to the cause.
   */
  private final AtomicInteger groupLimit = new AtomicInteger(Integer.MAX_VALUE);

  /** The barrier whose schema change this node is applying right now; 0 if none. */
  private volatile long inProgress;

  /**
   * The status's name for the schema change being applied. The end of a transaction keeps the name
   * of the change before it.
   */
  private volatile String displayName = "the end of its transaction";

  private volatile Optional<String> currentChange = Optional.empty();

  /** {@code earlyGrants} gives the statement that a single server runs for each report. */
  public SchemaChangeBarriers(
      Config config, Copy copy, BiFunction<SchemaChange.Redefined, Lsn, String> earlyGrants) {
    behindHead = copy.behindHead();
    eviction = new ReaderEviction(Database.replica(copy.uri()), config.apply().evictAfter());
    this.earlyGrants = earlyGrants;
  }

  public Current current() {
    return current;
  }

  /** The schema change that this node has begun and not yet finished. */
  public Optional<String> currentChange() {
    return currentChange;
  }

  /** Called whenever a channel may have passed a barrier that this node has not seen. */
  public synchronized void refresh(Session session) throws SQLException {
    Optional<CatalogVersions.Entry> newer =
        new CatalogVersions(session).latestAfter(current.number());
    Map<Integer, Lsn> quarantined = new HashMap<>();
    for (QuarantinedRelation each : new QuarantineTable(session).inForce()) {
      quarantined.put(each.id(), each.since().lsn());
    }
    if (newer.isPresent()) {
      Catalog catalog = newer.get().source();
      current = new Current(newer.get().number(), catalog, catalog.tablesById(), quarantined);
    } else {
      Current old = current;
      current = new Current(old.number(), old.catalog(), old.tables(), quarantined);
    }
  }

  public StagedChanges.BarrierState barrierState(Session session, long barrier)
      throws SQLException {
    if (barrier == inProgress) {
      return StagedChanges.BarrierState
          .GATHERING; // Nothing to do but wait, and no need to ask the server.
    }
    if (passed.contains(barrier)) {
      return StagedChanges.BarrierState.OVER;
    }
    long askedNanos = System.nanoTime();
    Optional<StagedChanges.BarrierState> cached = stateCache.get(barrier, askedNanos);
    if (cached.isPresent()) {
      return cached.get();
    }
    BarrierArrivals arrivals = lookUp(session, barrier);
    if (arrivals.over().isEmpty()) {
      StagedChanges.BarrierState state =
          arrivals.commonRunLength() > 0
              ? StagedChanges.BarrierState.COMPLETE
              : StagedChanges.BarrierState.GATHERING;
      stateCache.put(barrier, state, askedNanos, System.nanoTime());
      return state;
    }
    refresh(session);
    passed = arrivals.over();
    currentChange = Optional.empty();
    return StagedChanges.BarrierState.OVER;
  }

  /** Called when this node has committed a batch with these steps. */
  public void committed(List<StagedChanges.Step> steps) {
    if (steps.stream()
        .anyMatch(
            step ->
                step instanceof StagedChanges.Arrive
                    || step instanceof StagedChanges.MakeSchemaChange)) {
      forgetState();
    }
  }

  /** Called when a channel of this node may have arrived at a barrier. */
  public void forgetState() {
    stateCache.invalidate(System.nanoTime());
  }

  private static BarrierArrivals lookUp(Session session, long barrier) throws SQLException {
    return session
        .first(
            BARRIER_STATE,
            row -> {
              Array over = row.getArray(1);
              return new BarrierArrivals(
                  over == null ? Set.of() : Set.copyOf(List.of((Long[]) over.getArray())),
                  row.getInt(2));
            },
            barrier,
            barrier)
        .orElseThrow();
  }

  /**
   * Runs in the transaction of a worker that has proved that it has not been replaced.
   *
   * @param began is told if other connections may write meanwhile, and has to end that
   */
  public void applySchemaChange(
      Session session, StagedChanges.MakeSchemaChange step, Consumer<PendingChange> began)
      throws SQLException {
    StagedChanges.Barrier first = step.run().get(0);
    letPublisherPass(session, first.commit());
    session.execute(ReaderEviction.SHORT_LOCK_TIMEOUT + "; " + CatalogVersions.EXCLUSIVELY);
    long beganNanos = System.nanoTime();
    BarrierArrivals arrivals = lookUp(session, first.name());
    if (!arrivals.over().isEmpty() || arrivals.commonRunLength() == 0) {
      return; // One server that holds several shards' channels gets the schema change on each first
      // one.
    }
    List<StagedChanges.Barrier> run =
        step.run().stream().limit(Math.min(arrivals.commonRunLength(), groupLimit.get())).toList();
    int made = keepRecords(session, run, 0);
    if (made < run.size()) {
      List<StagedChanges.Barrier> rest = run.subList(made, run.size());
      rememberName(read(rest.get(0)));
      currentChange = Optional.of(displayName);
      Scope evicting = eviction.clearWayFor(session);
      inProgress = first.name();
      try (evicting) {
        made += keepRecords(session, rest, migrate(session, run, made, began));
      } finally {
        inProgress = 0;
      }
    }
    // If none is finished, the channels stay at the barrier, and the worker asks for the schema
    // change again.
    if (made > 0) {
      session.call(
          END_BARRIER,
          (Object) run.stream().limit(made).mapToLong(StagedChanges.Barrier::name).toArray());
      groupLimit.updateAndGet(limit -> (int) Math.min(Integer.MAX_VALUE, 2L * limit));
      long now = System.nanoTime();
      lastMade =
          new Made(
              run.get(made - 1).commit(),
              now + Math.min(LONGEST_YIELD_NANOS, (now - beganNanos) / 2));
    }
  }

  /**
   * A single server needs the lock of schema changes to publish one. If the next took that first,
   * the commits between the two would wait for it as well.
   */
  private void letPublisherPass(Session session, Lsn next) throws SQLException {
    Made last = lastMade;
    while (!behindHead
        && !last.commit().covers(next)
        && last.yieldUntilNanos() - System.nanoTime() > 0
        && session.queryBoolean(
            "SELECT lsn < ? FROM tidemark.consistent ORDER BY writer DESC LIMIT 1",
            last.commit().bits())) {
      session.call("SELECT pg_sleep(0.001)");
    }
  }

  /**
   * Stores the definitions and cut-offs among the {@code made} first barriers, and those that
   * follow them directly, since they change nothing else. Returns how many barriers are finished
   * then.
   */
  private int keepRecords(Session session, List<StagedChanges.Barrier> run, int made)
      throws SQLException {
    int next = 0;
    for (; next < run.size(); next++) {
      StagedChanges.Barrier barrier = run.get(next);
      SchemaChange change = read(barrier);
      if (change instanceof SchemaChange.Redefined report) {
        new StoredDefinitions(session).add(barrier.commit(), barrier.name(), report);
        if (!behindHead) {
          session.execute(earlyGrants.apply(report, barrier.commit()));
        }
      } else if (change instanceof SchemaChange.Cutoff cutoff) {
        new CutoffTable(session).apply(cutoff, barrier.commit());
      } else if (next >= made) {
        break;
      }
    }
    return next;
  }

  private static SchemaChange read(StagedChanges.Barrier barrier) {
    return (SchemaChange) SourceMessageCodec.CODEC.read(barrier.encodedChange());
  }

  private void rememberName(SchemaChange schemaChange) {
    if (!(schemaChange instanceof SchemaChange.End
        || schemaChange instanceof SchemaChange.Redefined
        || schemaChange instanceof SchemaChange.Cutoff)) {
      displayName = ChangeName.of(schemaChange, current.catalog());
    }
  }

  /** Returns how many schema changes it has finished, after the {@code done} first ones. */
  private int migrate(
      Session session, List<StagedChanges.Barrier> run, int done, Consumer<PendingChange> began)
      throws SQLException {
    int made = run.size() - done > 1 ? migrateTogether(session, run, done, began) : 0;
    if (made > 0) {
      return made;
    }
    return migrateAlone(session, read(run.get(done)), run.get(done).commit()) ? 1 : 0;
  }

  /**
   * What fails here is rolled back. Applying the change alone then finds the cause, and deals with
   * it.
   */
  private int migrateTogether(
      Session session, List<StagedChanges.Barrier> run, int done, Consumer<PendingChange> began)
      throws SQLException {
    GroupMigrator migrator = new GroupMigrator(session, behindHead);
    List<SchemaChangeGroup.Member> group = migrator.groupFrom(run.subList(done, run.size()));
    if (group.isEmpty()) {
      return 0;
    }
    PendingChange pending =
        new PendingChange(
            run.subList(0, done + group.size()),
            migrator.tablesChangedBy(group),
            group.get(group.size() - 1).outcome().catalog());
    began.accept(pending);
    if (!migrator.tryToMake(group)) {
      pending.end(false);
      groupLimit.set(1);
      return 0;
    }
    group.forEach(member -> finished(member.schemaChange(), member.commit()));
    return group.size();
  }

  private boolean migrateAlone(Session session, SchemaChange schemaChange, Lsn commit)
      throws SQLException {
    CopyMigrator migrator = new CopyMigrator(session, behindHead).avoiding(eviction.heldForGood());
    try {
      if (!migrator.follow(schemaChange, commit)) {
        return false;
      }
    } catch (SQLException e) {
      throw explain(session, e, migrator.attempted());
    }
    if (!schemaChange.opens().isEmpty()
        && !new CatalogVersions(session).latest().source().isResyncingAny()) {
      session.execute(FragmentTable.DELETE_UNSPENT);
    }
    finished(schemaChange, commit);
    return true;
  }

  private void finished(SchemaChange schemaChange, Lsn commit) {
    rememberName(schemaChange);
    if (schemaChange instanceof SchemaChange.End) {
      eviction.succeeded();
    }
    LOG.debug("followed {} at {}", schemaChange.command(), commit);
  }

  private SQLException explain(Session session, SQLException failure, CatalogDiff diff)
      throws SQLException {
    if (Database.isUnavailable(failure)) {
      return failure;
    }
    session.execute("ROLLBACK");
    if (Database.isLockWait(failure)) {
      eviction.blocked(session, diff);
      if (!behindHead) {
        eviction.noteUnendableLocks(session, diff.before());
      }
      return failure;
    }
    currentChange = Optional.empty();
    return cannotFollow(displayName, failure);
  }

  /** For a failure that closing tables does not get around, such as a full disk. */
  public static SQLException cannotFollow(String command, SQLException failure) {
    Problem problem =
        new Problem(
            "a schema change (" + command + ") fails on the replica",
            Database.firstLine(failure),
            "Fix this error on the replica. Tidemark then continues automatically.");
    return new SchemaChangeException(problem, failure);
  }
}
