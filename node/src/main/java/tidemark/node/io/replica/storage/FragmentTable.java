package tidemark.node.io.replica.storage;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;

/** The table in which large values wait for their rows. */
public final class FragmentTable {
  public static final String INSERT = "INSERT INTO tidemark_data.fragment VALUES (?, ?, ?, ?)";

  public static final String DELETE = "DELETE FROM tidemark_data.fragment WHERE name = ?";

  /** For when no table is being resynced: the rows of an abandoned resync never arrive. */
  public static final String DELETE_UNSPENT =
      "DELETE FROM tidemark_data.fragment WHERE _tm_to = " + Lsn.MAX.bits();

  private record Stored(byte[] bytes, long until) {}

  private FragmentTable() {}

  public static boolean isWhole(LargeValue value, Session session) throws SQLException {
    return session.queryBoolean(
        "SELECT sum(length) = ? FROM (SELECT DISTINCT start, octet_length(bytes) AS length"
            + " FROM tidemark_data.fragment WHERE name = ?) each_once",
        value.length(),
        value.name());
  }

  /** Brings a value from another shard, a fragment at a time. */
  public static void copy(LargeValue value, Session from, Session to) throws SQLException {
    for (int offset = 0; offset < value.length(); ) {
      Optional<Stored> next =
          from.first(
              "SELECT bytes, _tm_to FROM tidemark_data.fragment WHERE name = ? AND start = ? LIMIT 1",
              row -> new Stored(row.getBytes(1), row.getLong(2)),
              value.name(),
              offset);
      Stored stored = next.orElseThrow(() -> new SQLException("a fragment is gone", "TM002"));
      to.call(INSERT, value.name(), offset, stored.bytes(), stored.until());
      offset += stored.bytes().length;
    }
  }
}
