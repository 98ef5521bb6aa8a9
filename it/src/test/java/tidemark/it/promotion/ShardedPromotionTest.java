package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.assertWritable;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionInputs;
import tidemark.node.command.promote.PromotionReport;

/** Shards are promoted at one LSN, and are then written to through their head. */
class ShardedPromotionTest {

  @SideBySide
  @Test
  void shardsEndAtOneLsnAndAreWritableThroughTheHead() throws SQLException {
    Database source = ShopWorkload.shop(Servers.newDatabase());
    source.execute(
        "CREATE TABLE doubled (a int, k int GENERATED ALWAYS AS (a * 2) STORED PRIMARY KEY)");
    try (Site site = Site.start(Site.Layout.of(2, 2), () -> Servers.small(Postgres.Version.V15));
        LocalCluster cluster =
            LocalCluster.between(source.uri(), site)
                .shape(ClusterShape.RUN)
                .channels(8)
                .set("apply.connections", "4")
                .start()) {
      cluster.awaitReadable(TIMEOUT);
      awaitFollowing(cluster);
      List<Database> heads = site.heads().stream().map(Site.Server::database).toList();
      try (ShopWorkload trading = new ShopWorkload(source, heads)) {
        trading.awaitSeen();
        site.copiesOf(1).get(0).postgres().kill();
        trading.awaitCommitted(20);
        trading.awaitSeen();
        assertRefusedWithOnlyTheStaleCopy(site, cluster);

        PromotionReport report = promote(cluster);

        Database head =
            heads.stream()
                .filter(each -> each.uri().equals(report.writeTo()))
                .findAny()
                .orElseThrow();
        assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), head))
            .isGreaterThanOrEqualTo(trading.acknowledged());
        assertReportsTheShards(report, site);
        assertThat(refusal(heads.get(1 - heads.indexOf(head)), "TABLE counter")).isEqualTo("40001");
        assertWritable(head);
        assertKeysAndRightsHoldThroughTheHead(head);
      }
    }
  }

  @SideBySide
  @Test
  void uniqueIndexesHoldAcrossTheShards() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE accounts (id int PRIMARY KEY, number text UNIQUE, mail text, opened timestamptz, during int4range,
          place int UNIQUE DEFERRABLE INITIALLY DEFERRED, EXCLUDE USING gist (during WITH &&));
        CREATE UNIQUE INDEX ON accounts (lower(mail), opened) WHERE id > 0;
        INSERT INTO accounts SELECT k, k, 'M' || k, '2020-01-01 +0', int4range(k, k + 1), k FROM generate_series(1, 8) k;
        ALTER TABLE accounts OWNER TO pg_monitor;
        CREATE DOMAIN code AS int; ALTER DOMAIN code OWNER TO pg_monitor;
        CREATE TABLE coded (id int PRIMARY KEY, c code UNIQUE, v int); ALTER TABLE coded OWNER TO pg_monitor; INSERT INTO coded VALUES (1, 1, 1)
        """);
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source,
            cluster -> cluster.plan(Map.of("public.accounts", "0-3", "public.coded", "0-3")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      for (Database shard : running.copies()) {
        shard.execute(
            "COPY (VALUES ('local all all trust'), ('host all postgres all trust'), ('host all all all scram-sha-256')) TO '%s'"
                .formatted(shard.value("SHOW hba_file")),
            "SELECT pg_reload_conf()");
      }

      PromotionReport report = promote(running.replication().cluster());

      assertThat(Promotions.whatIsLeftOut(report))
          .as(report::text)
          .containsExactly("index public.coded_c_key across the shards");
      for (int key : List.of(1, 2, 3, 4, 5, 6, 7, 8)) {
        assertThat(
                Stream.of(
                        "(id, number) VALUES (9, %d)",
                        "(id, mail, opened) VALUES (9, 'm%d', '2020-01-01 +0')",
                        "(id, place) VALUES (9, %d)",
                        "(id, during) VALUES (9, '[%1$d, %1$d]')")
                    .map(row -> refusal(head, "INSERT INTO accounts " + row.formatted(key))))
            .containsExactly("23505", "23505", "23505", "23P01");
      }
      head.execute(
          "SET ROLE pg_monitor; SET TimeZone = 'Asia/Tokyo'; UPDATE accounts SET place = 9 - place",
          "DELETE FROM accounts WHERE id = 1; UPDATE accounts SET number = '1' WHERE id = 2",
          "INSERT INTO accounts VALUES (9, '2', 'm1', '2020-01-01 +0', '[1, 1]', 8), (10, NULL, NULL, NULL, NULL, NULL)",
          "TRUNCATE accounts; INSERT INTO accounts (id, number) VALUES (1, '3')",
          "UPDATE coded SET v = 2");
      assertThat(refusal(head, "INSERT INTO coded VALUES (2, 1)")).isEqualTo("0A000");
    }
  }

  @SideBySide
  @Test
  void aHeadTakesKeysInATimeZoneAndStillFollowsTheReaders() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE holds (id int PRIMARY KEY, placed timestamptz, released timestamptz,
          day date GENERATED ALWAYS AS ((placed AT TIME ZONE 'UTC')::date) STORED);
        CREATE UNIQUE INDEX ON holds ((placed AT TIME ZONE 'UTC'));
        INSERT INTO holds VALUES (1, '2026-03-10 00:00Z', '2026-04-09 00:00Z');
        CREATE TABLE days (at timestamptz) PARTITION BY RANGE ((at AT TIME ZONE 'UTC'));
        CREATE TABLE all_days PARTITION OF days FOR VALUES FROM (MINVALUE) TO (MAXVALUE);
        CREATE FUNCTION await_go() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN
          WHILE to_regnamespace('tidemark') IS NOT NULL AND NOT EXISTS (SELECT FROM pg_class WHERE relname = 'go') LOOP
            PERFORM pg_sleep(0.1);
          END LOOP;
          RETURN now();
        END $$;
        CREATE MATERIALIZED VIEW slow AS SELECT await_go() AS at;
        CREATE INDEX ON slow ((at AT TIME ZONE 'UTC'))
        """);
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.holds", "0-3")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();

      // It divides by zero unless it finds the row that spans the change to summer time.
      String inBerlin =
          "SET TimeZone = 'Europe/Berlin'; SELECT 1 / count(*) FROM holds WHERE age(released, placed) > '30 days'";

      CompletableFuture<PromotionReport> promotion =
          CompletableFuture.supplyAsync(
              () -> promote(running.replication().cluster()), task -> new Thread(task).start());
      Replication.eventually(
          () ->
              assertThat(
                      head.rows(
                          "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'REFRESH'"))
                  .isNotEmpty());
      String meanwhile = refusal(head, inBerlin);
      head.execute("CREATE TABLE go ()");
      PromotionReport report = promotion.join();

      assertThat(meanwhile).isEmpty();
      assertThat(refusal(head, inBerlin)).isEmpty();
      assertThat(Promotions.whatIsLeftOut(report)).as(report::text).isEmpty();
      head.execute("INSERT INTO days VALUES (now())");
      assertThat(refusal(head, "INSERT INTO holds VALUES (2, '2026-03-10 00:00Z')"))
          .isEqualTo("23505");
    }
  }

  /** Each table's shard has its turn, since the order of the commits is not defined. */
  @SideBySide
  @Test
  void aDeferredConstraintFailsBeforeAnyShardCommits() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE postings (id int PRIMARY KEY, n int UNIQUE INITIALLY DEFERRED)",
        "CREATE TABLE holds (LIKE postings INCLUDING ALL)");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.postings", "0", "public.holds", "1")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      promote(running.replication().cluster());
      String both =
          "BEGIN; INSERT INTO postings VALUES (1, 1), (2, %d); INSERT INTO holds VALUES (1, 1), (2, %d); %s COMMIT";

      assertThat(refusal(head, both.formatted(1, 2, ""))).isEqualTo("23505");
      assertThat(refusal(head, both.formatted(2, 1, ""))).isEqualTo("23505");

      assertThat(head.rows("TABLE postings UNION ALL TABLE holds")).isEmpty();
      head.execute(both.formatted(1, 2, "UPDATE postings SET n = id;"));
    }
  }

  @SideBySide
  @Test
  void oneThatTheHeadCannotCheckIsListedAndItsTableRefusesInserts() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE DOMAIN num AS int; CREATE TABLE postings (id int PRIMARY KEY, n num UNIQUE INITIALLY DEFERRED)",
        "ALTER TABLE postings OWNER TO pg_monitor");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.postings", "0")))) {
      running.replication().catchUp();

      assertThat(Promotions.whatIsLeftOut(promote(running.replication().cluster())))
          .containsExactly("index public.postings_n_key across the shards");
      assertThat(refusal(running.replication().replica(), "INSERT INTO postings VALUES (1, 1)"))
          .isEqualTo("0A000");
    }
  }

  /** The tables have rows with the same {@code ctid}, on the same shard and on others. */
  @SideBySide
  @Test
  void aParentReadsAndChangesJustTheRowsThatItDoesOnTheSource() {
    String schema =
        """
        CREATE TABLE ledger (id int PRIMARY KEY, amount numeric(12, 2) NOT NULL CHECK (amount >= 0), code text UNIQUE,
          CHECK (id < 100) NO INHERIT);
        CREATE SCHEMA archive;
        CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger);
        CREATE TABLE archive.keyless (note text) INHERITS (ledger);
        CREATE TABLE oldest (PRIMARY KEY (id)) INHERITS (past, archive.keyless);
        INSERT INTO ledger SELECT k, k FROM generate_series(1, 10) k;
        INSERT INTO past SELECT k, k FROM generate_series(101, 110) k;
        INSERT INTO archive.keyless SELECT k, k FROM generate_series(201, 210) k;
        INSERT INTO oldest SELECT k, k FROM generate_series(301, 310) k;
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE TRIGGER pass BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION pass();
        ALTER TABLE ledger OWNER TO pg_monitor; ALTER TABLE past OWNER TO pg_monitor
        """;
    Database source = Servers.newDatabase();
    Database twin = Servers.newDatabase();
    source.execute(schema);
    twin.execute(schema);
    List<String> changes =
        List.of(
            "UPDATE ledger SET amount = amount + 1 WHERE id IN (1, 102, 203, 304)",
            "UPDATE past SET amount = amount * 2 WHERE id IN (105, 306)",
            "DELETE FROM ledger WHERE id < 2.5 OR id > 309.5",
            "UPDATE ledger SET amount = 5 WHERE id = 207",
            "INSERT INTO ledger VALUES (11, 1), (12, 1); INSERT INTO past VALUES (111, 1)");
    List<String> tables = List.of("ledger", "past", "archive.keyless", "oldest");
    Map<String, String> plan =
        Map.of("public.ledger", "0-3", "public.past", "0", "public.oldest", "0-3");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(source, cluster -> cluster.plan(plan))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      PromotionReport report = promote(running.replication().cluster());
      assertThat(Promotions.whatIsLeftOut(report))
          .as(report::text)
          .allMatch(what -> what.contains(" inherits from "));

      for (String change : changes) {
        twin.execute(change);
        head.execute(change);
        for (String table : tables) {
          String rows = "TABLE %s ORDER BY id".formatted(table);
          assertThat(head.rows(rows)).as(change).isEqualTo(twin.rows(rows));
        }
      }
      for (String table : tables) {
        assertThat(refusal(head, "INSERT INTO %s VALUES (50, -1)".formatted(table)))
            .isEqualTo("23514");
      }
      head.execute("TRUNCATE past");
      assertThat(head.value("SELECT count(*) FROM ledger")).isEqualTo("20");
    }
  }

  @SideBySide
  @Test
  void aParentsConstraintsAreNotTakenForItsChildrens() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE ledger (id int PRIMARY KEY, v int NOT NULL NO INHERIT, code text UNIQUE);
        CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger);
        INSERT INTO ledger VALUES (1, 1, 'c'); INSERT INTO past VALUES (101, NULL, 'c')
        """);
    Map<String, String> plan = Map.of("public.ledger", "0-3", "public.past", "0-3");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(source, cluster -> cluster.plan(plan))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      promote(running.replication().cluster());

      assertSoftly(
          softly -> {
            softly
                .assertThat(head.rows("SELECT id FROM ledger WHERE v IS NULL"))
                .containsExactly("101");
            softly
                .assertThat(refusal(head, "INSERT INTO ledger VALUES (2, NULL)"))
                .isEqualTo("23502");
            head.execute("DELETE FROM ledger WHERE id = 101");
            for (int id = 3; id < 9; id++) {
              softly
                  .assertThat(refusal(head, "INSERT INTO ledger VALUES (%d, 1, 'c')".formatted(id)))
                  .isEqualTo("23505");
            }
          });
    }
  }

  @SideBySide
  @Test
  void aParentsIdentityHidesNoNullOfItsChild() {
    Database source = Servers.newDatabase(Postgres.Version.V15);
    source.execute(
        """
        CREATE TABLE ledger (id int PRIMARY KEY, n int GENERATED BY DEFAULT AS IDENTITY);
        CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger);
        ALTER TABLE past ALTER n DROP NOT NULL;
        INSERT INTO ledger VALUES (1); INSERT INTO past VALUES (101, NULL)
        """);
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source, cluster -> cluster)) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      PromotionReport report = promote(running.replication().cluster());

      assertThat(head.rows("SELECT id FROM ledger WHERE n IS NULL")).containsExactly("101");
      assertThat(report.text()).contains("ledger_n_seq");
      head.execute("INSERT INTO ledger VALUES (2, 2)");
    }
  }

  private static void assertReportsTheShards(PromotionReport report, Site site) {
    assertThat(report.shards()).hasSize(2).contains(site.copiesOf(1).get(1).database().uri());
    assertThat(report.retired()).hasSize(2);
    // A head has no primary keys, and the view "spending" groups by one.
    assertThat(report.leftOut().stream().map(PromotionReport.LeftOut::what))
        .allMatch(what -> what.matches("constraint .*_fkey.*|.* public.(spending|top)"));
  }

  private static void assertKeysAndRightsHoldThroughTheHead(Database head) {
    assertThat(head.rows("INSERT INTO doubled VALUES (1, 2) RETURNING k")).containsExactly("2");
    assertThat(refusal(head, "UPDATE orders SET id = id + 1000000")).isEqualTo("23514");
    assertThat(
            refusal(
                head,
                "SET ROLE pg_monitor; DO $$ BEGIN ASSERT (SELECT max(amount) FROM orders) = 9; END $$"))
        .isEmpty();
  }

  private static void assertRefusedWithOnlyTheStaleCopy(Site site, LocalCluster cluster) {
    Site.Server stale = site.copiesOf(1).get(0);
    List<DatabaseUri> left =
        site.servers().stream()
            .filter(server -> !server.equals(site.copiesOf(1).get(1)))
            .map(server -> DatabaseUri.parse(server.database().uri()))
            .toList();
    cluster.node("run").kill();
    stale.postgres().restart();
    try (Scope scope = new Scope()) {
      assertThatThrownBy(
              () -> new Promotion(scope, left, news -> {}).run(PromotionInputs.withoutQueues()))
          .hasMessageContaining("the copies that answer reach only");
    }
    stale.postgres().kill();
  }
}
