package tidemark.lab.ledger;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.lab.rig.Database;
import tidemark.lab.workload.CoreSchema;

/**
 * The tables and transactions of the workload {@code core} alone, for a load that goes from one
 * database to another. It stays within one day, and has no migration or batch.
 */
public final class CoreEntries {
  /** The factor on the length of a day. */
  private static final double LONG_DAY = 1000;

  private final Traffic traffic;

  /** Creates the tables in an empty database. */
  public CoreEntries(Database source, int tables, double size, double rate, long seed) {
    traffic = new Traffic(CoreSchema.of(tables, size, rate, LONG_DAY, Optional.empty()), seed);
    CoreDatabase.createSource(source, CoreLedger.tables(traffic));
  }

  /** Sets up a new session. */
  public void prepare(Connection connection) throws SQLException {
    EntryScript.setUp(connection);
  }

  /** Commits each. Its number is then in the column {@code journal.number}. */
  public void book(Connection connection, List<Integer> numbers) throws SQLException {
    EntryScript.book(traffic, connection, numbers);
  }
}
