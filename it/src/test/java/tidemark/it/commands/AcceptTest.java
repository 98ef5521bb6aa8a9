package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;

/** What would differ from the source is refused, until the operator names it in {@code accept}. */
class AcceptTest {
  @SideBySide
  @Test
  void aReplicaThatWouldDifferIsRefusedWithTheLineThatAcceptsIt() throws IOException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (id int PRIMARY KEY)");
    try (Postgres server = Postgres.start(Map.of("fsync", "off", "shared_buffers", "32MB"));
        Scratch scratch = Scratch.create("accept")) {
      server
          .database("postgres")
          .execute(
              "CREATE ROLE plain LOGIN",
              "CREATE DATABASE replica OWNER plain TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'sv'");
      Database replica = server.database("replica");
      String databases =
          "source = \"%s\"\nreplica = \"%s\"\n"
              .formatted(source.uri(), replica.uri().replace("postgres@", "plain@"));
      Path file = Files.writeString(scratch.folder().resolve("tidemark.toml"), databases);
      String line = "accept = [\"fsync-off\", \"locale\", \"plain-role\"]";

      for (String command : List.of("check", "run")) {
        assertThat(finish(Commands.start(scratch, command, List.of(command, "-c" + file)), 2))
            .contains("fsync is off", "another locale", "is no superuser", line);
      }
      assertThat(replica.rows("SELECT FROM pg_namespace WHERE nspname ^@ 'tidemark'")).isEmpty();

      Files.writeString(file, line + "\n" + databases);
      finish(Commands.start(scratch, "again", List.of("check", "-c" + file)), 0);
    }
  }

  @SideBySide
  @Test
  void soIsASourceWhoseDdlFiresNoTriggerByDefault() throws IOException {
    Database source = Servers.newDatabase(Postgres.Version.V18);
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER ROLE postgres IN DATABASE %s SET event_triggers = off".formatted(source.name()));
    try (Scratch scratch = Scratch.create("accept")) {
      String databases =
          "source = \"%s\"\nreplica = \"%s\"\n"
              .formatted(source.uri(), Servers.newDatabase().uri());
      Path file = Files.writeString(scratch.folder().resolve("tidemark.toml"), databases);
      String line = "accept = [\"event-triggers-off\"]";

      assertThat(finish(Commands.start(scratch, "check", List.of("check", "-c" + file)), 2))
          .contains("event_triggers is off on the source for role postgres", line);

      Files.writeString(file, line + "\n" + databases);
      finish(Commands.start(scratch, "again", List.of("check", "-c" + file)), 0);
    }
  }

  @SideBySide
  @Test
  void nothingIsPublishedOnAReplicaWhileItsFsyncIsOff() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (id int PRIMARY KEY)");
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      replication.catchUp();
      Database replica = replication.replica();

      replica.execute("ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()");
      eventually(() -> assertThat(replication.run().log()).contains("fsync is off"));
      source.execute("INSERT INTO t VALUES (1)");
      replication.assertStoppedBecause("fsync is off");
      assertThat(replica.rows("TABLE t")).isEmpty();

      replica.execute("ALTER SYSTEM RESET fsync", "SELECT pg_reload_conf()");
      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("internal error");
    }
  }

  @SideBySide
  @Test
  void aTableWithAnInexactTypeRefusesReadersUntilThatTypeIsAccepted() {
    Map<String, String> types =
        Map.of(
            "docs",
            "xml[]",
            "pages",
            "page",
            "alerts",
            "alert",
            "named",
            "regclass",
            "spans",
            "seg",
            "shapes",
            "plain");
    try (Replication replication =
        Replication.of(
            """
            CREATE EXTENSION seg; CREATE EXTENSION citext; CREATE EXTENSION hstore;
            CREATE DOMAIN page AS xml; CREATE TYPE alert AS (terms tsquery[]);
            CREATE TABLE plain (id int PRIMARY KEY, name citext, tags hstore[]);
            CREATE TABLE first (id int PRIMARY KEY, doc xml); INSERT INTO first VALUES (1, '<a/>')
            """)) {
      replication.catchUp();
      Database replica = replication.replica();
      types.forEach(
          (table, type) ->
              replication
                  .source()
                  .execute(
                      "CREATE TABLE %1$s (id int PRIMARY KEY, v %2$s); INSERT INTO %1$s VALUES (1)"
                          .formatted(table, type)));
      replication.catchUp();

      assertThat(replica.rows("TABLE plain")).isEmpty();
      assertThat(refusal(replica, "TABLE first")).isEqualTo("40001");
      assertThat(types.keySet()).allMatch(it -> refusal(replica, "TABLE " + it).equals("40001"));
      eventually(
          () ->
              assertThat(replica.rows("SELECT reason FROM tidemark.closed_tables").toString())
                  .contains(
                      "type:xml",
                      "type:tsquery",
                      "type:regclass",
                      "type:public.seg",
                      "type:public.plain"));

      replication.cluster().set("accept", "[\"type:xml\"]");
      for (String table : List.of("first", "docs", "pages")) {
        replication.awaitRows(replica, "SELECT id FROM " + table, "1");
      }
      assertThat(refusal(replica, "TABLE alerts")).isEqualTo("40001");
    }
  }

  @SideBySide
  @Test
  void aNewPartitionedOneHoldsNoSiteWhateverIsDoneToIt() {
    try (Replication replication = Replication.of("CREATE TABLE t (id int PRIMARY KEY)")) {
      replication.catchUp();
      Database replica = replication.replica();

      replication
          .source()
          .execute(
              "CREATE TABLE docs (id int PRIMARY KEY, doc xml) PARTITION BY LIST (id)",
              "CREATE TABLE docs_1 PARTITION OF docs FOR VALUES IN (1)",
              "CREATE TABLE owners (id int, owner regrole) PARTITION BY LIST (id)",
              "CREATE TABLE owners_1 PARTITION OF owners DEFAULT",
              "ALTER TABLE docs ADD n int; CREATE INDEX ON docs (n)",
              "CREATE TABLE docs_2 PARTITION OF docs FOR VALUES IN (2)",
              "INSERT INTO docs VALUES (1, '<a/>'); INSERT INTO t VALUES (1)");
      replication.awaitRows(replica, "TABLE t", "1");
      assertThat(List.of("docs", "docs_1", "docs_2", "owners"))
          .allMatch(it -> refusal(replica, "TABLE " + it).equals("40001"));

      replication.cluster().set("accept", "[\"type:xml\"]");
      replication.awaitRows(replica, "SELECT doc FROM docs", "<a/>");
    }
  }
}
