package tidemark.node.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.revision.Notice;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.task.Scope;

/** What capture asks of a source whose schema can change. Each request is a commit in its log. */
public final class Recopying {
  private static final String WRITERS = Sql.load(Recopying.class, "writers.sql");

  /** A table's size, and its {@link Source.Snapshot#stamp}. */
  public record Storage(long bytes, String stamp) {}

  private final Database database;
  private final Source.Slot slot;
  private final Session session;
  private final String footprint;

  Recopying(Scope scope, Database database, Source.Slot slot) throws SQLException {
    session = database.open(scope, "resync").impatient(PostgresSource.SILENCE);
    this.database = database;
    this.slot = slot;
    SlotProblems.checkSystem(slot, PostgresSource.system(session));
    footprint = slot.name();
  }

  /** Has the closed relation described afresh, and its changes deferred under the token. */
  public Lsn begin(int relation, long token) throws SQLException {
    return ask("recopy(?::int4::oid, ?)", relation, token);
  }

  /** Empty if the relation is gone. Fails rather than wait long for its lock. */
  public Optional<Storage> storageOf(int relation) throws SQLException {
    String oid = Integer.toUnsignedString(relation);
    session.execute("SET lock_timeout = '50ms'");
    try {
      long bytes = session.number("SELECT coalesce(pg_table_size(?::oid), 0)", oid);
      return session.first(
          PostgresSnapshot.STAMP, row -> new Storage(bytes, row.getString(1)), oid);
    } finally {
      session.execute("SET lock_timeout = 0");
    }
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

  /** {@code stamp} is the one that the table had before {@link #begin} described it. */
  public TableSnapshot snapshot(Scope scope, Table table, String stamp, Duration lockTimeout)
      throws SQLException {
    return new TableSnapshot(scope, database, slot, table, stamp, lockTimeout);
  }

  public Lsn announce(Notice notice) throws SQLException {
    return ask("announce(?, ?::json)", notice.getClass().getSimpleName(), Json.write(notice));
  }

  /** The table of this name, and all below it. Empty if there is none. */
  public List<Integer> tablesUnder(String name) throws SQLException {
    return session.list(
        "WITH RECURSIVE below(oid) AS (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
            + " WHERE ? IN (nspname || '.' || relname, c.oid::regclass::text, CASE nspname WHEN 'public' THEN relname END)"
            + " UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = oid)"
            + " SELECT prrelid::int4 FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid"
            + " WHERE pubname = ? AND prrelid IN (TABLE below)",
        row -> row.getInt(1),
        name,
        footprint);
  }

  /** Returns an LSN that the request's commit lies at or below. */
  private Lsn ask(String call, Object... parameters) throws SQLException {
    session.call("SELECT " + footprint + "." + call, parameters);
    return session.lsn("SELECT pg_current_wal_flush_lsn()");
  }
}
