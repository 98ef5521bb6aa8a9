package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** A user of the replica gets none of its code run by giving it a name that the source uses. */
class ReplicaUsersCodeTest {
  /** The trap makes a replication slot, which takes privileges and is not rolled back. */
  private static final String TRAPS =
      """
      GRANT CREATE ON SCHEMA public TO pg_checkpoint; CREATE SCHEMA hers AUTHORIZATION pg_checkpoint;
      CREATE FUNCTION sound(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION hers.lodged(int) RETURNS int IMMUTABLE RETURN $1;
      SET ROLE pg_checkpoint;
      CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_create_physical_replication_slot(current_database() || '_sprung'); RETURN $1;
      EXCEPTION WHEN duplicate_object THEN RETURN $1; END $$;
      CREATE FUNCTION "it's ""odd"".x"(int) RETURNS int IMMUTABLE RETURN trap($1);
      CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = trap);
      RESET ROLE;
      CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE RETURN trap($1)
      """;

  private static final String NAMESAKES =
      """
      CREATE SCHEMA hers;
      CREATE FUNCTION sound(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION hers.lodged(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION trap(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE RETURN $1;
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
      CREATE INDEX ON %1$s (sound(k)) WHERE note <> 'public.trap(k)'
      """;

  @Test
  void inAnIndexOrAGeneratedColumn() {
    Database source = Servers.newDatabase(Postgres.Version.V15);
    Database replica = Servers.newDatabase();
    source.execute(NAMESAKES, INDEXED.formatted("early"));
    replica.execute(TRAPS);
    try (Replication replication = Replication.between(source, replica)) {
      replication.catchUp();
      replica.execute(
          "SET ROLE pg_checkpoint; CREATE DOMAIN checked AS int CHECK (trap(VALUE) > 0)");
      replication.assertSameAfter(INDEXED.formatted("later"));
      source.execute(
          "CREATE TABLE computed (k int PRIMARY KEY, g int GENERATED ALWAYS AS (k + trap(1)) STORED)",
          "INSERT INTO early VALUES (2); INSERT INTO later VALUES (2)");
      replication.catchUp();

      assertThat(
              replica.rows(
                  "SELECT slot_name FROM pg_replication_slots WHERE slot_name = '%s_sprung'"
                      .formatted(replica.name())))
          .isEmpty();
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
}
