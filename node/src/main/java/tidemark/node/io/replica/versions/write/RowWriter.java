package tidemark.node.io.replica.versions.write;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.apply.Batch;
import tidemark.core.apply.Revocation;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.ValueFragment;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.storage.FragmentTable;
import tidemark.node.io.replica.versions.write.WriteSql.Kind;

/**
 * Writes batches' rows on one session, and keeps the tables' statements prepared there. Its methods
 * queue statements in the pipeline, which the caller has to flush. A transaction must be open, or
 * its {@code BEGIN} queued.
 */
public final class RowWriter {
  /** The SQLSTATE for a row that should exist and does not (rule 5 in ARCHITECTURE.md). */
  public static final String MISSING_ROWS = "TM002";

  /** A type that a user's object needs is not dropped, but moved to another schema. */
  private static final String TYPES_IN_USE =
      "SELECT oid::int4 FROM pg_type WHERE oid = ANY (?::int4[]::oid[])"
          + " AND (typnamespace = 'tidemark_data'::regnamespace) IS TRUE";

  private static final int FIRST_VERSION_WITH_RETURNING_OLD = 18;
  private static final int KEPT_BUFFER_BYTES = 256 << 10;

  private final Session session;
  private final Kind update;
  private final Pipeline pipeline;
  private final Map<Integer, TableStatements> tables = new HashMap<>();

  /** Where one statement's rows are encoded. */
  private ByteWriter buffer = new ByteWriter(0);

  public RowWriter(Session session) throws SQLException {
    this.session = session;
    pipeline = new Pipeline(session);
    int version = session.connection().getMetaData().getDatabaseMajorVersion();
    update = version >= FIRST_VERSION_WITH_RETURNING_OLD ? Kind.UPDATE : Kind.UPDATE_BEFORE_18;
  }

  public Session session() {
    return session;
  }

  public Pipeline pipeline() {
    return pipeline;
  }

  /** After schema changes, closes the statements of the tables that they have changed. */
  public void catalogChanged(Map<Integer, Table> now) throws SQLException {
    int[] known = tables.values().stream().mapToInt(TableStatements::writeType).toArray();
    Set<Integer> inUse = Set.copyOf(session.list(TYPES_IN_USE, row -> row.getInt(1), known));
    for (TableStatements statements : List.copyOf(tables.values())) {
      Table before = statements.layout().table();
      Table after = now.get(before.id());
      if (!inUse.contains(statements.writeType()) || after == null || !after.hasShapeOf(before)) {
        tables.remove(before.id()).close();
      }
    }
  }

  /** Returns the batch's writes, which take some work to make. */
  public List<TableWrites> write(Batch batch) throws SQLException {
    for (Batch.EarlyFragment ahead : batch.fragments()) {
      ValueFragment fragment = ahead.fragment();
      pipeline.add(
          FragmentTable.INSERT,
          fragment.name(),
          fragment.offset(),
          fragment.bytes(),
          ahead.until().bits());
    }
    for (Revocation revocation : batch.revocations()) {
      statementsOf(revocation.table()).revoke(revocation);
    }
    List<TableWrites> all = batch.writes();
    List<BulkInsert> bulkInserts = new ArrayList<>();
    for (TableWrites writes : all) {
      TableStatements statements = statementsOf(writes.table());
      insert(statements, Kind.PASSING, writes.passing(), bulkInserts);
      statements.add(
          writes.table().isKeyless() ? Kind.DELETE_KEYLESS : Kind.DELETE, writes.deleted(), buffer);
      statements.add(update, writes.updated(), buffer);
      insert(statements, Kind.INSERT, writes.inserted(), bulkInserts);
    }
    for (BulkInsert insert : bulkInserts) {
      pipeline.flush();
      insert.run(session, buffer);
    }
    if (buffer.array().length > KEPT_BUFFER_BYTES) {
      buffer = new ByteWriter(0);
    }
    return all;
  }

  private void insert(
      TableStatements statements, Kind kind, List<TableWrites.Version> rows, List<BulkInsert> later)
      throws SQLException {
    BulkInsert bulk = new BulkInsert(statements.layout(), kind, rows);
    if (bulk.isWorthwhile()) {
      later.add(bulk);
    } else {
      statements.add(kind, rows, buffer);
    }
  }

  public void handOver(StagedChanges.HandOver step) throws SQLException {
    statementsOf(step.table()).handOver(step);
  }

  /** Frees the statements on a session that goes on without this writer. */
  public void close() {
    tables.values().forEach(TableStatements::close);
    tables.clear();
  }

  private TableStatements statementsOf(Table table) throws SQLException {
    TableStatements statements = tables.get(table.id());
    while (statements == null || hasLostColumns(statements)) {
      if (statements != null) {
        statements.close();
      }
      statements = new TableStatements(session, pipeline, table);
      tables.put(table.id(), statements);
    }
    return statements;
  }

  /** The collector may drop a parked column at any time, but not while we have this lock. */
  private boolean hasLostColumns(TableStatements statements) throws SQLException {
    if (statements.parked().isEmpty()) {
      return false;
    }
    pipeline.flush();
    session.execute("LOCK " + statements.layout().current() + " IN ROW EXCLUSIVE MODE");
    return !statements.layout().parkedColumns(session).equals(statements.parked());
  }
}
