package tidemark.it.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.monitoring.StatusPage.STATE;
import static tidemark.it.monitoring.StatusPage.TABLE;
import static tidemark.it.monitoring.StatusPage.awaitAllWell;
import static tidemark.it.monitoring.StatusPage.awaitWait;
import static tidemark.it.monitoring.StatusPage.get;
import static tidemark.it.monitoring.StatusPage.send;
import static tidemark.it.monitoring.StatusPage.serve;
import static tidemark.it.monitoring.StatusPage.signal;
import static tidemark.it.monitoring.StatusPage.status;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;
import tidemark.node.status.Status;

/** What an operator is told, by every way of asking, when all is well and when it is not. */
class MonitoringTest {

  @SideBySide
  @Test
  void aLockAndASchemaChangeAreNamedEverywhere() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Postgres server =
            Postgres.start(
                Map.of(
                    "log_lock_waits",
                    "on",
                    "log_line_prefix",
                    "%a:",
                    "deadlock_timeout",
                    "100ms"));
        Replication replication =
            Replication.between(
                source,
                server.createDatabase("replica"),
                it -> it.set("apply.evict-after", "1h"))) {
      Database replica = replication.replica();
      URI page = awaitAllWell(replication);
      assertThat(replication.run().log()).contains(page.toString()).doesNotContain("WARN", "ERROR");
      assertBadRequestsAreRefused(page);

      try (ReplicaLock lock = ReplicaLock.onRow(replica, "holds", 7)) {
        source.execute("UPDATE holds SET v = 1");
        eventually(() -> assertNamed(replication, "lock held by pid " + lock.pid()));
        eventually(() -> assertThat(get(page, "readyz?lag=1s").statusCode()).isEqualTo(503));
        assertReadyButForLag(page, server);
        assertThat(get(page, "healthz").statusCode()).isEqualTo(200);
      }
      awaitAllWell(replication);
      try (ReplicaLock reader = new ReplicaLock(replica, "SELECT count(*) FROM holds")) {
        source.execute("ALTER TABLE holds ADD note text");
        awaitWait(
            page,
            Status.Cause.APPLY,
            "a schema change (ALTER TABLE public.holds) is blocked by a lock held by pid "
                + reader.pid());
      }
      awaitAllWell(replication);
      assertThat(replication.run().log().lines().filter(line -> line.contains("WARN")))
          .as("the same problem is logged once a minute")
          .hasSizeBetween(2, 8);
    }
  }

  /**
   * The first answer must be 200, unless the gate's own query has gone unanswered for two seconds,
   * as it may on a slow machine. The server's log shows that no lock was the cause of that.
   */
  private static void assertReadyButForLag(URI page, Postgres server) {
    List<String> refusals = new ArrayList<>();
    eventually(
        () -> {
          HttpResponse<String> answer = get(page, "readyz?lag=1h");
          if (answer.statusCode() != 200) {
            refusals.add(answer.body());
          }
          assertThat(answer.statusCode()).isEqualTo(200);
        });
    assertThat(refusals)
        .allSatisfy(
            body ->
                assertThat(body)
                    .containsPattern("a reader's query (hangs|has yet to be answered)"));
    eventually(() -> assertThat(server.log()).containsPattern("tidemark apply.*still waiting for"));
    assertThat(server.log())
        .doesNotContainPattern("tidemark (health|admission).*still waiting for");
  }

  private static void assertBadRequestsAreRefused(URI page) throws Exception {
    assertThat(get(page, "readyz?lag=soon").statusCode()).isEqualTo(400);
    assertThat(send(HttpRequest.newBuilder(page).DELETE()).statusCode()).isEqualTo(405);
    try (Socket rebound = new Socket(page.getHost(), page.getPort())) {
      rebound
          .getOutputStream()
          .write("GET /status HTTP/1.0\r\nHost: example.org\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(rebound.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 403");
    }
  }

  private static void assertNamed(Replication replication, String reason) {
    List<String> text = finish(replication.cluster().command("status"), 0).lines().toList();
    JsonNode json = replication.cluster().status();
    int channel = json.at("/waiting_for/channel").asInt(-1);
    assertThat(json.at("/waiting_for/reason").asText()).contains(reason);
    assertThat(json.at("/waiting_for/tables").toString()).isEqualTo("[\"public.holds\"]");
    assertThat(json.get("lag_ms").asLong()).isPositive();
    assertThat(json.get("gate_lsn")).isNotEqualTo(json.get("consistent_lsn"));
    assertThat(text.get(0)).startsWith("Consistent at " + json.get("consistent_lsn").asText());
    assertThat(text.get(1)).startsWith("Waiting for channel " + channel + " (public.holds): ");
    assertThat(text.stream().dropWhile(line -> !line.startsWith("channel")).skip(1).findFirst())
        .hasValueSatisfying(
            worst -> assertThat(worst.strip()).startsWith(channel + " ").contains(reason));
    Database replica = replication.replica();
    assertThat(
            replica.value(
                "SELECT (state, wait_channel, wait_tables, wait_reason) FROM tidemark.status"))
        .startsWith("(waiting," + channel + ",{public.holds},")
        .contains(reason);
    assertThat(replica.rows("SELECT channel FROM tidemark.channels WHERE problem IS NOT NULL"))
        .containsExactly("" + channel);
  }

  @SideBySide
  @Test
  void silenceIsNeverAGreenLight() throws Exception {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      source.execute(TABLE);
      try (Replication replication =
          Replication.between(source, Servers.newDatabase(), Replication::logical)) {
        URI page = awaitAllWell(replication);
        String walsender =
            source.value("SELECT active_pid FROM pg_replication_slots WHERE NOT temporary");
        signal("-STOP", walsender);
        try {
          source.execute("UPDATE holds SET v = 1");
          assertThat(awaitWait(page, Status.Cause.SOURCE, "yet to be read").lagMs())
              .isGreaterThan(1000);
        } finally {
          signal("-CONT", walsender);
        }
        awaitAllWell(replication);
        server.pause();
        assertThat(awaitWait(page, Status.Cause.SOURCE, "has not answered").lagMs()).isPositive();
        eventually(() -> assertThat(get(page, "readyz?lag=1s").statusCode()).isEqualTo(503));
        server.resume();
        awaitAllWell(replication);

        replication.run().pause();
        assertDown(replication, "hangs");
        replication.run().kill();
        assertDown(replication, "Tidemark is not running");
      }
    }
  }

  /** The replica has no commit whose age would tell, and this gate never saw it have everything. */
  @SideBySide
  @Test
  void aNewGateThatCannotKnowTheLagIsNotReady() throws Exception {
    try (Replication replication = Replication.of(TABLE)) {
      replication.cluster().awaitReadable(TIMEOUT);
      finish(replication.cluster().command("pause"), 0);
      replication.source().execute("UPDATE holds SET v = 1");
      replication.run().kill();
      replication.run().restart();
      eventually(() -> assertThat(replication.run().log()).containsPattern("(?s)paused.*open for"));

      URI page = replication.cluster().page("run");
      eventually(() -> assertThat(status(page).sites()).anyMatch(Status.Site::readable));
      assertThat(get(page, "readyz").statusCode()).isEqualTo(503);
      assertThat(status(page).lagMs()).isNull();
      finish(replication.cluster().command("resume"), 0);
      awaitAllWell(replication);
    }
  }

  private static void assertDown(Replication replication, String reason) {
    Database replica = replication.replica();
    eventually(() -> assertThat(replica.value(STATE)).isEqualTo("down"));
    assertThat(replica.rows("TABLE tidemark.channels")).isEmpty();
    String lag = replica.value("SELECT lag FROM tidemark.status");
    eventually(
        () ->
            assertThat(replica.value("SELECT lag > '" + lag + "' FROM tidemark.status"))
                .isEqualTo("t"));
    String lsn = replica.value("SELECT tidemark.consistent_lsn()");
    eventually(
        () ->
            assertThat(finish(replication.cluster().command("status"), 1))
                .contains("Consistent at " + lsn + ", up to", reason, "of WAL for Tidemark"));
  }

  @SideBySide
  @Test
  void aClusterWithShardsAndASecondSiteIsWatchedThroughTls() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site main = Site.start("main", new Site.Layout(2, 1, 2, false), Site::smallServer);
        Site far = Site.start("remote", Site.Layout.ONE_SERVER, Site::smallServer);
        LocalCluster cluster =
            Replication.usual(LocalCluster.between(source.uri(), main).site(far))
                .shape(ClusterShape.parse("coordination+queue+capture+gate,2xapply"))
                .set("tls.dir", "certs")
                .start()) {
      Database firstHead = main.heads().get(0).database();
      Database remote = far.copies().get(0).database();
      URI page = serve(cluster);
      eventually(() -> assertThat(get(page, "readyz?site=remote").statusCode()).isEqualTo(200));
      eventually(() -> assertThat(get(page, "readyz").statusCode()).isEqualTo(200));
      eventually(
          () -> assertThat(firstHead.rows("SELECT name FROM tidemark.nodes WHERE up")).hasSize(3));

      cluster.node("apply2").kill();
      assertOnlyTheRemoteSiteWaits(source, cluster, page, main, remote);
      // It is the spare, or becomes it.
      main.heads().get(1).postgres().kill();
      eventually(
          () -> assertThat(status(page).warnings()).anyMatch(text -> text.contains("spare head")));
      ChildProcess watch = cluster.command("status", "--watch=0.1", "--json");
      eventually(() -> assertThat(watch.log()).contains("{\"state\":\"following\""));
      cluster.node("queue1").kill();
      eventually(() -> assertThat(watch.log()).contains("no gate is running"));
      assertThat(get(page, "readyz").statusCode()).isEqualTo(503);
      assertThat(firstHead.value(STATE)).isEqualTo("down");
    }
  }

  /** The gate leaves a head that is slow to answer, and a spare's state is always "waiting". */
  private static Database activeHead(Site site, LocalCluster cluster) {
    List<Database> readable =
        site.heads().stream()
            .map(Site.Server::database)
            .filter(head -> "t".equals(head.value("SELECT readable FROM tidemark.status")))
            .toList();
    assertThat(readable).as(cluster::logTails).hasSize(1);
    return readable.get(0);
  }

  private static void assertOnlyTheRemoteSiteWaits(
      Database source, LocalCluster cluster, URI page, Site main, Database remote) {
    try (ReplicaLock lock = ReplicaLock.onRow(remote, "holds", 7)) {
      source.execute("UPDATE holds SET v = 1");
      eventually(
          () -> {
            assertThat(remote.value("SELECT summary FROM tidemark.status"))
                .contains("pid " + lock.pid());
            Database head = activeHead(main, cluster);
            assertThat(head.value(STATE))
                .as(
                    () ->
                        head.value("SELECT summary FROM tidemark.status")
                            + "\n"
                            + cluster.logTails())
                .isEqualTo("following");
            assertThat(head.rows("SELECT state FROM tidemark.sites"))
                .containsExactly("following", "waiting");
            assertThat(head.rows("SELECT name FROM tidemark.nodes WHERE NOT up"))
                .containsExactly("apply2");
            assertThat(head.rows("SELECT name FROM tidemark.copies WHERE problem IS NOT NULL"))
                .containsExactly("remote");
            assertThat(get(page, "readyz?site=remote&lag=1s").statusCode()).isEqualTo(503);
          });
      assertThat(finish(cluster.command("status"), 0))
          .contains("Nodes that are down or have a problem: apply2.")
          .containsPattern("Site remote: .* pid " + lock.pid())
          .containsPattern("problem\napply2 .* DOWN|channels\napply2 .* DOWN");
    }
  }
}
