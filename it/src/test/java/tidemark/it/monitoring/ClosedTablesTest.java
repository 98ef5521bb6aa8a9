package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.monitoring.StatusPage.STATE;
import static tidemark.it.monitoring.StatusPage.awaitAllWell;
import static tidemark.it.monitoring.StatusPage.get;
import static tidemark.it.monitoring.StatusPage.status;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.status.Status;

/**
 * A closed table is named by every monitoring interface, and a site that is set to wait for it
 * stays at the last LSN without a closed table. One replicator, in in-step mode and with small
 * queues, feeds a site that goes on and four that wait: three single servers, and shards behind a
 * head.
 */
@StartsEarly
class ClosedTablesTest {

  private static final String LSN = "SELECT tidemark.consistent_lsn()";

  /**
   * {@code holds} is larger than the queues, so a site that took none of its resync would block it.
   */
  private static final String[] SCHEMA = {
    "CREATE TABLE holds (id int PRIMARY KEY, paper text)",
    "INSERT INTO holds SELECT generate_series(1, 3000), repeat('x', 1000)",
    "CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates SELECT generate_series(1, 10)",
    "CREATE TABLE ticks (id serial PRIMARY KEY, label varchar(10)); CREATE TABLE closings (ticks int8 PRIMARY KEY)"
  };

  /** A waiting site must go on giving each name to the table that had it at the site's LSN. */
  private static final String SWAP_NAMES =
      "ALTER TABLE rates RENAME TO swapping; ALTER TABLE closings RENAME TO rates; ALTER TABLE swapping RENAME TO closings";

  /** What a site shows just before the commit that closed {@code holds}. */
  private record WholeState(String lsn, String ticks, String closings) {}

  private Replication replication;
  private LocalCluster cluster;
  private SteadyWriter writer;

