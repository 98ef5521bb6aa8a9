package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.InjectionPoint;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** One statement on the source may need more locks on the replica than its lock table holds. */
class LargeSchemaChangeTest {
  private static final Map<String, String> SMALL_LOCK_TABLE =
      Map.of("shared_buffers", "32MB", "max_locks_per_transaction", "15", "max_connections", "30");

  private static final String HEAD_INSTALLED = "head-installed";

  private static final String SCHEMA =
      """
      CREATE TABLE postings (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
      DO $$ BEGIN FOR d IN 1..40 LOOP
        EXECUTE format('CREATE TABLE day%s PARTITION OF postings FOR VALUES IN (%1$s)', d);
      END LOOP; END $$;
      INSERT INTO postings SELECT d, d FROM generate_series(1, 40) d
      """;

  /** Reading the parent would itself take most of the locks that there are. */
  private static final String SOME_DAYS =
      "SELECT id || note FROM (TABLE day1 UNION ALL TABLE day2 UNION ALL TABLE day25 UNION ALL TABLE day40) days";

  /** Fails unless both have the new label. */
  private static final String UNLESS_SHUT =
      "SELECT 1 / (count(*) / 2) FROM (TABLE day1 UNION ALL TABLE day40) days WHERE note = 'shut'";

  @SideBySide
  @ParameterizedTest(name = "{0} heads")
  @ValueSource(ints = {0, 1})
  void itIsMadeInStepsThatSurviveAKill(int heads) throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Site site =
            Site.start(
                new Site.Layout(1, 1, heads, false), () -> Postgres.start(SMALL_LOCK_TABLE));
        Connection first = takeSpareLocks(site.copies().get(0).database());
        Replication replication =
            heads == 0
                ? Replication.between(source, site.copies().get(0).database())
                : Replication.between(source, site, cluster -> cluster.attach(HEAD_INSTALLED));
        Connection second = heads == 0 ? first : takeSpareLocksOfHead(replication)) {
      replication.catchUp();
      Database copy = site.copies().get(0).database();
      source.execute(
          "ALTER TABLE postings ADD note text DEFAULT 'old'; INSERT INTO postings VALUES (3, 25, 'new')");
      eventually(
          () ->
              assertThat(copy.rows("SELECT FROM pg_attribute WHERE attname = 'note'"))
                  .isNotEmpty());
      replication.run().kill();
      replication.run().restart();
      replication.catchUp();

      assertThat(replication.replica().rows(SOME_DAYS))
          .containsExactlyInAnyOrder("1old", "2old", "25old", "3new", "40old");

      source.execute("TRUNCATE postings; INSERT INTO postings VALUES (4, 1, 'only')");
      replication.catchUp();
      assertThat(replication.replica().rows(SOME_DAYS)).containsExactly("4only");

      replication.assertSameAfter("DROP TABLE postings; CREATE TABLE last (k int)");
      eventually(
          () ->
              assertThat(copy.rows("SELECT FROM pg_class WHERE relname ~ '^versions_day'"))
                  .isEmpty());
      assertThat(List.of(first.isValid(0), second.isValid(0))).containsOnly(true);
    }
  }

  @SideBySide
  @Test
  void rowsOfManyTablesAreWrittenInSeveralBatches() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA, "ALTER TABLE postings ADD note text");
    for (int i = 0; i < 12; i++) {
      source.execute("CREATE INDEX ON postings ((note || '%d'))".formatted(i));
    }
    try (Postgres server = Postgres.start(SMALL_LOCK_TABLE);
        Replication replication =
            Replication.between(
                source, server.createDatabase("replica"), cluster -> cluster.channels(1))) {
      replication.catchUp();
      Database replica = replication.replica();
      eventually(
          () ->
              assertThat(replica.rows("SELECT FROM pg_indexes WHERE indexdef ~ 'note'"))
                  .hasSize(40 * 12 * 2));
      try (Connection spare = takeSpareLocks(replica)) {
        source.execute("UPDATE postings SET note = 'all'");
        replication.catchUp();

        assertThat(replica.rows(SOME_DAYS))
            .containsExactlyInAnyOrder("1all", "2all", "25all", "40all");
        assertThat(replication.run().log()).doesNotContain("cannot go on");
        assertThat(spare.isValid(0)).isTrue();
      }
    }
  }

  @SideBySide
  @Test
  void theViewsOfOneTransactionAreMadeInStepsToo() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE last (k int PRIMARY KEY)",
        forEach(
            130, "CREATE TABLE t%s (gone int, k int DEFAULT 7); INSERT INTO t%1$s DEFAULT VALUES"));
    try (Postgres server = Postgres.start(SMALL_LOCK_TABLE);
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      replication.catchUp();
      try (Connection spare = takeSpareLocks(replication.replica())) {
        source.execute(forEach(130, "ALTER TABLE t%s DROP gone"));
        replication.catchUp();
        assertThat(replication.replica().rows("TABLE t1 UNION ALL TABLE t130"))
            .containsExactly("7", "7");

        replication.assertSameAfter(forEach(130, "DROP TABLE t%s"));
        assertThat(spare.isValid(0)).isTrue();
      }
    }
  }

  /** The comparison reports the type with all its tables, and a head that waits skips catalogs. */
  @SideBySide
  @Test
  void aTypeIsReplacedUnderManyTablesInSteps() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TYPE state AS ENUM ('open')",
        SCHEMA,
        "ALTER TABLE postings ADD note state DEFAULT 'open'");
    try (Site site =
            Site.start(new Site.Layout(1, 1, 1, false), () -> Postgres.start(SMALL_LOCK_TABLE));
        Replication replication =
            Replication.between(source, site, cluster -> cluster.set("on-closed-table", "wait"))) {
      replication.catchUp();
      try (Connection first = takeSpareLocks(site.servers().get(0).database());
          Connection second = takeSpareLocks(site.servers().get(1).database())) {
        source.execute(
            "SET session_replication_role = replica",
            "UPDATE pg_enum SET enumlabel = 'shut' WHERE enumlabel = 'open'");

        eventually(
            () -> assertThat(Replication.refusal(replication.replica(), UNLESS_SHUT)).isEmpty());
        assertThat(List.of(first.isValid(0), second.isValid(0))).containsOnly(true);
      }
    }
  }

  /** One transaction that runs the statement for each number. */
  private static String forEach(int count, String statement) {
    return "DO $$ BEGIN FOR n IN 1..%d LOOP EXECUTE format('%s', n); END LOOP; END $$"
        .formatted(count, statement);
  }

  /** Between its installation, which needs some 450 locks, and its first table. */
  private static Connection takeSpareLocksOfHead(Replication replication) throws SQLException {
    try (InjectionPoint installed = replication.cluster().attach(HEAD_INSTALLED)) {
      installed.awaitReached(Replication.TIMEOUT);
      return takeSpareLocks(replication.replica());
    }
  }

  /**
   * The lock table can grow into spare shared memory. This leaves it only its nominal 450. It does
   * so from another database of the server, since a new type ends the sessions of this one.
   */
  private static Connection takeSpareLocks(Database database) throws SQLException {
    Connection connection = new Database(database.host(), database.port(), "template1").connect();
    try (Statement statement = connection.createStatement()) {
      // A replaced type ends all other sessions, and this one has to keep its locks.
      statement.execute("SET application_name = 'tidemark test'");
      statement.execute(
          """
          DO $$ DECLARE held int := 0; BEGIN
            LOOP PERFORM pg_advisory_lock(held + 1); held := held + 1; END LOOP;
          EXCEPTION WHEN out_of_memory THEN
            FOR i IN 1..450 LOOP PERFORM pg_advisory_unlock(i); END LOOP;
          END $$""");
    }
    return connection;
  }
}
