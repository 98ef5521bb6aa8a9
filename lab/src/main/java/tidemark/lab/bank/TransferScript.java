package tidemark.lab.bank;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;
import tidemark.lab.driver.TellerScript;

/** Makes transfers by the functions of {@code schema.sql}. */
record TransferScript(BankLoad load) implements TellerScript {
  @Override
  public void commit(Connection connection, int number) throws SQLException {
    try (PreparedStatement call = connection.prepareStatement("SELECT transfer(?, ?, ?, ?, ?)")) {
      long[] arguments = arguments(number);
      for (int i = 0; i < arguments.length; i++) {
        call.setLong(i + 1, arguments[i]);
      }
      call.execute();
    }
  }

  @Override
  public void commitEach(Connection connection, List<Integer> numbers) throws SQLException {
    call(connection, "CALL transfers(?)", numbers);
  }

  @Override
  public void commitTogether(Connection connection, List<Integer> numbers) throws SQLException {
    call(connection, "SELECT transfer_together(?)", numbers);
  }

  @Override
  public int rows(int number) {
    return load.transfer(number).rows();
  }

  private void call(Connection connection, String sql, List<Integer> numbers) throws SQLException {
    try (PreparedStatement call = connection.prepareStatement(sql)) {
      long[] all = numbers.stream().map(this::arguments).flatMapToLong(LongStream::of).toArray();
      call.setArray(1, connection.unwrap(PGConnection.class).createArrayOf("bigint", all));
      call.execute();
    }
  }

  private long[] arguments(int number) {
    Transfer transfer = load.transfer(number);
    return new long[] {
      number, transfer.payer(), transfer.payee(), transfer.amount(), transfer.hold()
    };
  }
}
