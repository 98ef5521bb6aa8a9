package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.Rebuilds.lose;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Heads;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** Losses that are only partial, which the scenarios' whole machines do not show. */
class LostCopyOrHeadTest {
  private static final String ITEMS =
      "CREATE TABLE items (k int PRIMARY KEY, v text); INSERT INTO items SELECT k, '' FROM generate_series(1, 200) k";

  private static final String CHURN = "UPDATE items SET v = repeat(md5(random()::text), 10)";

  /** Gives one database a time of day of its own, which {@code setback} moves. */
  private static final String OWN_CLOCK =
      """
      CREATE SEQUENCE pg_catalog.setback MINVALUE 0;
      DO $$ DECLARE clock text; BEGIN
        FOREACH clock IN ARRAY '{now, transaction_timestamp, statement_timestamp, clock_timestamp}'::text[] LOOP
          EXECUTE format('ALTER FUNCTION pg_catalog.%1$s() RENAME TO true_%1$s;'
            || ' CREATE FUNCTION pg_catalog.%1$s() RETURNS timestamptz LANGUAGE sql'
            || ' RETURN true_%1$s() - (SELECT last_value FROM setback) * interval ''1 s''', clock);
        END LOOP;
      END $$
      """;

  /** The new head cannot fence the copy that is cut off, so only the lease stops the old head. */
  @SideBySide
  @Test
  @EnabledOnOs(OS.LINUX)
  void aHeadThatIsCutOffWithItsCopyStopsAlthoughItsClockIsSetBack() {
    try (Site site = Site.start(new Site.Layout(1, 2, 2, true), Site::smallServer)) {
      site.heads()
          .forEach(head -> head.database().execute("SET allow_system_table_mods = on", OWN_CLOCK));
      try (Replication replication = replicate(site, UnaryOperator.identity())) {
        replication.catchUp();
        awaitFollowing(replication.cluster());
        Site.Server old = site.heads().get(Heads.awaitActive(site));
        Site.Server copy = copyReadBy(old, site);

        List.of(old, copy)
            .forEach(server -> server.proxy().orElseThrow().set(CuttableProxy.Cut.NODES));
        old.database().execute("SELECT setval('setback', 3600)");
        assertThat(old.database().value("SELECT now() < true_now() - interval '59 min'"))
            .isEqualTo("t");
        replication.source().execute(CHURN);
        String reached = "SELECT tidemark.consistent_lsn() >= '" + replication.sourceLsn() + "'";
        Database next = site.heads().get(1 - site.heads().indexOf(old)).database();
        eventually(() -> assertThat(refusal(next, reached)).isEmpty());
        eventually(() -> assertThat(next.value(reached)).isEqualTo("t"));

        assertThat(refusal(old.database(), "SELECT tidemark.consistent_lsn()")).isEqualTo("40001");
        assertThat(refusal(old.database(), "SELECT count(*) FROM items")).isEqualTo("40001");
      }
    }
  }

