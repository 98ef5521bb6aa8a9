package tidemark.node.source;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.task.Scope;

/** The tables as an {@link Export} shows them. */
final class PostgresSnapshot implements Source.Snapshot {
  private static final long PAGES_PER_PIECE = 4096;

  private final Scope scope;
  private final Database database;
  private final Source.Slot slot;
  private final Export export;
  private final Catalog catalog;
  private final String definitions;
  private final Map<Integer, Long> pages = new HashMap<>();
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  PostgresSnapshot(
      Scope scope, Database database, SourceCatalog reader, Source.Slot slot, Export export)
      throws SQLException {
    this.scope = scope;
    this.database = database;
    this.slot = slot;
    this.export = export;
    Session session = begin();
    Catalog read = reader.read(session);
    catalog = new Catalog(read.tables(), read.parents(), read.types(), fingerprint(session));
    for (Table table : catalog.tables()) {
      pages.put(table.id(), publishedPages(session, table));
    }
    definitions = session.text(reader.query("definitions.sql", Map.of()));
    end(session);
  }

  private long publishedPages(Session session, Table table) throws SQLException {
    return session
        .first(
            "SELECT pg_relation_size(prrelid) / current_setting('block_size')::int"
                + " FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid"
                + " WHERE pubname = ? AND prrelid = ?::oid",
            row -> row.getLong(1),
            slot.name(),
            Integer.toUnsignedLong(table.id()))
        .orElseThrow(() -> changed("table " + table.qualifiedName() + " was created"));
  }

  @Override
  public Source.Slot slot() {
    return slot;
  }

  @Override
  public Lsn lsn() {
    return export.lsn();
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public Optional<String> definitions() {
    return Optional.of(definitions);
  }

  @Override
  public int pieces(Table table) {
    return (int) (pages.get(table.id()) / PAGES_PER_PIECE) + 1;
  }

  @Override
  public void copy(Table table, int piece, OutputStream out) throws IOException, SQLException {
    Session session = begin();
    session.execute("LOCK ONLY " + Sql.name(table) + " IN ACCESS SHARE MODE");
    // After a TRUNCATE or a rewrite, an older snapshot would see the table empty.
    if (!session.holds(
        "SELECT relfilenode = pg_relation_filenode(?::regclass) FROM pg_class WHERE oid = ?::oid",
        Sql.name(table),
        Integer.toUnsignedLong(table.id()))) {
      throw changed("table " + table.qualifiedName() + " was rewritten");
    }
    String query =
        "COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT"
            .formatted(
                Sql.columns(table),
                Sql.name(table),
                piece * PAGES_PER_PIECE,
                (piece + 1) * PAGES_PER_PIECE);
    session.copy().copyOut(query, out);
    end(session);
  }

  @Override
  public void verify() throws SQLException {
    if (!fingerprint(database.open(scope, "check")).equals(catalog.fingerprint())) {
      throw changed("its schema changed");
    }
  }

  private Session begin() throws SQLException {
    Session session = idle.poll();
    if (session == null) {
      session = database.open(scope, "copy");
    }
    session.execute(export.begin());
    return session;
  }

  /** Locks are held for one piece only, so that the source's own DDL never waits long for us. */
  private void end(Session session) throws SQLException {
    session.execute("COMMIT");
    idle.add(session);
  }

  private String fingerprint(Session session) throws SQLException {
    return session.text("SELECT " + slot.name() + ".fingerprint()");
  }

  private static SQLException changed(String what) {
    return new SQLException("while the source was being copied, " + what, "40001");
  }
}
