package tidemark.it.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Wait;
import tidemark.node.base.config.Layout;

/** Copy it beside {@code KeeperTest}. Each trial fails if a promotion claims a commit that it lacks. */
class KeeperTrialsTest {
  private static final String[] SCHEMA = {
    "CREATE TABLE postings (id int PRIMARY KEY)", "CREATE ROLE batch LOGIN", "GRANT ALL ON postings TO batch"
  };
  private static final String LOCAL = "SET synchronous_commit = local; ";
  private static final String OFF = "ALTER ROLE batch SET synchronous_commit = off";
  private static final String RESET = "ALTER ROLE batch RESET ALL";

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void oneFaultAfterAnother(long seed) throws Exception {
    Random random = new Random(seed);
    try (Kept kept = Kept.start(Layout.TABLES, it -> it.shape(Kept.THREE_KEEPERS), RecordedLoad.SCHEMA)) {
      kept.protect();
      Database other = kept.sourceServer().database("postgres");
      List<ChildProcess> nodes = kept.cluster().nodesWith("queue");
      try (RecordedLoad load = new RecordedLoad(kept.source(), seed)) {
        for (int i = 0; i < 24; i++) {
          ChildProcess node = nodes.get(random.nextInt(3));
          switch (i % 8) {
            case 0, 4 -> other.execute(
                "SELECT pg_logical_emit_message(false, 'x', repeat('x', 20000000))",
                "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE sync_state = 'quorum' AND random() < 0.7");
            case 1, 5 -> {
              node.pause();
              other.execute("SELECT pg_logical_emit_message(true, 'x', repeat('x', 30000000))");
              node.resume();
            }
            case 2, 6 -> other.execute("SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()");
            case 3 -> {
              node.restart();
              kept.awaitProtected();
            }
            default -> {
              node.kill();
              new Disk(kept.cluster().dataFolder(node.name()).resolve("kept-wal")).erase();
              node.restart();
              kept.awaitProtected();
            }
          }
          load.awaitTransfers(50 + random.nextInt(100));
        }
        kept.cluster().node("capture1").kill();
        nodes.get(random.nextInt(3)).kill();
        load.hurry();
        load.awaitTransfers(300);
        kept.sourceServer().kill();
        assertThat(Kept.claimsAll(kept.promote(0))).isTrue();
        System.out.println("TRIAL faults: " + load.transfers() + " transfers");
        assertThat(load.missingIn(kept.replica())).isEmpty();
      }
    }
  }

  @Test
  void aCrashLetsTheCountComeBackToWhatItWas() throws Exception {
    try (Kept kept = Kept.start(Layout.TABLES, it -> it.shape(Kept.ONE_KEEPER), SCHEMA)) {
      kept.source().execute(OFF, RESET);
      kept.protect();
      Wait.sleep(Duration.ofSeconds(2));
      kept.cluster().node("queue1").kill();
      kept.sourceServer().restart();
      kept.source().execute(LOCAL + OFF);
      try (Connection pooled = asBatch(kept.source())) {
        kept.source().execute(LOCAL + RESET);
        kept.cluster().node("queue1").restart();
        loseACommit("crash", kept, kept.sourceServer(), pooled);
      }
    }
  }

  @Test
  void theSessionThatChangedTheSettingStaysInATransaction() throws Exception {
    try (Kept kept = Kept.start(Layout.TABLES, it -> it.shape(Kept.ONE_KEEPER), SCHEMA)) {
      kept.protect();
      kept.cluster().node("queue1").kill();
      try (Connection script = kept.source().connect()) {
        script.createStatement().execute(LOCAL + OFF);
        try (Connection pooled = asBatch(kept.source())) {
          script.createStatement().execute(RESET);
          script.createStatement().execute("BEGIN; SELECT 1");
          kept.cluster().node("queue1").restart();
          loseACommit("transaction", kept, kept.sourceServer(), pooled);
        }
      }
    }
  }

  @Test
  void aStandbysSessionOutlivesItsPromotion() throws Exception {
    Postgres primary = Kept.startSource();
    Database first = primary.createDatabase("ledger");
    first.execute(SCHEMA);
    first.execute(OFF, "SELECT pg_create_physical_replication_slot('standby', true)");
    primary.stop();
    try (Postgres standby =
        primary.startStandby(
            Map.of(
                "primary_conninfo", first.uri(),
                "primary_slot_name", "standby",
                "hot_standby_feedback", "on",
                "sync_replication_slots", "on",
                "max_prepared_transactions", "10"))) {
      primary.configure(Map.of("synchronized_standby_slots", "standby"));
      primary.restart();
      standby.restart(); // Like one from a base backup, it then has no statistics.
      Database second = standby.database("ledger");
      String both = "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/ledger".formatted(primary.port(), standby.port());
      try (Connection pooled = asBatch(second);
          Kept kept = Kept.start(primary, Layout.TABLES, it -> it.shape(Kept.ONE_KEEPER).set("source", both))) {
        kept.readable();
        first.execute(RESET);
        Kept.setStandbyNames(primary, kept.protection().synchronousStandbyNames());
        eventually(
            () -> {
              // The standby's session that copies the slot is among the doubted ones.
              first.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ~ 'slotsync'");
              assertThat(kept.protection().unprotected()).isEmpty();
            });
        Kept.setStandbyNames(standby, kept.protection().synchronousStandbyNames());
        eventually(
            () -> {
              first.execute("SELECT pg_log_standby_snapshot()");
              second.execute("SELECT pg_reload_conf()");
              assertThat(second.value("SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary")).isEqualTo("1");
            });
        kept.replication().catchUp();
        primary.kill();
        second.execute("SELECT pg_promote()", "INSERT INTO postings VALUES (2)");
        kept.replication().awaitRows(kept.replica(), "TABLE postings", "2");
        loseACommit("standby", kept, standby, pooled);
      }
    }
  }

  private static Connection asBatch(Database source) throws SQLException {
    return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/ledger?user=batch".formatted(source.port()));
  }

  private static void loseACommit(String trial, Kept kept, Postgres source, Connection pooled) throws Exception {
    eventually(() -> assertThat(kept.protection().isProtected() || kept.protection().toString().contains("session ")).isTrue());
    Wait.sleep(Duration.ofSeconds(5));
    boolean isProtected = kept.protection().isProtected();
    System.out.println("TRIAL " + trial + ": " + kept.protection());
    if (isProtected) {
      kept.cluster().node("capture1").kill();
      kept.cluster().node("queue1").pause();
      source.database("postgres").execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication");
      pooled.createStatement().execute("INSERT INTO postings VALUES (7)");
      source.kill();
      kept.cluster().node("queue1").resume();
      boolean claims = Kept.claimsAll(kept.promote(0));
      String rows = kept.replica().value("SELECT count(*) FROM postings WHERE id = 7");
      System.out.println("TRIAL " + trial + ": claims all " + claims + ", has the row " + rows);
      assertThat(claims && rows.equals("0")).as("it claims a commit that it lacks").isFalse();
    }
  }
}
