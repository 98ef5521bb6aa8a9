package tidemark.node.io.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.objects.SourceCatalog;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * The resync requests that capture makes of a source whose schema can change. Each request is a
 * commit in its WAL.
 */
public final class TableResyncSource {
  private static final String WRITERS = Sql.load(TableResyncSource.class, "writers.sql");
  private static final String QUEUE_FOR_LOCK =
      Sql.load(TableResyncSource.class, "queue-for-lock.sql");

  private static final String WAITERS = Sql.load(TableResyncSource.class, "snapshot-waiters.sql");
  private static final String STILL_LOCKED = "the table is locked nearly all the time";
  private static final Duration SHORT_WAIT = Duration.ofSeconds(1);

  /** Less than the session's network timeout. */
  private static final Duration LONG_WAIT = Duration.ofSeconds(25);

  private static final long WATCH_MILLIS = 500;

  private interface Locked<T> {
    T run(Session locking) throws SQLException;
  }

  private static final String BELOW =
      "WITH RECURSIVE below(oid) AS (%s UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = oid)";

  /** A table's size, and its {@link Source.Snapshot#stamp}. */
  public record Storage(long bytes, String stamp) {}

  private final Database database;
  private final Source.Slot slot;
  private final Session session;
  private final String objectsSchema;
  private final SourceCatalog catalog;

  TableResyncSource(Scope scope, Database database, Source.Slot slot) throws SQLException {
    session = database.open(scope, "resync").withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
    this.database = database;
    this.slot = slot;
    SlotProblems.checkSystemWhileRunning(slot, PostgresSource.system(session));
    objectsSchema = slot.name();
    catalog = new SourceCatalog(objectsSchema);
    session.execute("SET plan_cache_mode = force_generic_plan");
  }

  /** Before its resync begins: publishes the closed relation if need be, and makes it readable. */
  public void prepare(int relation) throws SQLException {
    SourceObjects.prepare(checked(), objectsSchema, relation, true);
    checked().call("SELECT " + objectsSchema + ".grant_reading(?::int4::oid)", relation);
  }

  /**
   * Has the relations described afresh with all below them, and has their changes deferred under
   * their tokens. That last part fails silently for one if other DDL comes in between.
   */
  public Lsn begin(Map<Integer, Long> tokens) throws SQLException {
    return begin(checked(), tokens);
  }

  private Lsn begin(Session describing, Map<Integer, Long> tokens) throws SQLException {
    List<Integer> relations =
        session.list(
            BELOW.formatted("SELECT unnest(?::int4[])::oid") + " SELECT oid::int4 FROM below",
            row -> row.getInt(1),
            (Object) tokens.keySet().stream().mapToInt(Integer::intValue).toArray());
    session.execute("SET lock_timeout = '50ms'");
    try {
      SchemaChange.Ddl present =
          catalog.describe(describing, SchemaChange.Origin.COMPARISON, relations, List.of());
      return announce(present.beginningResyncs(tokens));
    } finally {
      session.execute("SET lock_timeout = 0");
    }
  }

  /** As {@link #begin(Map)}, for a table that one transaction after another has locked. */
  public Lsn beginContended(int relation, long token, BooleanSupplier mayWaitOn)
      throws SQLException {
    return queueFor(relation, mayWaitOn, locking -> begin(locking, Map.of(relation, token)));
  }

  /** Whether a contended table's lock was still held when its time in the queue was over. */
  public static boolean wasQueuing(SQLException failure) {
    return Database.isLockWait(failure)
        && String.valueOf(failure.getMessage()).contains(STILL_LOCKED);
  }

  /**
   * Gives {@code work} the session for a statement that keeps the table's lock once it has it. A
   * description would otherwise give the lock up after each index, and then wait for the next
   * holder. It stays in the queue for more than a second only while {@code mayWaitOn}.
   */
  private <T> T queueFor(int relation, BooleanSupplier mayWaitOn, Locked<T> work)
      throws SQLException {
    boolean isPatient = mayWaitOn.getAsBoolean();
    String lock =
        QUEUE_FOR_LOCK.formatted(
            Integer.toUnsignedString(relation), (isPatient ? LONG_WAIT : SHORT_WAIT).toMillis());
    try (Scope watching = new Scope()) {
      if (isPatient) {
        watching.spawn("watching a wait for a lock", () -> endWaitIfDue(watching, mayWaitOn));
      }
      return work.run(
          session.guardedBy(
              Stream.concat(Stream.of(lock), checked().guards().stream()).toArray(String[]::new)));
    } catch (SQLException e) {
      throw "57014".equals(e.getSQLState()) ? new SQLException(STILL_LOCKED, "55P03", e) : e;
    }
  }

