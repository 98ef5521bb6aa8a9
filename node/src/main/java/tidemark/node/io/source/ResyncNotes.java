package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.versions.cutoff.OwedResyncs.LostRows;
import tidemark.node.base.postgres.Session;

/** The notes by which the source refuses a cut-off; see {@code owed-resyncs.sql}. */
public final class ResyncNotes {
  private final Session session;
  private final String objectsSchema;

  /** The session is for statements that call the installation's functions. */
  ResyncNotes(Session session, String objectsSchema) {
    this.session = session;
    this.objectsSchema = objectsSchema;
  }

  public Optional<LostRows> lostRows() throws SQLException {
    return session.first(
        "SELECT id::int4, filenode::int8, key_version FROM %s.table_with_lost_rows() WHERE id IS NOT NULL"
            .formatted(objectsSchema),
        row -> new LostRows(row.getInt(1), row.getLong(2), row.getLong(3)));
  }

  public void write(Optional<Integer> resyncing, boolean knowsLostRows) throws SQLException {
    session.call(
        "SELECT " + objectsSchema + ".note_resyncing(?::int4::oid, ?)",
        resyncing.orElse(0),
        knowsLostRows);
  }
}
