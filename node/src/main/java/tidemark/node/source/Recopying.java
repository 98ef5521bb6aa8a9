package tidemark.node.source;

import java.sql.SQLException;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.revision.Notice;
import tidemark.node.Json;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/** What capture asks of a source whose schema can change. Each request is a commit in its log. */
public final class Recopying {
  private final Session session;
  private final String footprint;

  Recopying(Scope scope, Database database, Source.Slot slot) throws SQLException {
    session = database.open(scope, "resync").impatient(PostgresSource.SILENCE);
    SlotProblems.checkSystem(slot, PostgresSource.system(session));
    footprint = slot.name();
  }

  /** Has the closed relation described afresh, and its changes deferred under the token. */
  public Lsn begin(int relation, long token) throws SQLException {
    return ask("recopy(?::int4::oid, ?)", relation, token);
  }

  public Lsn announce(Notice notice) throws SQLException {
    return ask("announce(?, ?::json)", notice.getClass().getSimpleName(), Json.write(notice));
  }

  /** Has the definitions that a promotion needs written into the log. */
  public Lsn define() throws SQLException {
    return ask("report('definitions', '{}', '{}', '', '{}')");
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