  /** It also ends when a statement on the source waits for its snapshot, or that is not known. */
  private void endWaitIfDue(Scope scope, BooleanSupplier mayWaitOn) throws InterruptedException {
    Thread.sleep(SHORT_WAIT.toMillis());
    try {
      Session watcher =
          database.open(scope, "watchdog").withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
      int[] waiting = {session.backendPid()};
      while (mayWaitOn.getAsBoolean() && !watcher.queryBoolean(WAITERS, (Object) waiting)) {
        Thread.sleep(WATCH_MILLIS);
      }
    } catch (SQLException e) {
      // The source has no connection to spare, or the wait is over.
    }
    try {
      if (!scope.hasEnded()) {
        session.connection().unwrap(PGConnection.class).cancelQuery();
      }
    } catch (SQLException e) {
      // The lock timeout ends it.
    }
  }

  /**
   * Before a resync: lets the comparison detect any later change to a name that the table prints.
   */
  public void recordNames(Catalog known, int relation) throws SQLException {
    Optional<Table> table = known.table(relation);
    if (table.isPresent()) {
      SchemaChange.NamesCompared names = ObjectNames.missingFor(session, known, table.get());
      if (!names.present().isEmpty()) {
        announce(names);
      }
    }
  }

  /** Empty if the relation is gone. Fails rather than wait long for its lock. */
  public Optional<Storage> storageOf(int relation) throws SQLException {
    return storageOf(session, relation);
  }

  private Optional<Storage> storageOf(Session measuring, int relation) throws SQLException {
    String oid = Integer.toUnsignedString(relation);
    session.execute("SET lock_timeout = '50ms'");
    try {
      return stamped(relation, measuring.number("SELECT coalesce(pg_table_size(?::oid), 0)", oid));
    } finally {
      session.execute("SET lock_timeout = 0");
    }
  }

  /**
   * As {@link #storageOf(int)}, for a table that one transaction after another has locked. Only the
   * size takes the lock, so a size that is known is kept.
   */
  public Optional<Storage> storageOfContended(
      int relation, Optional<Storage> known, BooleanSupplier mayWaitOn) throws SQLException {
    return known.isPresent()
        ? stamped(relation, known.get().bytes())
        : queueFor(relation, mayWaitOn, locking -> storageOf(locking, relation));
  }

  private Optional<Storage> stamped(int relation, long bytes) throws SQLException {
    return session.first(
        PostgresSnapshot.STAMP,
        row -> new Storage(bytes, row.getString(1)),
        Integer.toUnsignedString(relation));
  }

  public Lsn flushed() throws SQLException {
    return session.lsn("SELECT pg_current_wal_flush_lsn()");
  }

  /** For each of these tables that has any, the transactions that hold a write lock on it. */
  public Map<Integer, Set<WriterWait.Writer>> writers(List<Integer> tables) throws SQLException {
    Map<Integer, Set<WriterWait.Writer>> writers = new HashMap<>();
    session.list(
        WRITERS,
        row ->
            writers
                .computeIfAbsent(row.getInt(1), table -> new HashSet<>())
                .add(new WriterWait.Writer(row.getString(2), row.getInt(3))),
        (Object) tables.stream().mapToInt(Integer::intValue).toArray());
    return writers;
  }

  public TableSnapshot snapshot(Scope scope, Duration lockTimeout) throws SQLException {
    return new TableSnapshot(scope, database, slot, lockTimeout);
  }

  public XidSnapshot transactions() throws SQLException {
    return XidSnapshot.parse(session.text("SELECT pg_current_snapshot()::text"));
  }

  /** It is above that of every transaction that has written so far. */
  public long takeTransactionId() throws SQLException {
    return session.number("SELECT pg_current_xact_id()");
  }

  public Lsn announce(SourceMessage message) throws SQLException {
    return SourceObjects.announce(checked(), objectsSchema, message);
  }

  public ResyncNotes notes() throws SQLException {
    return new ResyncNotes(checked(), objectsSchema);
  }

  /** The table of this name, and all below it. Empty if there is none. */
  public List<Integer> tablesUnder(String name) throws SQLException {
    return checked()
        .list(
            BELOW.formatted(
                    "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
                        + " WHERE ? IN (nspname || '.' || relname, c.oid::regclass::text, CASE nspname WHEN 'public' THEN relname END)")
                + " SELECT oid::int4 FROM below JOIN pg_class USING (oid) WHERE relkind = 'r' AND relpersistence = 'p' AND %s.is_selected(oid)"
                    .formatted(objectsSchema),
            row -> row.getInt(1),
            name);
  }

  /** The session, for a statement that calls the installation's functions. */
  private Session checked() throws SQLException {
    return SlotProblems.checkSchema(session, objectsSchema);
  }
}
