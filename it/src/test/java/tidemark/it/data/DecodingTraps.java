package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.postgresql.PGConnection;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * The ways in which clients of logical decoding are known to lose or repeat rows; {@code
 * journal/reading-the-walsender.md} lists them. Rows go to a keyless table, where a repeat shows as
 * one row too many. Version 18 spills every change to its disk at once, and 15 what {@link #bulk}
 * is in.
 */
final class DecodingTraps {
  private static final String SCHEMA =
      """
      CREATE TABLE tally (what text);
      CREATE TABLE bulk (k serial PRIMARY KEY, filler text DEFAULT repeat('x', 1000));
      CREATE TABLE left_out (n int)
      """;

  private final Pairing.Running running;
  private final Replication replication;
  private final Database source;

  /** A second session on the source, for a transaction that stays open. */
  private final Statement slow;

  private DecodingTraps(Pairing.Running running, Statement slow) {
    this.running = running;
    this.slow = slow;
    replication = running.replication();
    source = replication.source();
  }

  static void runAll(Pairing pairing) throws SQLException {
    Map<String, String> spilling =
        pairing.from.major() < 16
            ? Map.of("logical_decoding_work_mem", "4MB")
            : Map.of("debug_logical_replication_streaming", "immediate");
    try (Postgres server = Postgres.start(pairing.from, spilling)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA, "ALTER TABLE tally REPLICA IDENTITY FULL");
      try (Connection connection = source.connect();
          Statement slow = connection.createStatement()) {
        slow.execute("BEGIN; " + tally("before the slot"));
        try (Pairing.Running running =
            pairing.start(
                source,
                cluster ->
                    Replication.logical(cluster)
                        .set("exclude", "[\"*.left_out\"]")
                        .set("queue.cap", "8MB"))) {
          DecodingTraps traps = new DecodingTraps(running, slow);
          traps.aTransactionThatSpansTheSlotsCreationArrivesOnce();
          traps.rowsArriveInTheOrderOfCommitsWhateverTheirOwnLsns();
          traps.theLsnMovesWithoutRowsAndSkipsNoOpenTransaction();
          traps.aSavepointsRollbackUndoesOnlyItsOwnRows();
          traps.aStreamThatIsSentAgainArrivesOnce();
          traps.aFailedApplyMovesNoPosition();
          traps.aThrottledReaderOutlastsTheWalsendersTimeout();
          traps.theLastCommitIsNotRepeatedAfterARestart();
        }
      }
    }
  }

  private void aTransactionThatSpansTheSlotsCreationArrivesOnce() throws SQLException {
    eventually(() -> assertThat(source.rows("SELECT FROM pg_replication_slots")).isNotEmpty());
    source.execute(tally("beside the slot"));
    slow.execute(tally("after the slot") + "COMMIT");
    source.execute(tally("beside the copy"));
    assertSame();
  }

  private void rowsArriveInTheOrderOfCommitsWhateverTheirOwnLsns() throws SQLException {
    slow.execute("BEGIN; " + tally("begun first"));
    source.execute(tally("committed first"));
    slow.execute("DELETE FROM tally WHERE what = 'committed first'");
    try {
      // These rows share one record of the WAL.
      slow.getConnection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY tally FROM STDIN", new StringReader("copied\n".repeat(100)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    slow.execute("COMMIT");
    assertSame();
  }

  private void theLsnMovesWithoutRowsAndSkipsNoOpenTransaction() throws SQLException {
    slow.execute("BEGIN; " + tally("open while idle"));
    source.execute("INSERT INTO left_out VALUES (1)");
    Lsn flushed = Lsn.parse(source.value("SELECT pg_current_wal_flush_lsn()"));
    replication.cluster().awaitLsn(flushed, TIMEOUT);
    slow.execute("COMMIT");
    assertSame();
  }

  private void aSavepointsRollbackUndoesOnlyItsOwnRows() throws SQLException {
    spill("BEGIN; " + tally("kept") + "SAVEPOINT a; " + tally("undone") + "SAVEPOINT b; ");
    slow.execute("RELEASE b; ROLLBACK TO a; " + tally("kept"));
    slow.execute("SAVEPOINT c; DELETE FROM tally; ROLLBACK TO c; COMMIT");
    assertSame();
  }

  private void aStreamThatIsSentAgainArrivesOnce() throws SQLException {
    spill("BEGIN; " + tally("streamed"));
    source.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
    assertSame();
    slow.execute(tally("streamed"));
    replication.run().kill();
    slow.execute("COMMIT");
    replication.run().restart();
    assertSame();
  }

  private void spill(String beginning) throws SQLException {
    String spilled =
        "SELECT sum(spill_bytes) FROM pg_stat_replication_slots JOIN pg_replication_slots USING (slot_name) WHERE NOT temporary";
    long before = Long.parseLong(source.value(spilled));
    slow.execute(beginning + bulk());
    eventually(
        () -> assertThat(Long.parseLong(source.value(spilled))).isGreaterThan(before + 8_000_000));
  }

  /** A full disk is no table's fault, so no table is closed for it. */
  private void aFailedApplyMovesNoPosition() {
    onStorageOfTally(
        "CREATE FUNCTION public.fill_disk() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE disk_full USING MESSAGE = 'picky'; END $$;"
            + " ALTER TABLE %s ADD CONSTRAINT picky CHECK (what <> 'refused' OR public.fill_disk())");
    source.execute(tally("beside it") + tally("refused"));
    Lsn after = replication.sourceLsn();
    eventually(() -> assertThat(replication.run().log()).contains("picky"));
    assertThat(replication.cluster().consistentLsn().filter(lsn -> lsn.covers(after))).isEmpty();
    // The channel stays stuck for the next trap.
  }

  private void aThrottledReaderOutlastsTheWalsendersTimeout() {
    String walsender = source.value("SELECT pid FROM pg_stat_replication");
    source.execute("INSERT INTO tally SELECT repeat('x', 1000) FROM generate_series(1, 20000)");
    eventually(() -> assertThat(replication.run().log()).contains("reached their cap"));
    String since = source.value("SELECT now()");
    // The timeout is ten seconds.
    String answeredSince =
        "SELECT pid FROM pg_stat_replication WHERE reply_time > timestamptz '%s' + interval '11 s'";
    eventually(() -> assertThat(source.rows(answeredSince.formatted(since))).isNotEmpty());
    assertThat(source.value("SELECT pid FROM pg_stat_replication")).isEqualTo(walsender);
    // The queues have the first part of that transaction, which is then sent again.
    source.execute("SELECT pg_terminate_backend(%s)".formatted(walsender));
    onStorageOfTally("ALTER TABLE %s DROP CONSTRAINT picky; DROP FUNCTION public.fill_disk");
    assertSame();
  }

  private void theLastCommitIsNotRepeatedAfterARestart() {
    source.execute(tally("last"));
    eventually(
        () ->
            assertThat(replication.replica().rows("SELECT FROM tally WHERE what = 'last'"))
                .hasSize(1));
    replication.run().stop();
    replication.run().restart();
    assertSame();
  }

  private void onStorageOfTally(String statement) {
    for (Database copy : running.copies()) {
      copy.execute(statement.formatted(currentTable(copy, "tally")));
    }
  }

  private void assertSame() {
    replication.catchUp();
    String counts =
        "SELECT left(what, 20), count(*) FROM tally GROUP BY 1 UNION ALL SELECT 'bulk', count(*) FROM bulk";
    assertThat(replication.replica().rows(counts))
        .containsExactlyInAnyOrderElementsOf(source.rows(counts));
  }

  private static String tally(String what) {
    return "INSERT INTO tally VALUES ('" + what + "'); ";
  }

  /** More than the source decodes in memory, and more than capture holds. */
  private static String bulk() {
    return "INSERT INTO bulk SELECT FROM generate_series(1, 14000); ";
  }
}
