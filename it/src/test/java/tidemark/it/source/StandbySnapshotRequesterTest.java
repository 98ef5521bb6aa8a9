package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.OURS;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.createSource;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.TableSelection;
import tidemark.node.io.source.objects.DelegatedInstall;

/** What a new walsender has to read again is bounded by Tidemark, not by PostgreSQL's timer. */
class StandbySnapshotRequesterTest {

  /** The background writer, which would write such points every 15 s, is frozen. */
  @Test
  void theSlotsRestartLsnFollowsTheWalWithTheRightsThatGrantsGives()
      throws IOException, InterruptedException {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = createSource(server, TABLE + "; CREATE ROLE plain LOGIN");
      source.execute(DelegatedInstall.script("plain", new TableSelection(List.of(), List.of())));
      Database replica = Servers.newDatabase();
      String uri = source.uri().replace("//postgres@", "//plain@");
      LocalCluster cluster = Replication.usual(LocalCluster.between(uri, replica)).start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        cluster.awaitReadable(Replication.TIMEOUT);
        signalBackgroundWriter(source, "-STOP");
        try {
          Lsn frozenAt = replication.sourceLsn();
          eventually(
              () -> {
                if (restartLsn(source).compareTo(frozenAt) <= 0) {
                  source.execute("UPDATE t SET k = k + 1", "SELECT pg_switch_wal()");
                  replication.catchUp();
                  Thread.sleep(500); // Each round takes a WAL segment.
                }
                assertThat(restartLsn(source)).isGreaterThan(frozenAt);
              });
        } finally {
          signalBackgroundWriter(source, "-CONT");
        }
      }
    }
  }

  private static Lsn restartLsn(Database source) {
    return Lsn.parse(source.value("SELECT restart_lsn" + OURS));
  }

  private static void signalBackgroundWriter(Database source, String signal)
      throws IOException, InterruptedException {
    String pid =
        source.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'");
    assertThat(new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid).start().waitFor())
        .isZero();
  }
}
