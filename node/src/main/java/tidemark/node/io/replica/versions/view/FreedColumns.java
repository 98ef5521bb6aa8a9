package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;

/**
 * The names of columns that were dropped or renamed. A single server or a head may make the new
 * view before its LSN is published, and until then the old columns exist. So a <em>cover</em>, a
 * {@linkplain PlaceholderViews placeholder} with the old columns and the new, takes the view's name
 * and raises 40001. The transaction that publishes the LSN gives the name back.
 */
public record FreedColumns(Session session) {
  /** For some names, the columns that readers could use before a change, as JSON. */
  public record Earlier(String columns) {
    public static final Earlier NONE = new Earlier("{}");
  }

  /** Comes before the views of these names are changed. The names are quoted as in SQL. */
  Earlier uncover(Stream<String> names) throws SQLException {
    return new Earlier(
        session.text(
            "SELECT tidemark_data.uncover(?::text[])", (Object) names.toArray(String[]::new)));
  }

  /** Follows the change. It also keeps the names of tables that new types have taken. */
  public void cover(Earlier earlier, Lsn until) throws SQLException {
    if (!earlier.equals(Earlier.NONE)) {
      session.call(
          "SELECT tidemark_data.cover(columns, until), tidemark_data.cover_types(columns, until)"
              + " FROM (SELECT ?::jsonb, ?::int8) given(columns, until)",
          earlier.columns(),
          until.bits());
    }
  }

  /** Lifts those that a publishing transaction had to pass over. An idle source brings no other. */
  public void liftOverdue() throws SQLException {
    session.call(
        "SELECT tidemark_data.lift_covers(tidemark.lsn()) WHERE tidemark_data.holds_names()");
  }

  void uncoverAll() throws SQLException {
    session.call("SELECT tidemark_data.uncover(ARRAY(SELECT name FROM tidemark_data.covers))");
  }
}
