package tidemark.lab.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LagProbe;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.driver.Pace;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.workload.Batch;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.CoreTable;
import tidemark.lab.workload.ReadKind;
import tidemark.lab.workload.Workload;

/** With the load stopped, the source itself is a right replica, and can be damaged at will. */
class CoreLedgerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int TABLES = 14;
  private static final Pace PACE = new Pace(200, 4, 8, 1);

  /** A day has 300 transactions. */
  private static final CoreSchema SCHEMA =
      CoreSchema.of(TABLES, 0.0001, 200, 0.05, Optional.empty());

  private static Postgres server;

  private record Answered(Read read, List<String> answers) {
    Optional<String> verdictAt(Lsn lsn) {
      return read.verifier().verdict(lsn, answers).orTimeout(1, TimeUnit.MINUTES).join();
    }
  }

  @BeforeAll
  static void startServer() {
    server = Postgres.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void answersAreRightAtTheirOwnLsnThroughRollsAndMigrations() throws SQLException {
    Database source = server.createDatabase("history");
    try (CoreLedger ledger = CoreLedger.open(source, SCHEMA, 7, PACE)) {
      Lsn early = ledger.buildBacklog(400);
      List<Answered> earlyReads = everyKind(source, ledger.oracle(), early);
      Lsn late = ledger.buildBacklog(1200);

      assertThat(wrong(everyKind(source, ledger.oracle(), late), late)).isEmpty();
      assertThat(wrong(earlyReads, early)).isEmpty();
      assertThat(wrong(earlyReads, late)).isNotEmpty();
      assertThat(source.value("SELECT string_agg(statement, '; ') FROM operations"))
          .contains(
              "ADD COLUMN",
              "CREATE INDEX",
              "DROP COLUMN",
              "TYPE varchar",
              "ADD VALUE",
              "DROP TABLE postings_2026_01_04");
      assertThat(source.value("SELECT min(number) FROM journal")).isEqualTo("1200");
      assertThat(
              source.value(
                  "SELECT pg_relation_size(reltoastrelid) > 0 FROM pg_class WHERE relname = 'positions_5'"))
          .isEqualTo("t");
    }
  }

  @Test
  void oneWrongRowIsFoundInEveryTable() throws SQLException {
    Database source = server.createDatabase("damaged");
    try (CoreLedger ledger = CoreLedger.open(source, SCHEMA, 7, PACE);
        Connection connection = source.connect();
        Statement sql = connection.createStatement()) {
      Lsn end = ledger.buildBacklog(250);
      sql.execute("SET session_replication_role = replica");
      connection.setAutoCommit(false);
      for (CoreTable table : SCHEMA.tables()) {
        String newest = " WHERE id = (SELECT max(id) FROM " + table.name() + ")";
        for (String damage :
            List.of(
                "DELETE FROM %s",
                "UPDATE %s SET amount = amount + 0.01", "UPDATE %s SET changed_at = NULL")) {
          sql.execute(damage.formatted(table.name()) + newest);
          assertThat(wrong(ask(sql, reads(ledger.oracle(), ReadKind.RANGE, end, TABLES)), end))
              .as(damage, table.name())
              .anyMatch(why -> why.startsWith(table.name()));
          connection.rollback();
        }
      }
    }
  }

  @Test
  void aTransactionThatLacksAPartIsFoundWithOrWithoutAnLsn() throws SQLException {
    Database source = server.createDatabase("torn");
    try (CoreLedger ledger = CoreLedger.open(source, SCHEMA, 7, PACE)) {
      Lsn end = ledger.buildBacklog(100);
      assertThat(wrong(everyKind(source, ledger.truthWithoutLsn(), end), end)).isEmpty();

      source.execute("DELETE FROM journal");
      for (ReadOracle oracle : List.of(ledger.oracle(), ledger.truthWithoutLsn())) {
        assertThat(wrong(ask(source, reads(oracle, ReadKind.CROSS_TABLE, end, 50)), end))
            .isNotEmpty();
      }
    }
  }

  @Test
  void theLastComparisonSeesAColumnThatNoOtherReadDoes() throws SQLException {
    Database replica = server.createDatabase("copy");
    try (CoreLedger ledger = CoreLedger.open(server.createDatabase("original"), SCHEMA, 7, PACE)) {
      ledger.prepareSubscriber(replica);
      assertThat(wrong(ask(replica, ledger.oracle().everything()), Lsn.ZERO)).isEmpty();

      replica.execute("ALTER TABLE positions_13 ADD COLUMN priority int");
      assertThat(wrong(ask(replica, ledger.oracle().everything()), Lsn.ZERO))
          .singleElement()
          .asString()
          .contains("positions_13");
    }
  }

  @Test
  void theBatchIsWholeAndSharesAccountsWithTransfers() throws SQLException {
    Batch brief = Workload.load("batch").batches().get(0).resized(3000, 0.2, 0.5);
    CoreSchema schema = CoreSchema.of(TABLES, 0.0001, 200, 1, Optional.of(brief));
    Database source = server.createDatabase("nightly");
    try (CoreLedger ledger = CoreLedger.open(source, schema, 7, PACE)) {
      Lsn before = ledger.buildBacklog(100);
      List<Answered> earlyReads = everyKind(source, ledger.oracle(), before);
      ledger.startLoad();
      await().atMost(TIMEOUT).until(() -> ledger.batchEnd(0).isPresent());
      ledger.stopLoad();
      Lsn end = ledger.buildBacklog(20);

      assertThat(wrong(everyKind(source, ledger.oracle(), end), end)).isEmpty();
      assertThat(wrong(earlyReads, before)).isEmpty();
      assertThat(source.value("SELECT count(*) FROM statements")).isEqualTo("1450");
      assertThat(source.value("SELECT count(*) > 0 FROM accounts WHERE stamp = 1 AND amount <> 0"))
          .isEqualTo("t");
    }
  }

  @Test
  void whileAColdTableRefusesReadsNothingCountsAsSeen() {
    Database replica = server.createDatabase("refusing");
    try (CoreLedger ledger =
        CoreLedger.open(
            server.createDatabase("watched"),
            CoreSchema.of(TABLES, 0.0001, 200, 1, Optional.empty()),
            7,
            PACE)) {
      ledger.prepareSubscriber(replica);
      replica.execute(
          """
          CREATE SCHEMA tidemark;
          CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE sql RETURN pg_current_wal_insert_lsn();
          CREATE SEQUENCE refusals;
          CREATE FUNCTION refuse() RETURNS numeric LANGUAGE plpgsql AS $$
          BEGIN PERFORM nextval('refusals'); RAISE SQLSTATE '40001'; END $$;
          DROP TABLE positions_13;
          CREATE VIEW positions_13 AS SELECT 2 AS id, refuse() AS amount""");
      try (LagProbe probe = LagProbe.start(replica.uri(), ledger)) {
        await()
            .atMost(TIMEOUT)
            .until(() -> Long.parseLong(replica.value("SELECT last_value FROM refusals")) > 1);
        ledger.buildBacklog(10);
        await().atMost(TIMEOUT).until(() -> probe.currentMs() > 1500);

        replica.execute(
            "CREATE OR REPLACE FUNCTION refuse() RETURNS numeric LANGUAGE sql RETURN 0");
        assertThat(probe.finish(TIMEOUT))
            .matches(lag -> lag.neverSeen() == 0 && lag.p50Ms() > 1000);
      }
    }
  }

  private static List<String> wrong(List<Answered> reads, Lsn lsn) {
    return reads.stream().flatMap(each -> each.verdictAt(lsn).stream()).toList();
  }

  private static List<Answered> everyKind(Database source, ReadOracle oracle, Lsn near)
      throws SQLException {
    List<Read> reads = new ArrayList<>();
    for (ReadKind kind : ReadKind.values()) {
      reads.addAll(reads(oracle, kind, near, TABLES + 1));
    }
    return ask(source, reads);
  }

  private static List<Read> reads(ReadOracle oracle, ReadKind kind, Lsn near, int count) {
    Random random = new Random(1);
    return IntStream.range(0, count).mapToObj(i -> oracle.choose(kind, near, random)).toList();
  }

  private static List<Answered> ask(Database database, List<Read> reads) throws SQLException {
    try (Connection connection = database.connect();
        Statement sql = connection.createStatement()) {
      sql.execute("SET TimeZone = 'UTC'");
      return ask(sql, reads);
    }
  }

  private static List<Answered> ask(Statement sql, List<Read> reads) throws SQLException {
    List<Answered> answered = new ArrayList<>();
    for (Read read : reads) {
      List<String> answers = new ArrayList<>();
      for (String query : read.queries()) {
        try (ResultSet row = sql.executeQuery(query)) {
          row.next();
          answers.add(row.getString(1));
        }
      }
      answered.add(new Answered(read, answers));
    }
    return answered;
  }
}
