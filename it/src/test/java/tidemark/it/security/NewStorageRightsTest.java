package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;

/** On row versions, a new table's rows are stored before its transaction's later DDL is made. */
class NewStorageRightsTest {
  private static final String STORAGE =
      "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relname ~ '^(current|versions)_%s_'";

  @Test
  void noneIsReadPastRowSecurityThatIsYetToCome() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE busy (id int PRIMARY KEY)");
    Database replica = Servers.newDatabase();
    replica.execute("CREATE ROLE backup LOGIN IN ROLE pg_read_all_data");
    try (Replication replication =
        Replication.between(
            source, replica, it -> it.set("layout", "versions").set("apply.evict-after", "1h"))) {
      replication.catchUp();
      OpenTransaction report = OpenTransaction.on(replica, "BEGIN; TABLE busy");
      try (report) {
        source.execute(
            """
            CREATE TABLE secret (id int PRIMARY KEY); CREATE TABLE plain (id int PRIMARY KEY);
            INSERT INTO secret VALUES (1); INSERT INTO plain VALUES (1);
            ALTER TABLE busy ADD note text; ALTER TABLE secret ENABLE ROW LEVEL SECURITY""");
        eventually(() -> assertThat(counts("postgres", replica, "secret")).isEqualTo("1 1"));
        assertThat(counts("backup", replica, "secret")).isEqualTo("0 0");
      }
      replication.assertSame();
      assertThat(counts("backup", replica, "secret")).isEqualTo("42501 42501");
      assertThat(counts("backup", replica, "plain")).isEqualTo("1 1");
    }
  }

  private static String counts(String role, Database replica, String table) {
    return String.join(
        " ",
        replica.rows(STORAGE.formatted(table)).stream()
            .map(storage -> Logins.as(role, replica, "SELECT count(*) FROM " + storage))
            .toList());
  }
}