  @Test
  void oneSiteGoesOnAndNamesTheTableWhileOthersWait() throws Exception {
    try (Postgres sourceServer = Site.smallServer();
        Site lone = Site.start("standby", Site.Layout.ONE_SERVER, Site::smallServer);
        Site shards = Site.start("shards", new Site.Layout(2, 1, 1, false), Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(SCHEMA);
      Database early = Servers.newDatabase();
      Database relenting = Servers.newDatabase();
      Database standby = lone.heads().get(0).database();
      Database head = shards.heads().get(0).database();
      try (Replication started = start(source, early, relenting, lone, shards)) {
        replication = started;
        cluster = started.cluster();
        awaitSame(early, relenting, standby, head);
        try (SteadyWriter ticking =
            new SteadyWriter(
                source, Duration.ofMillis(10), unused -> "INSERT INTO ticks DEFAULT VALUES")) {
          writer = ticking;
          WholeState first = closeHolds();
          assertNamedEverywhere(first);
          assertHeldAndReadable(first, early, standby, head);
          source.execute(SWAP_NAMES);
          restart(lone, shards);
          assertHeldAndReadable(first, early, standby, head);

          source.execute(
              SWAP_NAMES,
              "ALTER TABLE closings ADD note text DEFAULT 'later'",
              "ALTER TABLE holds DROP _tm_unfit");
          finish(cluster.command("wait", "--whole", "--site=shards"), 0);
          finish(cluster.command("wait", "--whole"), 0);
          for (Database site : List.of(early, standby, head)) {
            eventually(() -> assertThat(refusal(site, "SELECT note FROM closings")).isEmpty());
            assertThat(site.rows("SELECT DISTINCT note FROM closings")).containsExactly("later");
          }
          WholeState second = closeHolds();
          assertHeldAndReadable(second, early, standby, head);
          assertPromotedTo(second, early, "--site=early");

          // The sites now have to apply the closing, or this other table could not open.
          finish(cluster.command("resync", "rates"), 0);
          source.execute(
              "ALTER TABLE closings DROP note; ALTER TABLE closings RENAME TO closings_later",
              "ALTER TABLE ticks ALTER label TYPE varchar(20)",
              "TRUNCATE rates");
          assertHeldAndReadable(second, standby, head, relenting);
          cluster.set("sites.relenting.on-closed-table", "continue");
          restart(lone, shards);
          assertHeldAndReadable(second, standby, head);
          eventually(() -> assertThat(refusal(relenting, "TABLE closings_later")).isEmpty());
          assertThat(relenting.rows("TABLE rates")).isEmpty();
          assertThat(refusal(relenting, "TABLE holds")).isEqualTo("40001");
          assertPromotedTo(second, standby, "--site=standby");
          assertPromotedTo(second, shards.copies().get(0).database(), "--site=shards");
        }
        source.execute("ALTER TABLE holds DROP _tm_unfit");
        started.awaitOpen();
        started.assertSame();
        awaitAllWell(started);
      }
    }
  }

  private static Replication start(
      Database source, Database early, Database relenting, Site lone, Site shards) {
    return Replication.between(
        source,
        Servers.newDatabase(),
        it ->
            Replication.continuing(
                it.site(lone)
                    .site(shards)
                    .channels(4)
                    .set("sites.early.replica", early.uri())
                    .set("sites.early.on-closed-table", "wait")
                    .set("sites.relenting.replica", relenting.uri())
                    .set("sites.relenting.on-closed-table", "wait")
                    .set("sites.standby.on-closed-table", "wait")
                    .set("sites.shards.on-closed-table", "wait")
                    .set("queue.cap", "2MB")
                    .set("apply.skew", "256kB")));
  }

  private void awaitSame(Database... sites) {
    Database source = replication.source();
    for (Database site : sites) {
      eventually(() -> assertThat(refusal(site, LSN)).as(cluster::logTails).isEmpty());
      assertThat(contents(site, source)).isEqualTo(contents(source, source));
    }
  }

  /** The same transaction changes rows of two tables, none of which a waiting site may show. */
  private WholeState closeHolds() {
    writer.awaitWrites(10);
    Database source = replication.source();
    String closings = source.value("SELECT count(*) FROM closings");
    Lsn before = replication.sourceLsn();
    source.execute(
        "BEGIN; LOCK ticks; INSERT INTO closings SELECT count(*) FROM ticks; DELETE FROM holds WHERE id = 1;"
            + " ALTER TABLE holds ADD _tm_unfit int; INSERT INTO holds VALUES (1, 'x'), (-1 - %s, 'x'); COMMIT"
                .formatted(closings));
    writer.awaitWrites(10);
    replication.catchUp();
    JsonNode closed = json(finish(cluster.command("wait", "--json"), 0)).path("closed");
    assertThat(closed.at("/tables/0/name").asText()).isEqualTo("public.holds");
    Lsn whole = Lsn.parse(closed.path("whole_lsn").asText());
    assertThat(whole).isGreaterThanOrEqualTo(before);
    assertThat(Lsn.parse(closed.at("/tables/0/since_lsn").asText()).bits())
        .isEqualTo(whole.bits() + 1);
    return new WholeState(
        whole.toString(), source.value("SELECT max(ticks) FROM closings"), closings);
  }

  private void assertNamedEverywhere(WholeState whole) throws Exception {
    Database replica = replication.replica();
    URI page = cluster.page("run");
    assertThat(refusal(replica, "TABLE holds")).isEqualTo("40001");
    eventually(() -> assertThat(status(page).closed().tables().get(0).reason()).contains("_tm_"));
    // The first words of the reason, which no format has to escape.
    String fix = status(page).closed().tables().get(0).fix().replaceFirst("[^\\w ].*", "");
    assertThat(fix).contains(" ");
    assertThat(finish(cluster.command("wait", "--whole", "--timeout=1s"), 1))
        .contains("public.holds", "_tm_", fix);

    eventually(
        () -> {
          assertThat(status(page).state()).isEqualTo(Status.State.DEGRADED);
          assertThat(get(page, "status.txt").body())
              .contains(
                  "1 table is closed: public.holds",
                  "last LSN without a closed table is " + whole.lsn(),
                  "_tm_",
                  fix);
          assertThat(get(page, "readyz").statusCode()).isEqualTo(503);
          assertThat(get(page, "readyz").body()).contains("public.holds", "_tm_", fix);
          assertThat(get(page, "readyz?closed=allow").statusCode()).isEqualTo(200);
          assertThat(get(page, "metrics").body())
              .contains("tidemark_closed_tables{site=\"replica\"} 1")
              .containsPattern(
                  "tidemark_table_closed\\{.*"
                      + fix
                      + ".*site=\"replica\",table=\"public.holds\"} 1");
          assertThat(replica.value("SELECT state, closed_tables, whole_lsn FROM tidemark.status"))
              .isEqualTo("degraded|1|" + whole.lsn());
          assertThat(replica.value("SELECT name, fix FROM tidemark.closed_tables"))
              .startsWith("public.holds|" + fix);
        });
  }

  private void assertHeldAndReadable(WholeState whole, Database... sites) {
    assertHeld(whole, sites);
    for (Database site : sites) {
      assertShows(whole, site);
    }
  }

  private void assertHeld(WholeState whole, Database... sites) {
    writer.awaitWrites(10);
    replication.catchUp();
    for (Database site : sites) {
      eventually(
          () -> {
            assertThat(refusal(site, "TABLE ticks")).as(cluster::logTails).isEmpty();
            assertThat(site.value(STATE)).isEqualTo("waiting");
            assertThat(site.value("SELECT wait_cause, wait_tables, whole_lsn FROM tidemark.status"))
                .isEqualTo("closed_table|{public.holds}|" + whole.lsn());
          });
      assertThat(site.value(LSN + ", count(*) FROM ticks"))
          .isEqualTo(whole.lsn() + "|" + whole.ticks());
    }
  }

  private static void assertShows(WholeState whole, Database site) {
    assertThat(site.value("SELECT count(*) FROM ticks")).isEqualTo(whole.ticks());
    assertThat(site.value("SELECT count(*) FROM closings")).isEqualTo(whole.closings());
    assertThat(site.value("SELECT count(*) - 3000 FROM holds")).isEqualTo(whole.closings());
    assertThat(site.value("SELECT count(*) FROM rates")).isEqualTo("10");
  }

  /** A server that has restarted must open again, although it will not reach the gate. */
  private void restart(Site... sites) {
    replication.run().kill();
    for (Site site : List.of(sites)) {
      site.heads().get(0).postgres().halt();
      site.heads().get(0).postgres().restart();
    }
    replication.run().restart();
  }

  private void assertPromotedTo(WholeState whole, Database site, String which) {
    String report =
        finish(
            cluster.command(
                "promote", "--source-lost", "--at-last-whole", "--yes", "--json", which),
            0);
    assertThat(json(report).path("final_lsn").asText()).isEqualTo(whole.lsn());
    assertThat(report).contains("ends at the last LSN before tables were closed");
    assertShows(whole, site);
  }
}
