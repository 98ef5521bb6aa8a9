package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;

/** What is known before a promotion, and that its shortcuts give what the long way does. */
class QuickPromotionTest {
  private static final String SCHEMA =
      """
      CREATE ROLE app; CREATE ROLE mallory; CREATE CAST (point AS int) WITH INOUT; CREATE SEQUENCE tickets;
      CREATE TABLE big (id int PRIMARY KEY, code int NOT NULL UNIQUE, tag text UNIQUE NULLS NOT DISTINCT);
      CREATE UNIQUE INDEX folded ON big (lower(tag)); COMMENT ON TABLE big IS 'large';
      INSERT INTO big SELECT i, i, nullif('t' || i, 't1') FROM generate_series(1, 20000) i;
      CREATE TABLE days (day int PRIMARY KEY, v int NOT NULL) PARTITION BY RANGE (day);
      CREATE TABLE early PARTITION OF days FOR VALUES FROM (1) TO (30000);
      INSERT INTO days SELECT id, 0 FROM big;
      ALTER TABLE big OWNER TO app; ALTER TABLE days OWNER TO app; ALTER TABLE early OWNER TO app;
      DO $$ BEGIN FOR i IN 1..40 LOOP EXECUTE format(
        'CREATE TABLE t%s (id serial PRIMARY KEY, code int NOT NULL DEFAULT 1 CHECK (code > 0) REFERENCES big (code));
         CREATE VIEW v%1$s AS TABLE t%1$s; CREATE FUNCTION f%1$s() RETURNS int LANGUAGE sql AS ''SELECT 1'';
         ALTER TABLE t%1$s OWNER TO app; ALTER VIEW v%1$s OWNER TO app; ALTER FUNCTION f%1$s OWNER TO app', i);
      END LOOP; END $$
      """;

  /** A check that the source's definitions do not show, as a table's new owner could add one. */
  private static final String TRAP =
      """
      CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        IF current_user <> 'app' AND to_regclass('tidemark.promotion') IS NOT NULL THEN RAISE 'sprung'; END IF;
        RETURN true;
      END $$;
      ALTER TABLE %s ADD CHECK (trap())
      """;

  private static final String INDEX_FILES =
      "SELECT pg_relation_filenode(indexrelid) FROM pg_index WHERE indrelid = '%s'::regclass ORDER BY 1";

  @Test
  void aDryRunListsEveryObstacleAndThePromotionBuildsNoIndex() {
    Promotions.onOneServer(
        SCHEMA,
        replication -> {
          Database replica = replication.replica();
          LocalCluster cluster = replication.cluster();
          replica.execute("CREATE SEQUENCE tickets; ALTER SEQUENCE tickets OWNER TO mallory");
          String clash =
              "sequence public.tickets on the replica has the name of one of the source's objects";

          assertThat(finish(cluster.command("promote", "--dry-run"), 1))
              .contains(
                  clash,
                  "cast from point to integer",
                  "would not equal the source",
                  "s without writes");
          assertThat(finish(cluster.command("check"), 0)).contains("would fail: " + clash);
          eventually(
              () -> assertThat(cluster.status().path("warnings").toString()).contains(clash));
          replication.assertSameAfter("INSERT INTO t1 DEFAULT VALUES; DROP CAST (point AS int)");

          replica.execute("DROP SEQUENCE tickets", TRAP.formatted(currentTable(replica, "t2")));
          assertThat(finish(cluster.command("promote", "--dry-run", "--json"), 0))
              .contains("\"problems\":[]", "\"left_out\":[]")
              .doesNotContain("replica's own");
          List<String> files = replica.rows(INDEX_FILES.formatted(currentTable(replica, "big")));

          assertThat(Promotions.promote(cluster).leftOut()).isEmpty();

          assertThat(replica.rows(INDEX_FILES.formatted("big"))).hasSize(4).isEqualTo(files);
          for (String row : List.of("1, 'new'", "0, NULL", "0, 'T2'")) {
            assertThat(refusal(replica, "INSERT INTO big VALUES (0, " + row + ")"))
                .isEqualTo("23505");
          }
          replica.execute(
              "INSERT INTO big VALUES (0, 1, 'new') ON CONFLICT (code) DO NOTHING",
              "DROP FUNCTION trap CASCADE");
          String transactions =
              """
              SELECT xmin::text FROM pg_description WHERE objoid = 'big'::regclass
              UNION SELECT xmin::text FROM tidemark.promotion_step WHERE subject = 'the comment on public.big'
              """;
          assertThat(replica.rows(transactions)).as("a step commits with its record").hasSize(1);
          Promotions.assertSameSchema(replica, replication.source());
        });
  }

  @Test
  void aDryRunForeseesWhatNeedsAnExcludedTable() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE drafts (id int)",
        "CREATE VIEW v AS TABLE drafts; CREATE VIEW w AS TABLE v; CREATE VIEW fine AS TABLE t");
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.set("exclude", "[\"public.drafts\"]"))) {
      replication.catchUp();

      String forecast =
          finish(
              replication
                  .cluster()
                  .command("promote", "--dry-run", "--accept=without:table public.drafts"),
              1);

      assertThat(forecast)
          .contains("without:view public.v", "without:view public.w")
          .doesNotContain("fine");
    }
  }
}
