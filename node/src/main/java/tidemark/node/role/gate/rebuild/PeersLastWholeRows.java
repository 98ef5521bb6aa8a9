package tidemark.node.role.gate.rebuild;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.layout.PrivateObjects;

/**
 * The {@link LastWholeRows} of one table that is closed on a peer, for a copy that is built from
 * it. A column whose type is not built in is copied as text, since that type may be retired.
 *
 * @param schema the new copy's schema for them. Until they are recorded, any sweep drops it.
 */
record PeersLastWholeRows(Session holder, int table, LastWholeRows.Kept kept, String schema) {
  private static final String COLUMNS =
      "SELECT string_agg(%s, ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped";

  private static final String DEFINITION =
      "format('%I %s', attname, CASE WHEN atttypid < 16384 THEN format_type(atttypid, atttypmod) ELSE 'text' END)";

  /** Finds and locks them. The caller holds the peer's schema changes and sweeps off. */
  static List<PeersLastWholeRows> lockAll(Session holder, Lsn lsn) throws SQLException {
    List<PeersLastWholeRows> all = new ArrayList<>();
    for (Map.Entry<Integer, LastWholeRows.Kept> each :
        new LastWholeRows(holder).at(lsn).entrySet()) {
      String storage = holder.text("SELECT ?::oid::regclass", each.getValue().storage());
      holder.execute("LOCK " + storage + " IN ACCESS SHARE MODE");
      String schema =
          "tidemark_retired_0_%d_%s"
              .formatted(System.currentTimeMillis(), Integer.toUnsignedString(each.getKey()));
      all.add(new PeersLastWholeRows(holder, each.getKey(), each.getValue(), schema));
    }
    return all;
  }

  /** The script that creates their storage on the new copy. */
  String creation() throws SQLException {
    String columns = holder.text(COLUMNS.formatted(DEFINITION), kept.storage());
    return String.join(
        ";\n",
        PrivateObjects.createSchema(schema),
        "CREATE TABLE %s (%s)".formatted(name("versions"), columns),
        "CREATE TABLE %s () INHERITS (%s)".formatted(name("current"), name("versions")),
        "CREATE TABLE %s () INHERITS (%s)".formatted(name("undo"), name("versions")),
        PrivateObjects.relations(List.of(name("versions"), name("current"), name("undo"))));
  }

  List<PeerSnapshot.Piece> pieces() throws SQLException {
    String columns = holder.text(COLUMNS.formatted("quote_ident(attname)"), kept.storage());
    String whole = " AND _tm_from <= %1$d AND _tm_to > %1$d".formatted(kept.lsn().bits());
    List<PeerSnapshot.Piece> pieces = new ArrayList<>();
    for (String part :
        holder.texts(
            "SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = ?::oid",
            kept.storage())) {
      PageRanges pages = PageRanges.of(holder, part);
      for (int piece = 0; piece < pages.pieces(); piece++) {
        pieces.add(
            new PeerSnapshot.Piece(
                part,
                name("current"),
                columns,
                pages.range(piece).condition() + whole,
                pages.bytes(piece)));
      }
    }
    return pieces;
  }

  /** The statement to run once all pieces are copied. */
  String recording() {
    return LastWholeRows.recording(table, kept.lsn(), name("versions"));
  }

  private String name(String kind) {
    return "%s.%s_kept_%s".formatted(schema, kind, Integer.toUnsignedString(table));
  }
}
