package tidemark.lab.generator;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.lab.rig.Database;

/** Plain tables and a made-up consistent LSN, which a test can set to disagree in any way. */
record FakeReplica(Database database, String generator, List<Table> tables) {
  /** Empty, and refusing reads until {@link #claim}. */
  static FakeReplica create(Database database, String generator) throws IOException {
    List<Table> tables = Client.describe(generator).catalog().tables();
    database.execute(
        "CREATE SCHEMA tidemark",
        "CREATE TABLE tidemark.claim AS SELECT NULL::pg_lsn AS lsn",
        """
        CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn STABLE LANGUAGE plpgsql AS $$
        DECLARE claimed pg_lsn := (SELECT lsn FROM tidemark.claim);
        BEGIN
          IF claimed IS NULL THEN RAISE serialization_failure; END IF;
          RETURN claimed;
        END $$""");
    for (Table table : tables) {
      String columns =
          table.columns().stream()
              .map(each -> each.name() + " " + each.type())
              .collect(joining(","));
      database.execute(
          "CREATE TABLE %s (%s)".formatted(table.name(), columns),
          "CREATE INDEX ON %s (%s)".formatted(table.name(), table.columns().get(0).name()));
    }
    return new FakeReplica(database, generator, tables);
  }

  /** Moves rows and LSN together, as a correct replica does. */
  void show(Lsn lsn) throws IOException, SQLException {
    show(lsn, tables, lsn);
  }

  void show(Lsn rowsAt, List<Table> which, Lsn claimed) throws IOException, SQLException {
    try (Connection connection = database.connect()) {
      connection.setAutoCommit(false);
      for (Table table : which) {
        connection.createStatement().execute("DELETE FROM " + table.name());
        List<String> rows = Client.copy(generator, rowsAt.bits(), table.id());
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY " + table.name() + " FROM STDIN", new StringReader(String.join("\n", rows)));
      }
      connection.createStatement().execute("UPDATE tidemark.claim SET lsn = '" + claimed + "'");
      connection.commit();
    }
  }

  void claim(Lsn lsn) {
    database.execute("UPDATE tidemark.claim SET lsn = '" + lsn + "'");
  }

  void refuse() {
    database.execute("UPDATE tidemark.claim SET lsn = NULL");
  }
}
