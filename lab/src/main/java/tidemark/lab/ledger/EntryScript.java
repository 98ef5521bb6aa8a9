package tidemark.lab.ledger;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.postgresql.PGConnection;
import tidemark.lab.driver.TellerScript;

/** Commits entries by the procedure {@code book} of {@link CoreDatabase}. */
record EntryScript(Traffic traffic, Administrator administrator) implements TellerScript {
  /** A table that is small when its statement is planned may not stay so. */
  static void setUp(Connection connection) throws SQLException {
    try (Statement sql = connection.createStatement()) {
      sql.execute(
          "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off; SET TimeZone = 'UTC'");
    }
  }

  @Override
  public void prepare(Connection connection) throws SQLException {
    setUp(connection);
  }

  @Override
  public void commit(Connection connection, int number) throws SQLException {
    administrator.awaitPartitionsFor(number);
    book(traffic, connection, List.of(number));
  }

  /** The partitions that the last one needs may not be made until the first has committed. */
  @Override
  public void commitEach(Connection connection, List<Integer> numbers) throws SQLException {
    if (administrator.hasPartitionsFor(numbers.get(numbers.size() - 1))) {
      book(traffic, connection, numbers);
    } else {
      for (int number : numbers) {
        commit(connection, number);
      }
    }
  }

  @Override
  public void commitTogether(Connection connection, List<Integer> numbers) {
    throw new UnsupportedOperationException("entries that share a transaction would deadlock");
  }

  @Override
  public int rows(int number) {
    return traffic.rows(number);
  }

  static void book(Traffic traffic, Connection connection, List<Integer> numbers)
      throws SQLException {
    List<Entry> entries = numbers.stream().map(traffic::entry).toList();
    long[] all = new long[4 * entries.stream().mapToInt(Entry::size).sum()];
    int next = 0;
    for (Entry entry : entries) {
      for (int place = 0; place < entry.size(); place++) {
        all[next++] = entry.table(place);
        all[next++] = entry.key(place);
        all[next++] = entry.cents(place);
        all[next++] = entry.stamp(place);
      }
    }
    try (PreparedStatement call = connection.prepareStatement("CALL book(?)")) {
      call.setArray(1, connection.unwrap(PGConnection.class).createArrayOf("bigint", all));
      call.execute();
    }
  }
}
