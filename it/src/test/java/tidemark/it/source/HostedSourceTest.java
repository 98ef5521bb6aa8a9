package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OldSources;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.config.TableSelection;
import tidemark.node.io.source.objects.DelegatedInstall;

/** A source on which nobody is a superuser; see {@link HostedService}. */
class HostedSourceTest {
  private static final String TABLES =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 10);
      CREATE TABLE keyless (v int); INSERT INTO keyless VALUES (1)
      """;

  private static final String MIGRATION =
      """
      ALTER TABLE accounts ADD note text DEFAULT 'new'; UPDATE keyless SET v = 2;
      ALTER TABLE accounts ALTER balance TYPE int8 USING balance * 100;
      CREATE TABLE later (v int); INSERT INTO later VALUES (1); UPDATE later SET v = 2
      """;

  private static final String LEFT_BEHIND =
      """
      SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark'
      UNION ALL SELECT pubname FROM pg_publication UNION ALL SELECT evtname FROM pg_event_trigger
      UNION ALL SELECT slot_name FROM pg_replication_slots UNION ALL SELECT relname FROM pg_class WHERE relreplident = 'f'
      """;

  /** The source has the default {@code wal_level}, which is enough from 19 on. */
  @SideBySide
  @Test
  void theAdministratorCanCheckReplicatePromoteAndDestroy() throws IOException {
    try (Postgres server = Postgres.start(Postgres.Version.V19, Map.of("wal_level", "replica"));
        HostedService service = new HostedService(server);
        Scratch scratch = Scratch.create("hosted")) {
      createApplication(service);
      assertThat(refusal(service.database(), "SET ROLE admin; SELECT pg_read_file('PG_VERSION')"))
          .isEqualTo("42501");
      Database replica = Servers.newDatabase();
      List<String> check =
          List.of("check", "--source", service.uri("admin"), "--replica", replica.uri());
      assertThat(finish(Commands.start(scratch, "check", check), 2)).contains("GRANT app TO admin");
      service.execute("admin", "GRANT app TO admin");

      try (Replication replication = replicate(service, "admin", replica)) {
        assertVerifies(replication);
        finish(replication.cluster().command("promote", "--yes"), 0);
        assertThat(OldSources.isClosed(service.database())).isTrue();
        OldSources.reopen(service.database());
        assertDestroyLeavesNothing(replication);
      }
    }
  }

  @SideBySide
  @Test
  void theAdministratorCanPrepareAPlainRole() throws IOException {
    try (Postgres server = Servers.small(Postgres.Version.V16);
        HostedService service = new HostedService(server)) {
      createApplication(service);
      service.execute("admin", "GRANT app TO admin; CREATE ROLE plain LOGIN");
      String grants = DelegatedInstall.script("plain", new TableSelection(List.of(), List.of()));
      service.execute("admin", grants);
      service.execute("app", "CREATE TABLE newer_than_the_grants AS SELECT 1 AS id");
      service.execute("admin", "CREATE SCHEMA late AUTHORIZATION app");
      service.execute("app", "CREATE TABLE late.first AS SELECT 1 AS id");
      try (Replication replication = replicate(service, "plain", Servers.newDatabase())) {
        service.execute("admin", grants); // For SELECT on the table that the migration made.
        assertVerifies(replication);
        assertDestroyLeavesNothing(replication);
      }
    }
  }

  @SideBySide
  @Test
  void destroyRemovesAllBesideTheGrantsOfAnOlderRelease() throws IOException {
    try (Postgres server = Servers.small(Postgres.Version.V16);
        HostedService service = new HostedService(server)) {
      createApplication(service);
      service.execute("admin", "GRANT app TO admin; CREATE ROLE plain LOGIN");
      String grants = DelegatedInstall.script("plain", new TableSelection(List.of(), List.of()));
      String older =
          grants
              .replaceAll("tidemark_grants_[0-9a-f]{12}", "tidemark_grants_0")
              .replace("objects_schema || '_notes'", "objects_schema");
      service.execute("admin", older);
      service.execute("admin", grants);
      try (Replication replication = replicate(service, "plain", Servers.newDatabase())) {
        assertDestroyLeavesNothing(replication);
      }
    }
  }

  private static void createApplication(HostedService service) {
    service.execute("admin", "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app");
    service.execute("app", TABLES);
  }

  /** Follows a migration, of which one step makes Tidemark resync a table. */
  private static Replication replicate(HostedService service, String role, Database replica) {
    LocalCluster cluster =
        Replication.usual(LocalCluster.between(service.uri(role), replica)).start();
    Replication replication = new Replication(service.database(), replica, cluster);
    cluster.awaitReadable(Replication.TIMEOUT);
    service.execute("app", MIGRATION);
    replication.awaitOpen();
    replication.assertSame();
    return replication;
  }

  private static void assertVerifies(Replication replication) {
    assertThat(finish(replication.cluster().command("verify"), 0)).contains("No difference");
  }

  private static void assertDestroyLeavesNothing(Replication replication) {
    replication.run().stop();
    finish(replication.cluster().command("destroy", "--yes"), 0);
    assertThat(replication.source().rows(LEFT_BEHIND)).isEmpty();
  }
}
