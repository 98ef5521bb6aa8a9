package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.security.ReplicaUsersSessionsTest.asNewRole;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.ReplicaAdvisoryLock;
import tidemark.node.io.replica.PastSnapshot;
import tidemark.node.io.replica.versions.VersionsLayout;

/** An advisory lock needs no privilege, so a reader's holds nothing up. */
class ReadersAdvisoryLocksTest {
  /** The keys that {@link PastSnapshot} has, and those that it once had. */
  private static final String OF_SNAPSHOTS =
      """
      SELECT pg_advisory_lock(x'746d7061'::int4 + n, 1), pg_advisory_lock(x'746d2070617374'::int8 + n)
      FROM generate_series(0, 2) n
      """;

  @SideBySide
  @Test
  void notVerifyNorCompaction() throws SQLException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)");
        Connection reader = asNewRole(replication.replica(), "reader");
        Connection collector = replication.replica().connect()) {
      replication.catchUp();
      new Session(reader).execute(OF_SNAPSHOTS);

      finish(replication.cluster().command("verify"), 0);
      eventually(
          () -> assertThat(PastSnapshot.tryExcludeSnapshots(new Session(collector))).isTrue());
    }
  }

  @SideBySide
  @Test
  void whichStillExcludeEachOther() throws SQLException {
    Database replica = Servers.newDatabase();
    replica.execute("CREATE SCHEMA tidemark_data");
    try (Connection collector = replica.connect()) {
      Session compacting = new Session(collector);
      try (Connection first = replica.connect();
          Connection second = replica.connect()) {
        PastSnapshot unused = new PastSnapshot(new Session(first), new VersionsLayout(false));
        assertThat(PastSnapshot.tryExcludeSnapshots(compacting)).isFalse();
        unused =
            new PastSnapshot(
                new Session(second).withNetworkTimeout(Duration.ofMinutes(1)),
                new VersionsLayout(false));
      }
      eventually(() -> assertThat(PastSnapshot.tryExcludeSnapshots(compacting)).isTrue());
      try (Connection late = replica.connect()) {
        Session waiting = new Session(late);
        waiting.execute("SET statement_timeout = '1s'");
        assertThatThrownBy(() -> new PastSnapshot(waiting, new VersionsLayout(false)))
            .hasMessageContaining("statement timeout");
      }
    }
  }

  @SideBySide
  @Test
  void norAFirstRun() throws SQLException {
    Database replica = Servers.newDatabase();
    DatabaseUri uri = DatabaseUri.parse(replica.uri());
    try (Connection reader = asNewRole(replica, "reader");
        Scope scope = new Scope()) {
      new Session(reader).execute("SELECT pg_advisory_lock(x'746964656d61726b'::int8)");
      ReplicaAdvisoryLock.take(scope, uri, false);

      new Session(reader).execute("SELECT pg_advisory_unlock_all()");
      ReplicaAdvisoryLock.take(scope, uri, false);
      assertThatThrownBy(() -> ReplicaAdvisoryLock.take(scope, uri, false))
          .hasMessageContaining("another Tidemark");
    }
  }

  @SideBySide
  @Test
  void norTheInstallationOfAHead() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY)");
    try (Site site =
            Site.start(
                new Site.Layout(2, 1, 1, false), () -> Servers.small(Postgres.Version.NEWEST));
        Connection reader = asNewRole(site.heads().get(0).database(), "reader")) {
      new Session(reader).execute("SELECT pg_advisory_lock(hashtext('tidemark head'))");
      try (Replication replication = Replication.between(source, site, UnaryOperator.identity())) {
        replication.assertSameAfter("INSERT INTO t VALUES (1)");
      }
    }
  }
}
