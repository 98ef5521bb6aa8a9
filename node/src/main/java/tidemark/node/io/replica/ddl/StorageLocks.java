package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** Who is in the way of DDL on the storage of some tables. */
public final class StorageLocks {
  private static final String READERS = Sql.load(StorageLocks.class, "storage-readers.sql");

  private StorageLocks() {}

  /**
   * Makes autovacuum and the {@code IndexBuilder} let go of these tables. Within a transaction it
   * changes {@code lock_timeout}.
   */
  public static void endUpkeep(Session session, Set<Integer> tables) throws SQLException {
    String ids =
        tables.stream().map(Integer::toUnsignedString).collect(Collectors.joining(",", "{", "}"));
    String dislodge =
        Sql.template(
            StorageLocks.class, "wait-for-autovacuum.sql", Map.of("ids", Sql.literal(ids)));
    session.execute("DO " + Sql.literal(dislodge));
  }

  /**
   * The virtual ids of the transactions that hold the table, and are neither upkeep nor workers.
   */
  public static Set<String> readers(Session session, int table) throws SQLException {
    return Set.copyOf(session.texts(READERS, Integer.toUnsignedString(table)));
  }
}