  /** Its own clock is the time of day, which may be set back. */
  @SideBySide
  @Test
  void aHeadWithoutTheSystemsUptimeTakesNoLeaseThatEnds() {
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
        Replication replication = replicate(site, UnaryOperator.identity())) {
      replication.catchUp();
      String serve =
          "BEGIN ISOLATION LEVEL READ COMMITTED;" // As the gate's own sessions.
              + " ALTER FUNCTION pg_read_file(text, int8, int8, bool) RENAME TO hidden; CREATE"
              + " FUNCTION pg_catalog.pg_read_file(text, int8, int8, bool) RETURNS text RETURN"
              + " NULL; SELECT tidemark_data.serve(gate_token, '%s') FROM tidemark.consistent;"
              + " ROLLBACK";

      assertThat(refusal(replication.replica(), serve.formatted("Infinity"))).isEmpty();
      assertThat(refusal(replication.replica(), serve.formatted("100"))).isEqualTo("0A000");
    }
  }

  /** A snapshot is taken by a transaction's first query, which may come long after its BEGIN. */
  @SideBySide
  @Test
  void aHeadAnswersWhileItsLeaseIsRenewedOrItsCopiesVouchAndNoLonger() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 1, 2, false), Site::smallServer);
        Replication replication = replicate(site, Replication::leavingSilentHeads)) {
      replication.catchUp();
      Database head = site.heads().get(Heads.awaitActive(site)).database();
      try (Connection connection = head.connect();
          Statement reader = connection.createStatement()) {
        eventually(() -> assertThatNoException().isThrownBy(() -> readPastOneRenewal(reader)));

        reader.execute("ROLLBACK");
        eventually(() -> assertThat(refusal(head, "TABLE items")).isEmpty());
        reader.execute("BEGIN");
        eventually(() -> assertThat(head.rows("TABLE tidemark_data.witnesses")).hasSize(1));
        replication.run().kill();
        String readCommitted = "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE items";
        eventually(() -> assertThat(refusal(head, readCommitted)).isEqualTo("40001"));
        head.execute("CREATE ROLE dashboard", "GRANT SELECT ON items TO dashboard");
        assertThat(refusal(head, "SET ROLE dashboard; TABLE items")).isEmpty();

        // The copy may have an old disk now, although it soon answers a head with a lease again.
        Site.Server copy =
            site.servers().stream()
                .filter(it -> !site.heads().contains(it))
                .findAny()
                .orElseThrow();
        copy.postgres().restart();
        String trusted = "SELECT fence > 0 FROM tidemark_data.trusted_fence";
        eventually(() -> assertThat(copy.database().value(trusted)).isEqualTo("t"));
        assertThat(refusal(head, "TABLE items")).isEqualTo("40001");

        assertThatThrownBy(() -> reader.execute("TABLE items"))
            .hasMessageContaining("this head is not serving");
      }
    }
  }

  /** Reads when the lease, as the transaction's snapshot sees it, is over. */
  private static void readPastOneRenewal(Statement reader) throws SQLException {
    reader.execute("ROLLBACK");
    reader.execute("BEGIN; SELECT pg_sleep(until - tidemark.uptime() + 0.1) FROM tidemark.serving");
    reader.execute("TABLE items");
  }

  /** This session stands for that of a gate which froze, and has no timeout that could end it. */
  @SideBySide
  @Test
  void aNewGateEndsASchemaChangeThatItsPredecessorLeftOpenOnTheHead() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
        Replication replication = replicate(site, UnaryOperator.identity());
        Connection connection = replication.replica().connect();
        Statement frozen = connection.createStatement()) {
      replication.assertSame();
      replication.run().kill();
      frozen.execute("SET application_name = 'tidemark head'");
      frozen.execute("BEGIN; SELECT FROM tidemark_data.head FOR UPDATE");

      replication.run().restart();

      replication.assertSameAfter("ALTER TABLE items ADD later int");
    }
  }

  @SideBySide
  @Test
  void aLostHeadLeavesNoSnapshotOnTheCopies() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 1, 2, false), Site::smallServer);
        Replication replication = replicate(site, Replication::leavingSilentHeads)) {
      replication.catchUp();
      Site.Server old = site.heads().get(Heads.awaitActive(site));
      Database spare = site.heads().get(1 - site.heads().indexOf(old)).database();
      Database copy = site.copies().get(0).database();
      try (Connection reader = old.database().connect();
          Statement statement = reader.createStatement()) {
        statement.execute("BEGIN; SELECT count(*) FROM items");
        String open =
            "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tidemark reader'"
                + " AND xact_start < '"
                + copy.value("SELECT now()")
                + "'";
        assertThat(copy.value(open)).isNotEqualTo("0");

        old.postgres().pause();
        try {
          eventually(() -> assertThat(copy.value(open)).isEqualTo("0"));
          eventually(() -> assertThat(refusal(spare, "TABLE items")).isEmpty());
          replication.run().kill(); // So the heads keep their roles.
        } finally {
          old.postgres().resume();
        }
        // The copies drop the pins of a head that has been replaced.
        assertThat(refusal(old.database(), "SET tidemark.as_of = '0/1'; TABLE items"))
            .isEqualTo("40001");
      }
    }
  }

  /** The copy's other channels go on, so it loses only the blocked one's frames to trimming. */
  @SideBySide
  @Test
  void aCopyWithOneBlockedChannelIsGivenUpAndLaterBuiltAnew() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication =
            replicate(
                site, each -> each.set("apply.give-up", "2s").set("queue.rollover", "32kB"))) {
      replication.assertSame();
      awaitFollowing(replication.cluster());
      Site.Server blocked = site.copies().get(0);
      String building = "building copy " + blocked.name();
      try (Connection client = blocked.database().connect();
          Statement lock = client.createStatement()) {
        lock.execute("BEGIN; SELECT FROM tidemark_data.channel WHERE channel = 3 FOR UPDATE");
        eventually(
            () -> {
              replication.source().execute(CHURN);
              assertThat(replication.run().log()).contains(building);
            });
      }
      eventually(() -> assertThat(replication.run().log()).contains(blocked.name() + " is built"));

      site.copies().get(1).postgres().stop();
      replication.assertSameAfter("UPDATE items SET v = 'last' WHERE k % 7 = 0");
    }
  }

  /** Such a copy could answer no read, and lacks the views for the tables' newer shapes. */
  @SideBySide
  @Test
  void aHeadIsNotMovedToACopyThatIsBelowWhatWasPublished() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, true), Site::smallServer);
        Replication replication = replicate(site, each -> each)) {
      replication.assertSame();
      awaitFollowing(replication.cluster());
      Site.Server behind = site.copies().get(1);
      try (Connection client = behind.database().connect();
          Statement lock = client.createStatement()) {
        lock.execute("BEGIN; LOCK tidemark_data.channel IN SHARE MODE");
        replication.source().execute("ALTER TABLE items ADD later int");
        eventually(
            () -> assertThat(refusal(replication.replica(), "SELECT later FROM items")).isEmpty());
        site.copies().get(0).postgres().stop();
        eventually(() -> assertThat(Copies.states(replication.cluster())).contains("away"));
        for (int read = 0; read < 20; read++) {
          assertThat(refusal(replication.replica(), "TABLE items")).matches("40001|08...|57P0.");
        }
      }
      eventually(() -> assertThat(refusal(replication.replica(), "TABLE items")).isEmpty());
      replication.assertSameAfter("UPDATE items SET later = k");
    }
  }

  /** The copy lacks the view that the head asks for, so it cannot refuse for itself. */
  @SideBySide
  @Test
  void aHeadRefusesWhileItsOnlyCopyIsBelowAPublishedSchemaChange() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 1, 1, true), Site::smallServer);
        Replication replication = replicate(site, each -> each)) {
      replication.assertSame();
      Site.Server copy = site.copies().get(0);
      Disk disk = new Disk(copy.postgres().dataFolder());
      copy.postgres().stop();
      disk.keepImage();
      copy.postgres().restart();
      replication.source().execute("ALTER TABLE items ADD later int");
      eventually(
          () -> assertThat(refusal(replication.replica(), "SELECT later FROM items")).isEmpty());

      copy.proxy().orElseThrow().set(CuttableProxy.Cut.NODES);
      copy.postgres().halt();
      disk.restoreImage();
      copy.postgres().restart();
      // The gate cannot know yet, so to readers the copy is still down.
      assertThat(refusal(replication.replica(), "TABLE items")).isEqualTo("08001");
      try (Connection client = copy.database().connect();
          Statement lock = client.createStatement()) {
        lock.execute("BEGIN; LOCK tidemark_data.channel IN SHARE MODE");
        copy.proxy().orElseThrow().set(CuttableProxy.Cut.NONE);
        eventually(
            () -> assertThat(refusal(replication.replica(), "TABLE items")).isEqualTo("40001"));
      }
      eventually(() -> assertThat(refusal(replication.replica(), "TABLE items")).isEmpty());
      replication.assertSameAfter("UPDATE items SET later = k");
    }
  }

  /** The other shard keeps the head at a schema whose views the new copy never had. */
  @SideBySide
  @Test
  void aHeadRefusesWhileItsOnlyCopyIsBuiltWithALaterSchema() throws SQLException {
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = replicate(site, each -> each)) {
      replication.assertSame();
      try (Connection client = site.copiesOf(1).get(0).database().connect();
          Statement lock = client.createStatement()) {
        lock.execute("BEGIN; LOCK tidemark_data.channel IN SHARE MODE");
        replication.source().execute(CHURN, "ALTER TABLE items ADD later int");

        lose(site.copiesOf(0));
        Set<String> refusals = new HashSet<>();
        eventually(
            () -> {
              boolean built = replication.run().log().contains("is built");
              String refusal = refusal(replication.replica(), "TABLE items");
              refusals.add(refusal);
              assertThat(built && !refusal.startsWith("08")).isTrue();
            });
        assertThat(refusals).contains("40001").allMatch(code -> code.matches("40001|08..."));
      }

      eventually(() -> assertThat(refusal(replication.replica(), "TABLE items")).isEmpty());
      replication.assertSameAfter("UPDATE items SET later = k");
    }
  }

  /** Neither a new gate nor the server itself knows at first how much had been published. */
  @SideBySide
  @Test
  void theStatusGivesNoLsnForAServerWithAnOldDisk() throws SQLException {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site, each -> each)) {
      LocalCluster cluster = replication.cluster();
      replication.assertSame();
      Postgres server = site.servers().get(0).postgres();
      Disk disk = new Disk(server.dataFolder());
      server.pause();
      disk.keepImage();
      server.resume();
      replication.assertSameAfter(CHURN);
      Lsn shown = cluster.consistentLsn().orElseThrow();

      replication.run().kill();
      server.halt();
      disk.restoreImage();
      server.restart();
      assertThat(cluster.status().get("consistent_lsn").isNull()).isTrue();
      try (Connection client = replication.replica().connect();
          Statement lock = client.createStatement()) {
        lock.execute("BEGIN; LOCK tidemark_data.channel IN SHARE MODE");
        replication.run().restart();
        awaitFollowing(cluster);
        assertThat(cluster.status().get("consistent_lsn").isNull()).isTrue();
        assertThat(
                replication.replica().value("SELECT consistent_lsn IS NULL FROM tidemark.status"))
            .isEqualTo("t");
      }

      eventually(() -> assertThat(cluster.status().get("consistent_lsn").isNull()).isFalse());
      assertThat(Lsn.parse(cluster.status().get("consistent_lsn").asText()))
          .isGreaterThanOrEqualTo(shown);
    }
  }

  private static Replication replicate(Site site, UnaryOperator<LocalCluster.Builder> choices) {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    return Replication.between(source, site, choices);
  }

  private static Site.Server copyReadBy(Site.Server head, Site site) {
    String options =
        head.database()
            .value("SELECT srvoptions FROM pg_foreign_server WHERE srvname = 'tidemark_0'");
    return site.copies().stream()
        .filter(copy -> options.contains("port=" + copy.proxy().orElseThrow().port()))
        .findAny()
        .orElseThrow();
  }
}
