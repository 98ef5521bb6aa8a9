package tidemark.lab.driver;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The SQL of a workload's numbered transactions. One that has committed before must fail with a
 * unique violation. Called from many threads.
 */
public interface TellerScript {
  /** Sets up a teller's new session. */
  default void prepare(Connection connection) throws SQLException {}

  void commit(Connection connection, int number) throws SQLException;

  /** Each in a transaction of its own. The fsync of the last makes them all durable. */
  void commitEach(Connection connection, List<Integer> numbers) throws SQLException;

  /** All in one transaction. */
  void commitTogether(Connection connection, List<Integer> numbers) throws SQLException;

  /** The row changes of one. */
  int rows(int number);
}
