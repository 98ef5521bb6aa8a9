package tidemark.it.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Exports;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;

/** The commands that leave a site a replica, on real tables that are being written. */
class CommandsOnRealTablesTest {
  private static final String SCHEMA =
      """
      CREATE ROLE banker;
      GRANT ALL ON SCHEMA public TO banker;
      SET ROLE banker;
      CREATE TABLE accounts (id int PRIMARY KEY, balance int8 NOT NULL, pad text);
      CREATE INDEX ON accounts (balance);
      CREATE STATISTICS "both of them" ON id, balance FROM accounts;
      INSERT INTO accounts SELECT id, 0, repeat('x', 200) FROM generate_series(1, 20000) id;
      CREATE TABLE entries (number serial, amount int NOT NULL, PRIMARY KEY (number)) PARTITION BY HASH (number);
      CREATE TABLE entries_0 PARTITION OF entries FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE entries_1 PARTITION OF entries FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE TABLE notes (note text);
      CREATE TABLE old_notes (year int) INHERITS (notes);
      INSERT INTO notes VALUES ('a'), ('a');
      INSERT INTO old_notes VALUES ('b', 1);
      CREATE VIEW books AS SELECT (SELECT sum(balance) FROM accounts) = (SELECT sum(amount) FROM entries) AS balance;
      RESET ROLE
      """;

  private static final String TRANSFER =
      "UPDATE accounts SET balance = balance + 7 WHERE id = %d; INSERT INTO entries (amount) VALUES (7)";

  private static RealTables site;
  private static Replication replication;
  private static SteadyWriter writer;

  @BeforeAll
  static void start() {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    site = RealTables.of(source);
    replication = site.replication();
    writer =
        new SteadyWriter(
            source, Duration.ofMillis(2), random -> TRANSFER.formatted(1 + random.nextInt(100)));
    writer.awaitWrites(20);
  }

  @AfterAll
  static void stop() {
    if (site == null) {
      return; // The class was skipped, or has failed to start.
    }
    try {
      writer.close();
      replication.assertSame();
    } finally {
      site.close();
    }
  }

  private static String run(int exitCode, String... arguments) {
    return finish(replication.cluster().command(arguments), exitCode);
  }

  private static void tamper(String statement) {
    replication
        .replica()
        .execute("SET default_transaction_read_only = off", "SET tidemark.writer = on", statement);
  }

  @Test
  void verifyFindsWhatDiffersAndTheSiteGoesOnWhileItWaitsForTheSource() throws SQLException {
    ChildProcess verify;
    try (OpenTransaction open =
        OpenTransaction.on(replication.source(), "BEGIN; INSERT INTO notes VALUES ('c')")) {
      verify = replication.cluster().command("verify", "--json");
      replication.awaitRows(
          replication.source(),
          "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted",
          "1");
      writer.awaitWrites(20);
      replication.catchUp();
      open.execute("COMMIT");
    }
    assertThat(json(finish(verify, 0)).path("tables")).hasSize(6);

    tamper("UPDATE accounts SET pad = 'y' WHERE id = 5000; ALTER TABLE old_notes NO INHERIT notes");
    JsonNode report = json(run(1, "verify", "--json"));
    tamper(
        "UPDATE accounts SET pad = repeat('x', 200) WHERE id = 5000; ALTER TABLE old_notes INHERIT notes");
    assertThat(report.path("tables"))
        .filteredOn(table -> table.path("verdict").asText().equals("different"))
        .map(table -> table.path("table").asText() + table.findValues("key"))
        .containsExactly("public.accounts[{\"id\":\"5000\"}]", "public.notes[]");
  }

  @Test
  void anExportHasOneState() {
    replication.catchUp();
    try (Scratch scratch = Scratch.create("export")) {
      Path file = scratch.folder().resolve("books.sql");
      run(0, "export", "--privileges", "--file=" + file);
      Database restored = Exports.restore(scratch, file, Servers.newDatabase());
      assertThat(restored.value("SELECT stxowner::regrole FROM pg_statistic_ext"))
          .isEqualTo("banker");
      assertThat(restored.value("TABLE books")).isEqualTo("t");
      assertThat(restored.rows("TABLE notes"))
          .containsExactlyInAnyOrderElementsOf(replication.source().rows("TABLE notes"));
      restored.execute(TRANSFER.formatted(1));
    }
  }

  @Test
  void aReplanKeepsTheRowsAndAnOpenTransaction() throws SQLException {
    String file = "SELECT pg_relation_filenode('accounts')";
    String before = replication.replica().value(file);
    try (OpenTransaction open =
        OpenTransaction.on(
            replication.source(),
            "BEGIN; UPDATE accounts SET pad = repeat('x', 200) WHERE id > 100")) {
      assertThat(run(0, "replan", "--yes", "--max-pause=10min", "--channels=5"))
          .contains("follows 5 channels");
      writer.awaitWrites(20);
      open.execute("COMMIT");
    }
    replication.catchUp();
    assertThat(replication.replica().value("SELECT count(*) FROM tidemark_data.channel"))
        .isEqualTo("5");
    assertThat(replication.replica().value(file)).isEqualTo(before);
    run(0, "verify", "--rows");
  }

  @Test
  void aPauseHoldsOneLsnAndAResyncEnds() {
    String lsn = json(run(0, "pause", "--json")).path("lsn").asText();
    writer.awaitWrites(20);
    assertThat(replication.replica().value("SELECT tidemark.consistent_lsn()")).isEqualTo(lsn);
    run(0, "resume");
    run(0, "resync", "public.accounts");
    run(0, "wait", "--whole", "--timeout=" + TIMEOUT.toSeconds() + "s");
    assertThat(replication.replica().value("TABLE books")).isEqualTo("t");
    eventually(
        () ->
            assertThat(replication.cluster().status().path("state").asText())
                .isEqualTo("following"));
  }
}
