package tidemark.node.role.gate.rebuild;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.storage.PrivateObjects;

/**
 * The {@link LastWholeRows} of one table that is closed on a peer, for a copy that is built from
 * it. A column whose type is not built in is copied as text, since that type may be retired.
 *
 * @param above the row versions that had ended by this LSN are left out
 * @param schema the new copy's schema for them. Until they are recorded, any sweep drops it.
 */
record PeersLastWholeRows(Session holder, int table, long storage, Lsn above, String schema) {
  private static final String COLUMNS =
      "SELECT string_agg(%s, ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped";

  private static final String DEFINITION =
      "format('%I %s', attname, CASE WHEN atttypid < 16384 THEN format_type(atttypid, atttypmod) ELSE 'text' END)";

  /** Finds and locks them. The caller holds the peer's schema changes and sweeps off. */
  static List<PeersLastWholeRows> lockAll(Session holder, Lsn lsn) throws SQLException {
    List<PeersLastWholeRows> all = new ArrayList<>();
    LastWholeRows rows = new LastWholeRows(holder);
    for (Map.Entry<Integer, LastWholeRows.Kept> each : rows.at(lsn).entrySet()) {
      int table = each.getKey();
      all.add(lock(holder, table, each.getValue().storage(), each.getValue().lsn()));
    }
    return all;
  }

  private static PeersLastWholeRows lock(Session holder, int table, long storage, Lsn above)
      throws SQLException {
    String name = holder.text("SELECT ?::oid::regclass", storage);
    holder.execute("LOCK " + name + " IN ACCESS SHARE MODE");
    String schema = "tidemark_retired_0_%d_%d".formatted(System.currentTimeMillis(), storage);
    return new PeersLastWholeRows(holder, table, storage, above, schema);
  }

  /** The script that creates their storage on the new copy. */
  String creation() throws SQLException {
    String columns = holder.text(COLUMNS.formatted(DEFINITION), storage);
    return String.join(
        ";\n",
        PrivateObjects.createSchema(schema),
        "CREATE TABLE %s (%s)".formatted(name("versions"), columns),
        "CREATE TABLE %s () INHERITS (%s)".formatted(name("current"), name("versions")),
        "CREATE TABLE %s () INHERITS (%s)".formatted(name("undo"), name("versions")),
        PrivateObjects.relations(List.of(name("versions"), name("current"), name("undo"))));
  }

  List<PeerSnapshot.Piece> pieces() throws SQLException {
    String columns = holder.text(COLUMNS.formatted("quote_ident(attname)"), storage);
    List<PeerSnapshot.Piece> pieces = new ArrayList<>();
    for (String part :
        holder.texts(
            "SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = ?::oid", storage)) {
      String kind =
          holder.text(
              "SELECT split_part(relname, '_', 1) FROM pg_class WHERE oid = ?::regclass", part);
      PageRanges pages = PageRanges.of(holder, part);
      for (int piece = 0; piece < pages.pieces(); piece++) {
        pieces.add(
            new PeerSnapshot.Piece(
                part,
                name(kind),
                columns,
                pages.range(piece).condition() + " AND _tm_to > " + above.bits(),
                pages.bytes(piece)));
      }
    }
    return pieces;
  }

  /** The statement to run once all pieces are copied. */
  String recording() throws SQLException {
    return LastWholeRows.recording(table, above, name("versions"));
  }

  private String name(String kind) {
    return "%s.%s_kept_%s".formatted(schema, kind, Integer.toUnsignedString(table));
  }
}
