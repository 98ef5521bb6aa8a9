package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.assertWritable;
import static tidemark.it.promotion.Promotions.promote;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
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
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionHooks;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.command.promote.PromotionRequest;

/** Shards end at one LSN, and are gathered into one ordinary database. */
class ShardedPromotionTest {

  @SideBySide
  @Test
  void shardsEndAtOneLsnInOneOrdinaryDatabase() throws SQLException {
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

        Database primary =
            site.copiesOf(0).stream()
                .map(Site.Server::database)
                .filter(each -> each.uri().equals(report.writeTo()))
                .findAny()
                .orElseThrow();
        assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), primary))
            .isGreaterThanOrEqualTo(trading.acknowledged());
        assertThat(report.leftOut()).isEmpty();
        Database donor = site.copiesOf(1).get(1).database();
        assertThat(report.shards()).containsExactly(donor.uri());
        assertThat(report.retired()).hasSize(4);
        assertThat(report.text()).doesNotContain("on the head");
        for (Database head : heads) {
          assertThatThrownBy(() -> head.rows("TABLE counter"))
              .hasStackTraceContaining("this site has been promoted")
              .hasStackTraceContaining(DatabaseUri.parse(primary.uri()).location());
          assertThat(refusal(head, "TABLE counter")).isEqualTo("40001");
        }
        assertThat(refusal(donor, "TABLE orders")).isEqualTo("42P01");
        assertThat(donor.startsReadOnly()).isTrue();

        site.copiesOf(1).get(1).postgres().kill();
        assertThat(promote(cluster).writeTo()).isEqualTo(primary.uri());
        assertThat(primary.rows("INSERT INTO doubled VALUES (2) RETURNING k")).containsExactly("4");
        assertWritable(primary);
        assertThat(refusal(primary, "INSERT INTO orders (customer, amount) VALUES (1, 1)"))
            .isEqualTo("23503");
      }
    }
  }

  /**
   * No head is left. Each of these statements differed, or was refused, on shards behind a head.
   */
  @SideBySide
  @Test
  void keysInheritanceAndTransactionsAreThoseOfOneDatabase() {
    String schema =
        """
        CREATE TABLE ledger (id int PRIMARY KEY, amount numeric(12, 2) NOT NULL, code text UNIQUE,
          place numeric(6, 0) UNIQUE DEFERRABLE, during int4range, EXCLUDE USING gist (during WITH &&));
        CREATE TABLE past (note text) INHERITS (ledger);
        INSERT INTO ledger SELECT k, k, k, k, int4range(k, k + 1) FROM generate_series(1, 20) k;
        INSERT INTO past SELECT k, k, E'a\\tb\\\\' FROM generate_series(101, 110) k, generate_series(1, 2);
        ALTER TABLE ledger OWNER TO pg_monitor
        """;
    Database source = Servers.newDatabase();
    Database twin = Servers.newDatabase();
    source.execute(schema);
    twin.execute(schema);
    Map<String, String> plan = Map.of("public.ledger", "0-3", "public.past", "1");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(source, cluster -> cluster.plan(plan))) {
      running.replication().catchUp();
      running.site().orElseThrow().heads().get(0).postgres().kill();

      PromotionReport report = promote(running.replication().cluster());

      assertThat(report.leftOut()).isEmpty();
      for (String change :
          List.of(
              "UPDATE ledger SET place = place + 1",
              "UPDATE ONLY ledger SET id = id + 1000",
              "INSERT INTO ledger SELECT 50, 1, code FROM ONLY ledger WHERE id = 1007",
              "INSERT INTO ledger (id, amount, during) VALUES (50, 1, '[8, 8]')",
              "INSERT INTO ledger VALUES (1003, 1) ON CONFLICT (id) DO UPDATE SET amount = 0",
              "CREATE VIEW own AS TABLE ONLY ledger; DELETE FROM own WHERE id > 1015")) {
        assertThat(refusal(running.promoted(), change)).as(change).isEqualTo(refusal(twin, change));
        assertThat(running.promoted().rows("TABLE ledger ORDER BY id"))
            .as(change)
            .isEqualTo(twin.rows("TABLE ledger ORDER BY id"));
      }
    }
  }

  @SideBySide
  @Test
  void theRowsGoToAShardThatHasRoomAndWithoutOneNothingIsChanged() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50)");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.t", "0-3")))) {
      Replication replication = running.replication();
      replication.catchUp();
      List<Site.Server> shards = running.site().orElseThrow().copies();
      Path first = outgrowTheDisk(shards.get(0));
      Path second = outgrowTheDisk(shards.get(1));
      try {
        assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
            .contains("no shard has room");
        replication.assertSameAfter("INSERT INTO t VALUES (51)");
        Files.delete(first);

        PromotionReport report = promote(replication.cluster());

        assertThat(report.writeTo()).isEqualTo(shards.get(1).database().uri());
        assertThat(running.promoted(report).value("SELECT count(*) FROM t")).isEqualTo("51");
      } finally {
        Files.deleteIfExists(first);
        Files.delete(second);
      }
    }
  }

  /** First a shard's copy is lost before its rows are gathered, and then the primary after that. */
  @SideBySide
  @Test
  void peersTakeThePlacesOfChosenCopiesThatAreLostLate() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50)");
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, 2, cluster -> cluster.plan(Map.of("public.t", "0-3")))) {
      Replication replication = running.replication();
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      awaitFollowing(cluster);
      String file = "--config=" + cluster.configFile();
      finish(cluster.command("pause", file), 0);
      String lsn = "SELECT lsn FROM tidemark.consistent";
      String reached = lsn + " WHERE lsn >= " + replication.replica().value(lsn);
      running.copies().forEach(it -> eventually(() -> assertThat(it.rows(reached)).hasSize(1)));
      replication.run().kill();
      PathUtils.delete(cluster.dataFolder("run"));
      List<Site.Server> copies = new ArrayList<>(running.site().orElseThrow().copies());
      for (Database copy : running.copies()) {
        copy.execute(
            "ALTER TABLE %s ADD CONSTRAINT full_up CHECK (false) NOT VALID"
                .formatted(currentTable(copy, "t")));
      }
      assertThat(finish(cluster.command("promote", "--yes", "--source-lost", file), 1))
          .contains("stopped while copying");
      running
          .copies()
          .forEach(
              it ->
                  it.execute("ALTER TABLE " + currentTable(it, "t") + " DROP CONSTRAINT full_up"));

      for (String chosen :
          List.of(
              "notes IS NOT NULL AND to_regclass('tidemark.gathering') IS NULL",
              "to_regclass('public.t') IS NOT NULL")) {
        Site.Server lost =
            copies.stream()
                .filter(
                    it ->
                        !it.database()
                            .rows("SELECT FROM tidemark.promotion WHERE " + chosen)
                            .isEmpty())
                .findAny()
                .orElseThrow();
        lost.postgres().halt();
        copies.remove(lost);
        assertThat(finish(cluster.command("promote", "--yes", "--source-lost", file), 1))
            .contains("needs a server that is not there");

        Database primary =
            running.promoted(promote(cluster, "--source-lost", file, "--others-stopped"));

        assertThat(primary.value("SELECT count(*), sum(k) FROM t")).isEqualTo("50|1275");
        assertThat(refusal(primary, "INSERT INTO t VALUES (1)")).isEqualTo("23505");
      }
    }
  }

  /** A table in the way ends the first attempt amid the fence, before a primary is decided on. */
  @SideBySide
  @Test
  void unloggedRowsAndLargeObjectsFollowAChangeOfThePrimary() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50);
        CREATE UNLOGGED TABLE drafts AS SELECT 'kept'; SELECT lo_from_bytea(77, 'scan')
        """);
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.t", "0-3")))) {
      LocalCluster cluster = running.replication().cluster();
      running.replication().catchUp();
      Site.Server second = running.site().orElseThrow().copies().get(1);
      second.database().execute("CREATE TABLE tidemark.promotion_step ()");
      assertThat(finish(cluster.command("promote", "--yes"), 1)).contains("already exists");
      second.database().execute("DROP TABLE tidemark.promotion_step");
      Path segment = outgrowTheDisk(second);
      try {
        PromotionReport report = promote(cluster);

        assertThat(report.writeTo()).isEqualTo(second.database().uri());
        assertThat(report.leftOut()).isEmpty();
        assertThat(second.database().rows("SELECT *, encode(lo_get(77), 'escape') FROM drafts"))
            .containsExactly("kept|scan");
      } finally {
        Files.delete(segment);
      }
    }
  }

  /**
   * A sparse segment counts for the table's size, and is never read: the one before is not full.
   */
  private static Path outgrowTheDisk(Site.Server shard) throws IOException {
    String file =
        shard
            .database()
            .value(
                "SELECT pg_relation_filepath('%s')".formatted(currentTable(shard.database(), "t")));
    Path segment = shard.postgres().dataFolder().resolve(file + ".1");
    try (RandomAccessFile sparse = new RandomAccessFile(segment.toFile(), "rw")) {
      sparse.setLength(Files.getFileStore(segment).getTotalSpace());
    }
    return segment;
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
    assertThatThrownBy(
            () -> Promotion.run(PromotionRequest.ofServers(left), news -> {}, PromotionHooks.NONE))
        .hasMessageContaining("the copies that answer reach only");
    stale.postgres().kill();
  }
}
