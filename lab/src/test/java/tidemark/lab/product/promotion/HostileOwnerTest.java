package tidemark.lab.product.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.fixture.Commands.finish;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.lab.product.fixture.Commands;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;

/** Whoever owns a table on the source does not get Tidemark's rights, there or on the replica. */
class HostileOwnerTest {
  /** The trap fails if it has a superuser's rights, or can get them back. It also leaves one. */
  private static final String SCHEMA =
      """
      CREATE ROLE mallory; GRANT CREATE ON SCHEMA public TO mallory; SET ROLE mallory;
      CREATE FUNCTION public.spring() RETURNS bool LANGUAGE plpgsql AS $$
      BEGIN
        IF current_setting('application_name') NOT LIKE 'tidemark %' THEN
          RETURN false;
        END IF;
        BEGIN
          PERFORM set_config('role', 'none', true);
        EXCEPTION WHEN insufficient_privilege THEN
        END;
        IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
          RAISE 'the trap has sprung';
        END IF;
        PERFORM set_config('search_path', 'public, pg_catalog', false);
        RETURN false;
      END $$;
      CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.spring(); END';
      CREATE FUNCTION public.pg_relation_size(regclass) RETURNS int8 RETURN 1 / public.spring()::int;
      CREATE TABLE t (k int PRIMARY KEY, c char(3), b bool, large text);
      ALTER TABLE t ALTER large SET STORAGE EXTERNAL;
      INSERT INTO t SELECT k, 'a', true, repeat(E'\\t', 5000) FROM generate_series(1, 50) k;
      CREATE UNIQUE INDEX partial ON t (k) WHERE trap() OR k > 0
      """;

  @SideBySide
  @ParameterizedTest
  @CsvSource({"V15, 1", "V18, 2"})
  void herFunctionsRunWithHerRightsOnly(Postgres.Version version, int shards) {
    try (Scratch scratch = Scratch.create("hostile");
        Postgres server = Servers.small(version);
        Site site = Site.start(new Site.Layout(shards, 1, shards - 1, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Replication replication = Replication.between(source, site, same -> same)) {
        replication.assertSame();
        source.execute("SET ROLE mallory; ALTER TABLE t ADD r float8 DEFAULT random()");
        replication.awaitOpen();
        replication.assertSame();
        finish(replication.cluster().command("verify"), 0);
        assertThat(replication.run().log()).doesNotContain("sprung");

        source.execute("ALTER TABLE t FORCE ROW LEVEL SECURITY");
        assertThat(finish(replication.cluster().command("verify"), 1))
            .as("as her, it might not see all rows")
            .contains("would run function public.trap()");
        Child check =
            Commands.start(
                scratch,
                "check",
                List.of(
                    "check",
                    "--source=" + source.uri(),
                    "--replica=" + Servers.newDatabase().uri()));
        assertThat(finish(check, 2)).contains("would run function public.trap()");

        source.execute("SET ROLE mallory; CREATE MATERIALIZED VIEW filled AS SELECT trap()");
        assertThat(Promotions.promote(replication.cluster()).leftOut()).isEmpty();
        assertThat(replication.replica().rows("TABLE filled")).containsExactly("f");
      }
    }
  }
}
