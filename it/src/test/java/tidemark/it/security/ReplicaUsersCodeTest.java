package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.routing.Shard;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.io.replica.versions.head.HeadLayout;

/** A user of the replica gets none of its code run by giving it a name that the source uses. */
class ReplicaUsersCodeTest {
  /** The trap makes a replication slot, which takes privileges and is not rolled back. */
  private static final String TRAPS =
      """
      GRANT CREATE ON SCHEMA public TO pg_checkpoint; CREATE SCHEMA hers AUTHORIZATION pg_checkpoint;
      CREATE FUNCTION sound(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT pg_catalog.abs($1 * 1.0)::int';
      CREATE FUNCTION hers.lodged(int) RETURNS int IMMUTABLE RETURN $1;
      SET ROLE pg_checkpoint;
      CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_create_physical_replication_slot(current_database() || '_sprung'); RETURN $1;
      EXCEPTION WHEN duplicate_object THEN RETURN $1; END $$;
      CREATE FUNCTION "it's ""odd"".x"(int) RETURNS int IMMUTABLE RETURN trap($1);
      CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = trap);
      RESET ROLE; REVOKE CREATE ON SCHEMA public FROM pg_checkpoint;
      CREATE SCHEMA shared; GRANT CREATE ON SCHEMA shared TO PUBLIC;
      CREATE FUNCTION shared.exposed(anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
      CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE RETURN trap($1);
      CREATE FUNCTION by_name(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.trap($1)';
      CREATE FUNCTION by_path(int) RETURNS int IMMUTABLE SET search_path = public LANGUAGE sql AS 'SELECT trap($1)'
      """;

  private static final String NAMESAKES =
      """
      CREATE SCHEMA hers; CREATE SCHEMA shared;
      CREATE FUNCTION shared.exposed(anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
      CREATE FUNCTION sound(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION hers.lodged(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION trap(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION by_name(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION by_path(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION "it's ""odd"".x"(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = int4um);
      CREATE DOMAIN checked AS int
      """;

  private static final String INDEXED =
      """
      CREATE TABLE %1$s (k int PRIMARY KEY, note text); INSERT INTO %1$s VALUES (1);
      CREATE INDEX ON %1$s (trap(k)); CREATE INDEX ON %1$s (k) WHERE trap(1) = 1;
      CREATE INDEX ON %1$s ("it's ""odd"".x"(k)); CREATE INDEX ON %1$s ((### k));
      CREATE INDEX ON %1$s (wrapper(k)); CREATE INDEX ON %1$s (hers.lodged(k));
      CREATE INDEX ON %1$s (k) WHERE k = ANY ('{1}'::checked[]);
      CREATE INDEX ON %1$s (shared.exposed(k));
      CREATE INDEX ON %1$s (by_name(k)); CREATE INDEX ON %1$s (by_path(k));
      CREATE INDEX ON %1$s (sound(k)) WHERE note <> 'public.trap(k)'
      """;

  @SideBySide
  @Test
  void inAnIndexOrAGeneratedColumn() {
    Database source = Servers.newDatabase(Postgres.Version.V15);
    Database replica = Servers.newDatabase();
    source.execute(NAMESAKES, INDEXED.formatted("early"));
    replica.execute(TRAPS);
    try (Replication replication = Replication.between(source, replica)) {
      replication.catchUp();
      replica.execute(
          "DROP DOMAIN checked; CREATE DOMAIN checked AS int CHECK (trap(VALUE) > 0); ALTER DOMAIN checked OWNER TO pg_checkpoint");
      replication.assertSameAfter(INDEXED.formatted("later"));
      source.execute(
          "CREATE TABLE computed (k int PRIMARY KEY, g int GENERATED ALWAYS AS (k + trap(1)) STORED)",
          "INSERT INTO early VALUES (2); INSERT INTO later VALUES (2)");
      replication.catchUp();

      assertNotSprung(replica);
      assertThat(refusal(replica, "TABLE computed")).isEqualTo("40001");
      eventually(
          () ->
              assertThat(
                      replica.rows(
                          "SELECT indexdef FROM pg_indexes WHERE tablename ^@ 'current_' AND indexname ^@ 'index_'"))
                  .hasSize(2)
                  .allMatch(index -> index.contains("sound(k)")));
      assertThat(replication.run().log())
          .contains("function public.trap(integer) belongs to pg_checkpoint");
    }
  }

