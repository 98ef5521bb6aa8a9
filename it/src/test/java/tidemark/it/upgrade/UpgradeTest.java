package tidemark.it.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.core.log.VersionedFormat;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.upgrade.Releases.Release;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/**
 * A real earlier release makes an installation, and this build takes it over. It ends with the
 * schema of a fresh one, so whoever changes a stored table without a step hears of it here.
 */
class UpgradeTest {
  private static final int LAYOUT = VersionedFormat.LAYOUT.written();

  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('sad', 'glad');
      CREATE TABLE accounts (id int PRIMARY KEY, balance int8, mood mood, twice int8 GENERATED ALWAYS AS (balance * 2) STORED);
      CREATE INDEX ON accounts (balance);
      CREATE FUNCTION fee() RETURNS int RETURN 1;
      CREATE TABLE keyless (a int, b text);
      CREATE TABLE events (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
      CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (100);
      CREATE TABLE late PARTITION OF events DEFAULT;
      CREATE TABLE batch (id int PRIMARY KEY, body text);
      CREATE TABLE altered_before (id int PRIMARY KEY, dropped int);
      ALTER TABLE altered_before ENABLE ROW LEVEL SECURITY;
      CREATE TABLE altered_meanwhile (id int PRIMARY KEY);
      CREATE TABLE altered_after (id int PRIMARY KEY);
      CREATE TABLE altered_and_closed (id int PRIMARY KEY, v int);
      INSERT INTO accounts SELECT g, g, 'sad' FROM generate_series(1, 200) g;
      INSERT INTO keyless SELECT g % 10, 'b' FROM generate_series(1, 50) g;
      INSERT INTO events SELECT g, 'e' FROM generate_series(1, 200) g;
      INSERT INTO altered_before VALUES (1, 1); INSERT INTO altered_meanwhile VALUES (1);
      INSERT INTO altered_after VALUES (1); INSERT INTO altered_and_closed VALUES (1, 1)
      """;

  private static final String BOOKS = "SELECT sum(balance) FROM accounts";

  private static final String WRITES =
      """
      UPDATE accounts SET balance = balance + 1, mood = 'glad' WHERE id <= 50;
      UPDATE events SET id = id + 1000 WHERE id % 50 = 7; DELETE FROM keyless WHERE a = (SELECT min(a) FROM keyless)
      """;

  /** Definitions that work, but are not this release's, whatever it has really changed. */
  private static final String OUTDATE =
      """
      DO $$
      DECLARE
        statement text;
      BEGIN
        FOR statement IN
          SELECT format('ALTER FUNCTION %s COST 7', oid::regprocedure) FROM pg_proc
          WHERE proname ~ '^(guard|assemble|after_ddl)$'
          UNION ALL
          SELECT format('CREATE OR REPLACE VIEW %s AS SELECT * FROM (%s) old', oid::regclass, rtrim(pg_get_viewdef(oid), ';'))
          FROM pg_class WHERE relkind = 'v' AND relname ~ '^(accounts|events|progress|shard_.*|on0_accounts_.*)$'
            AND obj_description(oid, 'pg_class') IS NULL
        LOOP
          EXECUTE statement;
        END LOOP;
      END $$
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void aSingleServer(Release release) throws Exception {
    try (Postgres source = startSource();
        Releases releases = new Releases(release)) {
      Database replica = Servers.newDatabase();
      Database fresh = Servers.newDatabase();
      String uri = newSource(source).uri();
      upgrade(
          source.database("ledger"),
          release,
          releases,
          Replication.usual(LocalCluster.between(uri, replica)),
          List.of(replica),
          LocalCluster.between(uri, fresh),
          List.of(fresh));
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void aClusterWithShards(Release release) throws Exception {
    Site.Layout layout = new Site.Layout(2, 1, 1, false);
    try (Postgres source = startSource();
        Releases releases = new Releases(release);
        Site site = Site.start(layout, Site::smallServer);
        Site fresh = Site.start(layout, Site::smallServer)) {
      String uri = newSource(source).uri();
      upgrade(
          source.database("ledger"),
          release,
          releases,
          Replication.usual(LocalCluster.between(uri, site))
              .shape(ClusterShape.parse("coordination+queue+apply,capture+gate")),
          site.servers().stream().map(Site.Server::database).toList(),
          LocalCluster.between(uri, fresh),
          fresh.servers().stream().map(Site.Server::database).toList());
    }
  }

  private static Postgres startSource() {
    return Postgres.start(
        Postgres.Version.DEFAULT, Servers.earlyStreaming(Postgres.Version.DEFAULT));
  }

  private static Database newSource(Postgres server) {
    Database source = server.createDatabase("ledger");
    source.execute(SCHEMA);
    return source;
  }

  /** Each list of servers begins with the one that readers use, and ends with a copy. */
  private static void upgrade(
      Database source,
      Release release,
      Releases releases,
      LocalCluster.Builder old,
      List<Database> servers,
      LocalCluster.Builder fresh,
      List<Database> freshServers)
      throws Exception {
    Database replica = servers.get(0);
    Database copy = servers.get(servers.size() - 1);
    old.launcher(releases.script()).set("apply.evict-after", "10min");
    // The first release has no cut-offs and no early writes, and its sites never wait.
    boolean isFirst = release == Release.FIRST;
    if (!isFirst) {
      Replication.continuing(old);
    }
    try (Replication replication = new Replication(source, replica, old.start())) {
      replication.assertSameAfter(WRITES);
      replication.assertSameAfter("ALTER TABLE altered_before DROP dropped, ADD v int DEFAULT 5");
      replica.execute(
          "CREATE VIEW altered_report AS SELECT sum(balance) FROM accounts",
          "GRANT SELECT ON altered_before TO pg_monitor");
      String books = source.value(BOOKS);
      if (!isFirst) {
        replication.assertSameAfter("CREATE VIEW altered_rates AS SELECT 1 AS rate");
        finish(replication.cluster().command("cutoff", "create", "eve"), 0);
      }
      String slot = source.value("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary");
      List<String> kept = whatMustStay(source, servers);

      try (OpenTransaction closing = OpenTransaction.on(source, "SELECT");
          OpenTransaction batch = OpenTransaction.on(source, "BEGIN")) {
        // The lock keeps it from being resynced.
        closing.execute(
            "BEGIN; ALTER TABLE altered_and_closed ALTER v TYPE int8 USING v + 1; COMMIT AND CHAIN; LOCK altered_and_closed");
        batch.execute(
            "INSERT INTO batch SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 9000) g");
        replication.catchUp();
        assertThat(refusal(replica, "TABLE altered_and_closed")).isEqualTo("40001");
        eventually(
            () ->
                assertThat(copy.rows("SELECT FROM tidemark_data.stage WHERE stream > 0"))
                    .isNotEmpty());
        if (!isFirst) {
          Copies.awaitWrittenEarly(copy, "batch");
        }
        stopWithABacklog(replication, copy, WRITES);
        source.execute("ALTER TABLE altered_meanwhile ADD m mood DEFAULT 'glad'", WRITES);
        source.execute("SET session_replication_role = replica; " + OUTDATE);
        servers.forEach(server -> server.execute(OUTDATE));

        killAmidTheUpgrade(replication, release, releases, servers.size() == 1);
        eventually(() -> assertThat(isUpgraded(copy)).as(replication.cluster()::logTails).isTrue());
        batch.execute("COMMIT");
      }
      replication.awaitOpen();
      replication.assertSameAfter(WRITES, "ALTER TABLE altered_after ADD v int DEFAULT 7");
      assertThat(whatMustStay(source, servers)).isEqualTo(kept);
      eventually(
          () ->
              assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE altered_before"))
                  .isEqualTo("42501"));
      assertThat(replica.value("TABLE altered_report")).isEqualTo(source.value(BOOKS));
      if (!isFirst) {
        assertThat(atCutoff(replica, "eve", BOOKS)).isEqualTo(books);
        replication.awaitRows(
            replica, "SELECT pg_get_viewdef('altered_rates') ~ 'require_view'", "t");
      }
      for (ChildProcess node : replication.cluster().nodes()) {
        assertThat(
                Files.readString(replication.cluster().dataFolder(node.name()).resolve("format")))
            .isEqualTo(VersionedFormat.FOLDER.written() + "\n");
        assertThat(node.log()).doesNotContain("internal error");
      }
      finish(replication.cluster().command("verify"), 0);
      replication.cluster().nodes().forEach(ChildProcess::kill);

      try (Replication anew =
          new Replication(source, freshServers.get(0), Replication.usual(fresh).start())) {
        anew.assertSame();
      }
      assertSameSchemas(source, slot, servers, freshServers);
    }
  }

  /** Leaves commits in the queues that the copy has not applied. */
  static void stopWithABacklog(Replication replication, Database copy, String writes)
      throws Exception {
    OpenTransaction stall =
        OpenTransaction.on(
            copy, "BEGIN; LOCK %s IN SHARE MODE".formatted(Copies.currentTable(copy, "accounts")));
    try (stall) {
      replication.source().execute(writes);
      Lsn written = replication.sourceLsn();
      eventually(
          () ->
              assertThat(Lsn.parse(replication.cluster().status().path("gate_lsn").asText("0/0")))
                  .isGreaterThanOrEqualTo(written));
      replication.cluster().nodes().forEach(ChildProcess::kill);
    }
  }

  /** A reader holds a view, and so holds the upgrade between two of its transactions. */
  private static void killAmidTheUpgrade(
      Replication replication, Release release, Releases releases, boolean single)
      throws Exception {
    Database replica = replication.replica();
    List<ChildProcess> nodes = replication.cluster().nodes();
    OpenTransaction reader =
        OpenTransaction.on(replica, "BEGIN; LOCK keyless IN ACCESS SHARE MODE");
    try (reader) {
      releases.useThis();
      nodes.forEach(ChildProcess::restart);
      eventually(
          () -> {
            assertThat(
                    refusal(
                        replica,
                        "SELECT 1 / count(*) FROM tidemark_data.upgrade WHERE prepared = "
                            + LAYOUT))
                .as(replication.cluster()::logTails)
                .isEmpty();
          });
      if (single) {
        assertThat(replica.value("SELECT count(*) FROM accounts")).isEqualTo("200");
      }
      if (single && release != Release.FIRST) {
        // Until format 7, nothing says yet whether the function is that of the cut-off.
        String report = "SET tidemark.as_of = eve; SELECT tidemark.consistent_lsn(); SELECT fee()";
        assertThat(refusal(replica, report)).isEqualTo(release == Release.SECOND ? "40001" : "");
      }
      nodes.forEach(ChildProcess::kill);
    }
    assertThat(isUpgraded(replica)).isFalse();
    releases.use(release);
    ChildProcess older = nodes.get(nodes.size() - 1);
    older.restart();
    assertThat(finish(older, 2)).contains("is from a newer release of Tidemark");
    releases.useThis();
    nodes.forEach(ChildProcess::restart);
  }

  /** The query's value, read as the documents say. */
  static String atCutoff(Database replica, String cutoff, String query) throws SQLException {
    try (Connection connection = replica.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET tidemark.as_of = '%s'".formatted(cutoff));
      statement.execute("SELECT tidemark.consistent_lsn()");
      try (ResultSet rows = statement.executeQuery(query)) {
        rows.next();
        return rows.getString(1);
      }
    }
  }

  static boolean isUpgraded(Database server) {
    return server
        .value(
            "SELECT to_regclass('tidemark_data.upgrade') IS NULL AND format = "
                + LAYOUT
                + " FROM tidemark_data."
                + (refusal(server, "TABLE tidemark_data.head").isEmpty() ? "head" : "setup"))
        .equals("t");
  }

  /**
   * The slot and the triggers, the storage with a row that nothing changes, the views and a grant.
   */
  private static List<String> whatMustStay(Database source, List<Database> servers) {
    List<String> facts =
        new ArrayList<>(
            source.rows("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"));
    facts.addAll(source.rows("SELECT evtfoid FROM pg_event_trigger WHERE evtname ~ '_end$'"));
    for (Database server : servers) {
      facts.addAll(
          server.rows(
              "SELECT relname, oid, relfilenode FROM pg_class WHERE relname !~ 'closed|^pg_' AND"
                  + " (relname ~ '^(current|undo)_' OR relnamespace = 'public'::regnamespace) ORDER"
                  + " BY 1"));
      if (!refusal(server, "TABLE tidemark_data.head").isEmpty()) {
        facts.addAll(
            server.rows(
                "SELECT id, xmin FROM %s WHERE id > 190 ORDER BY 1"
                    .formatted(Copies.currentTable(server, "accounts"))));
      }
    }
    facts.add(
        servers
            .get(0)
            .value("SELECT has_table_privilege('pg_monitor', 'altered_before', 'SELECT')"));
    return facts;
  }

  private static void assertSameSchemas(
      Database source, String slot, List<Database> servers, List<Database> freshServers) {
    String freshSlot =
        source.value(
            "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary AND slot_name <> '"
                + slot
                + "'");
    List<String> differences =
        new ArrayList<>(
            InstalledSchema.ofSource(source, slot)
                .differencesFrom(InstalledSchema.ofSource(source, freshSlot)));
    for (int i = 0; i < servers.size(); i++) {
      differences.addAll(
          InstalledSchema.ofReplica(servers.get(i))
              .differencesFrom(InstalledSchema.ofReplica(freshServers.get(i))));
    }
    assertThat(differences).as("what needs a step; see the package base.migration").isEmpty();
  }
}
