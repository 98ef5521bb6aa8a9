package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.role.gate.rebuild.RebuildRunner;

/** No session of a replica's user is taken for one of Tidemark's by its name. */
class ReplicaUsersSessionsTest {
  @SideBySide
  @Test
  void soItNeitherFeedsNorLoadsTheReplica() throws SQLException {
    Database replica = Servers.newDatabase();
    replica.execute("CREATE SCHEMA tidemark");
    try (Connection watching = replica.connect();
        Connection tidemarks = replica.connect();
        Connection users = asNewRole(replica, "user")) {
      Session session = new Session(watching);
      for (Connection named : new Connection[] {users, tidemarks}) {
        boolean counts = named.equals(tidemarks);
        new Session(named).execute("SET application_name = 'tidemark publish'");
        assertThat(new Installation(session).isBeingFed()).isEqualTo(counts);
        new Session(named).execute("SET application_name = 'tidemark load'");
        String activity = Sql.load(RebuildRunner.class, "load-activity.sql");
        assertThat(session.first(activity, row -> !row.getString(4).isEmpty())).contains(counts);
      }
    }
  }

  /**
   * Tidemark's session waits second, so the user's has waited long enough when that gets its way.
   */
  @SideBySide
  @Test
  void norHasItsBlockersEnded() throws SQLException {
    Database replica = Servers.newDatabase();
    try (Connection bystander = asNewRole(replica, "bystander");
        Connection reader = asNewRole(replica, "reader");
        Connection tidemarks = replica.connect();
        Connection users = asNewRole(replica, "user");
        Scope scope = new Scope()) {
      String waits = "SET application_name = 'tidemark load'; SELECT pg_advisory_lock(%d)";
      new Session(bystander).execute("SELECT pg_advisory_lock(1)");
      new Session(reader).execute("SELECT pg_advisory_lock(2)");
      scope.ownConnection(users);
      scope.spawn("user", () -> new Session(users).execute(waits.formatted(1)));
      String waiting =
          "SELECT pid FROM pg_stat_activity JOIN pg_locks USING (pid)"
              + " WHERE datname = current_database() AND waitstart IS NOT NULL";
      eventually(() -> assertThat(replica.rows(waiting)).hasSize(1));

      scope.own(
          ReaderEviction.clearClosedServer(
              tidemark.node.base.postgres.Database.replica(DatabaseUri.parse(replica.uri())),
              "load"));
      new Session(tidemarks).execute(waits.formatted(2));
      assertThat(bystander.isValid(0)).isTrue();
    }
  }

  static Connection asNewRole(Database replica, String prefix) throws SQLException {
    String role = prefix + "_of_" + replica.name();
    replica.execute("CREATE ROLE %s LOGIN".formatted(role));
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s?options=-cdefault_transaction_read_only=off"
            .formatted(replica.host(), replica.port(), replica.name()),
        role,
        "");
  }
}