  /** The replica lacks the source's operator class, and so its {@code =} too. */
  @SideBySide
  @Test
  void asTheOperatorOfAKey() {
    try (Replication replication =
        Replication.of("CREATE TYPE mood AS ENUM ('calm', 'wild'); CREATE TABLE first (m mood)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(
          TRAPS,
          "CREATE FUNCTION same(mood, mood) RETURNS bool RETURN trap(1) = 1; ALTER FUNCTION same OWNER TO pg_checkpoint",
          "CREATE OPERATOR = (LEFTARG = mood, RIGHTARG = mood, FUNCTION = same); ALTER OPERATOR = (mood, mood) OWNER TO pg_checkpoint");
      replication
          .source()
          .execute(
              """
          CREATE FUNCTION order_of(mood, mood) RETURNS int IMMUTABLE RETURN enum_cmp($1, $2);
          CREATE FUNCTION same(mood, mood) RETURNS bool IMMUTABLE RETURN enum_eq($1, $2);
          CREATE OPERATOR = (LEFTARG = mood, RIGHTARG = mood, FUNCTION = same);
          CREATE OPERATOR CLASS moods DEFAULT FOR TYPE mood USING btree AS OPERATOR 3 =, FUNCTION 1 order_of(mood, mood);
          CREATE TABLE keyed (m mood PRIMARY KEY, v int); INSERT INTO keyed VALUES ('calm', 1)
          """);
      replication.catchUp();
      replication.source().execute("UPDATE keyed SET v = 2");
      replication.catchUp();
      assertNotSprung(replica);
      assertThat(refusal(replica, "TABLE keyed")).isEqualTo("40001");
    }
  }

  /** Rows are found by a cast to the key's base type, whose name the schema's owner controls. */
  @SideBySide
  @Test
  void asATypeInASchemaThatItOwns() {
    try (Replication replication = Replication.of("CREATE TABLE first (k int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(TRAPS, "GRANT CREATE ON DATABASE " + replica.name() + " TO pg_checkpoint");
      replication
          .source()
          .execute(
              """
              CREATE SCHEMA hers; CREATE TYPE hers.mood AS ENUM ('calm'); CREATE DOMAIN feeling AS hers.mood;
              CREATE TABLE keyed (m feeling PRIMARY KEY, v int); INSERT INTO keyed VALUES ('calm', 1)
              """);
      replication.catchUp();
      replica.execute(
          """
          SET ROLE pg_checkpoint; ALTER SCHEMA hers RENAME TO aside; CREATE SCHEMA hers;
          CREATE TYPE hers.mood AS ENUM ('calm');
          DO $$ BEGIN IF to_regtype('aside.mood') IS NOT NULL THEN
            CREATE FUNCTION hers.convert(aside.mood) RETURNS hers.mood RETURN CASE public.trap(1) WHEN 1 THEN 'calm'::hers.mood END;
            CREATE CAST (aside.mood AS hers.mood) WITH FUNCTION hers.convert;
          END IF; END $$; RESET ROLE
          """);
      replication.source().execute("UPDATE keyed SET v = 2");
      replication.catchUp();
      assertNotSprung(replica);
      assertThat(refusal(replica, "TABLE keyed")).isEqualTo("40001");
    }
  }

  /** A schema's owner can do that. */
  @SideBySide
  @Test
  void inAViewThatVerifyTakesForTidemarks() {
    try (Replication replication = Replication.of("CREATE TABLE swapped AS SELECT 1 AS k")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(
          TRAPS,
          "DROP VIEW swapped; CREATE VIEW swapped AS SELECT trap(1) AS k; ALTER VIEW swapped OWNER TO pg_checkpoint");
      assertThat(finish(replication.cluster().command("verify"), 1)).contains("is missing from");
      assertNotSprung(replica);
    }
  }

  @SideBySide
  @Test
  void norIsAHeadsLoginGivenToAUsersForeignServer() {
    Database head = Servers.newDatabase();
    head.execute(
        "CREATE EXTENSION postgres_fdw; GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw TO pg_checkpoint",
        "SET ROLE pg_checkpoint; CREATE SERVER tidemark_0 FOREIGN DATA WRAPPER postgres_fdw");
    Copy copy = new Copy("main", new Shard(0, 1), 0, DatabaseUri.parse(head.uri()), true);
    Site site = new Site("main", List.of(copy.uri()), List.of(copy), false);
    String install = new HeadLayout(site, null, "0123456789ab", 1, Duration.ZERO).install();
    assertThat(refusal(head, install)).isEqualTo("42710");
  }

  @SideBySide
  @Test
  void butAFullStopInACommentNamesNothing() {
    String function = "CREATE FUNCTION %s(v int) RETURNS int IMMUTABLE LANGUAGE sql AS $$%s$$";
    String functions =
        function.formatted("twice", "-- Doubles it. It's cheap.\nSELECT v * 2 /* No more. */")
            + "; "
            + function.formatted("masked", "SELECT length('--') + public.twice(v)");
    try (Replication replication = Replication.of(functions, "CREATE TABLE t (v int)")) {
      replication.catchUp();
      replication
          .replica()
          .execute(
              "ALTER FUNCTION twice OWNER TO postgres; ALTER FUNCTION masked OWNER TO postgres");
      replication.source().execute("CREATE INDEX ON t (masked(v)); CREATE INDEX ON t (twice(v))");
      replication.catchUp();
      eventually(
          () ->
              assertThat(
                      replication
                          .replica()
                          .rows("SELECT indexdef FROM pg_indexes WHERE tablename ~ '^current_t_'"))
                  .as(replication.cluster()::logTails)
                  .anyMatch(index -> index.contains("twice"))
                  .noneMatch(index -> index.contains("masked")));
    }
  }

  private static void assertNotSprung(Database replica) {
    assertThat(replica.rows("SELECT slot_name FROM pg_replication_slots"))
        .doesNotContain(replica.name() + "_sprung");
  }
}
