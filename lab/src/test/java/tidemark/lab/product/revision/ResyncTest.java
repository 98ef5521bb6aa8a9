package tidemark.lab.product.revision;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.fixture.Commands.finish;
import static tidemark.lab.product.fixture.Copies.currentTable;
import static tidemark.lab.product.fixture.Replication.eventually;
import static tidemark.lab.product.fixture.Replication.refusal;
import static tidemark.lab.product.revision.Books.AUDITS;
import static tidemark.lab.product.revision.Books.SCHEMA;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.lab.product.fixture.Pairing;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A table is copied again on request, and neither the other tables nor the source wait for it. */
class ResyncTest {

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void resyncMendsATableWhileTheOthersGoOn(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source);
          Connection open = source.connect()) {
        Replication replication = running.replication();
        replication.catchUp();
        Database copy = running.copies().get(0);
        copy.execute(
            "UPDATE %s SET paper = paper || 'damaged'".formatted(currentTable(copy, "accounts")));
        finish(replication.cluster().command("resync", "nothing"), 2);

        try (Books books = new Books(replication);
            Statement statement = open.createStatement()) {
          // An open transaction keeps the snapshot from being taken, and so the table closed.
          statement.execute("BEGIN; SELECT pg_current_xact_id()");
          Child resync = replication.cluster().command("resync", "public.accounts");
          eventually(
              () ->
                  assertThat(refusal(replication.replica(), "SELECT FROM accounts WHERE id = 0"))
                      .isEqualTo("40001"));
          books.awaitProgress(AUDITS.get(1));
          eventually(
              () ->
                  assertThat(replication.cluster().status().path("warnings").toString())
                      .contains("open transactions"));
          assertThat(resync.isAlive()).isTrue();
          statement.execute("COMMIT");
          finish(resync, 0);
          AUDITS.forEach(books::awaitProgress);
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aResyncThatIsHeldUpDoesNotHoldUpTheSource() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t AS SELECT k, repeat('x', 500) AS v FROM generate_series(1, 50000) k");
      try (Replication replication =
              Replication.between(
                  source, Servers.newDatabase(), cluster -> cluster.set("queue.cap", "\"1MB\""));
          Connection open = source.connect();
          Statement snapshotWaits = open.createStatement();
          Connection locking = replication.replica().connect();
          Statement replicaWaits = locking.createStatement()) {
        replication.catchUp();
        snapshotWaits.execute("BEGIN; SELECT pg_current_xact_id()");
        finish(replication.cluster().command("resync", "t", "--no-wait"), 0);
        eventually(
            () ->
                assertThat(replication.cluster().status().path("warnings").toString())
                    .contains("open transactions"));
        replication.catchUp();
        replicaWaits.execute(
            "BEGIN; LOCK %s IN SHARE MODE".formatted(currentTable(replication.replica(), "t")));
        snapshotWaits.execute("COMMIT");
        eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
        assertThat(source.rows("SELECT mode FROM pg_locks WHERE relation = 't'::regclass"))
            .contains("AccessShareLock");

        source.execute("SET lock_timeout = '25s'; ALTER TABLE t ADD c int DEFAULT 1");

        replicaWaits.execute("COMMIT");
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }
}
