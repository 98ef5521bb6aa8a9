package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** {@code verify} takes an SQL error for a change of the table, and any other for its own fault. */
class DroppedWhileMeasuredTest {
  private static final String WAITING =
      "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'";

  @Test
  void aTableThatIsDroppedWhileItsPagesAreCountedGivesAnSqlError() throws Exception {
    Database database = Servers.newDatabase();
    database.execute("CREATE TABLE old_day (k int)");
    try (Scope scope = new Scope();
        OpenTransaction dropping = OpenTransaction.on(database, "BEGIN; DROP TABLE old_day")) {
      Session session =
          tidemark.node.base.postgres.Database.replica(DatabaseUri.parse(database.uri()))
              .open(scope, "verify");
      FutureTask<Long> pages =
          new FutureTask<>(() -> PageRanges.countOf(session, "public.old_day"));
      scope.spawn("counting", pages::run);
      eventually(() -> assertThat(database.rows(WAITING)).isNotEmpty());
      dropping.execute("COMMIT");

      assertThatThrownBy(pages::get)
          .cause()
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("has been dropped");
    }
  }
}
