package tidemark.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import tidemark.lab.rig.Database;

/** JDBC as the fuzzer uses it: the simple protocol, and every value as the server's own text. */
final class SimpleQueries {
  /** The start of the application name of all the fuzzer's connections. */
  static final String APPLICATION = "fuzz";

  private SimpleQueries() {}

  static Connection connect(Database database, String purpose) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("ApplicationName", APPLICATION + "-" + purpose);
    return database.connect(properties);
  }

  static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  static List<List<String>> rows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return rows(result);
    }
  }

  static List<List<String>> rows(ResultSet result) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    int width = result.getMetaData().getColumnCount();
    while (result.next()) {
      List<String> row = new ArrayList<>(width);
      for (int i = 1; i <= width; i++) {
        row.add(result.getString(i));
      }
      rows.add(row);
    }
    return rows;
  }

  static List<String> column(Connection connection, String sql) throws SQLException {
    return rows(connection, sql).stream().map(row -> row.get(0)).toList();
  }

  static String value(Connection connection, String sql) throws SQLException {
    return column(connection, sql).get(0);
  }

  /** Closes a connection whose server may be gone. */
  static void discard(Connection connection) {
    try {
      connection.close();
    } catch (SQLException alreadyGone) {
      // There is nothing left to release.
    }
  }

  static String resource(String name) {
    try (InputStream file = SimpleQueries.class.getResourceAsStream(name)) {
      return new String(file.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
