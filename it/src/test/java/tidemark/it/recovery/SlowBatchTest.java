package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** A batch takes as long as it takes, but its connection may be lost, or it may be too large. */
class SlowBatchTest {
  @SideBySide
  @Test
  void aBatchMayTakeLongerThanAConnectionMayBeSilent() {
    try (Replication replication = start(Servers.newDatabase())) {
      afterEachWrite(replication, "PERFORM pg_sleep(7)");

      // So many rows go by COPY, and the server cannot commit them without hearing from us again.
      replication.assertSameAfter("INSERT INTO docs SELECT generate_series(1, 2000)");
    }
  }

  @SideBySide
  @Test
  void aWideRowMayWaitForItsTurnLongerThanAConnectionMayBeSilent() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (v text, id serial PRIMARY KEY); CREATE TABLE scans (LIKE docs INCLUDING ALL)");
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                cluster
                    .channels(2)
                    .plan(Map.of("public.docs", "0", "public.scans", "1"))
                    .jvmOption("-Dtidemark.replicaTimeoutSeconds=10"))) {
      replication.catchUp();
      // One batch is slow, when the other channel too is amid its staged rows.
      replication.replica().execute("CREATE SEQUENCE public.batches");
      afterEachWrite(replication, "PERFORM pg_sleep(13) WHERE nextval(''public.batches'') = 5");
      String rows = " (v) SELECT repeat('x', 1500000) FROM generate_series(1, 12);";

      source.execute("INSERT INTO scans" + rows + "INSERT INTO docs" + rows);

      replication.catchUp();
      assertThat(replication.replica().value("SELECT count(*) FROM docs, scans")).isEqualTo("144");
      assertThat(replication.run().log()).doesNotContain("neither works on a batch");
    }
  }

  @SideBySide
  @Test
  void aBatchThatTheServerHasNoRoomForIsSplit() {
    try (Replication replication = start(Servers.newDatabase())) {
      afterEachWrite(
          replication, "IF (SELECT count(*) FROM written) > 9 THEN RAISE out_of_memory; END IF");

      replication.assertSameAfter("INSERT INTO docs SELECT generate_series(1, 40)");
    }
  }

  @SideBySide
  @Test
  void aConnectionOnWhichNothingArrivesIsReplaced() throws IOException, InterruptedException {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Replication replication = start(server.createDatabase("replica"))) {
      replication.assertSameAfter("INSERT INTO docs VALUES (1)");
      String pid = freezeIdleApplyBackend(replication.replica());
      try {
        replication.assertSameAfter("INSERT INTO docs VALUES (2)");
      } finally {
        signal("CONT", pid);
      }
    }
  }

  private static Replication start(Database replica) {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE docs (id int PRIMARY KEY)");
    Replication replication =
        Replication.between(
            source,
            replica,
            cluster ->
                cluster
                    .channels(1)
                    .set("apply.connections", "1")
                    .jvmOption("-Dtidemark.replicaTimeoutSeconds=5"));
    replication.catchUp();
    return replication;
  }

  private static void afterEachWrite(Replication replication, String statement) {
    Database replica = replication.replica();
    String current =
        replica.value("SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_docs_\\d+$'");
    replica.execute(
        """
        CREATE FUNCTION public.hinder() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END';
        CREATE TRIGGER hinder AFTER INSERT ON %s REFERENCING NEW TABLE written EXECUTE FUNCTION public.hinder()
        """
            .formatted(statement, current));
  }

  /** The kernel still acknowledges what is sent to it, as a broken proxy would. */
  private static String freezeIdleApplyBackend(Database replica)
      throws IOException, InterruptedException {
    String idle =
        "SELECT pid FROM pg_stat_activity WHERE application_name ~ '^tidemark apply' AND state = 'idle'"
            + " AND wait_event = 'ClientRead'";
    while (true) {
      for (String pid : replica.rows(idle)) {
        signal("STOP", pid);
        if (replica.rows(idle).contains(pid)) {
          return pid;
        }
        signal("CONT", pid);
      }
    }
  }

  private static void signal(String name, String pid) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }
}
