package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** Tidemark's functions run inside other roles' functions, and use no name that a user controls. */
class SearchPathTest {
  private static final String PAY =
      "CREATE TABLE pay (id int PRIMARY KEY, label text GENERATED ALWAYS AS ('no. ' || id::text) STORED)";

  /** Written as PostgreSQL's manual advises. */
  private static final String SERVICE =
      """
      CREATE ROLE mallory;
      CREATE FUNCTION public.service() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
        SET search_path = pg_catalog, pg_temp AS $$ BEGIN %s; END $$
      """;

  /** Temporary domains under the names of built-in types. Their check fails for any other role. */
  private static final String TRAP =
      """
      SET ROLE mallory;
      CREATE FUNCTION pg_temp.trap() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        IF current_user <> 'mallory' THEN RAISE 'mallory''s code runs as %', current_user; END IF;
        RETURN true;
      END $$;
      CREATE DOMAIN pg_temp.float8 AS pg_catalog.float8 CHECK (pg_temp.trap());
      CREATE DOMAIN pg_temp.int8 AS pg_catalog.int8 CHECK (pg_temp.trap());
      CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (pg_temp.trap())
      """;

  /** A table's functions, whose names end with its number, are called by workers alone. */
  private static final String OPEN_TO_A_USERS_NAMES =
      """
      SELECT proname FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
      WHERE nspname ~ '^tidemark' AND proname !~ '_[0-9]+$' AND (prosqlbody IS NULL OR prosecdef)
        AND prosrc NOT IN ('int8le', 'width_bucket_array') AND prosrc !~ '^SELECT [0-9]+$'
        AND NOT (proname = 'tags_show' -- It is called for each row, and may name only its arguments and built-in operators.
          AND prosrc ~ '^(BEGIN|RETURN|NOT|AND|OR|END|began|ended|hidden|OPERATOR[(]pg_catalog[.][<@=]+[)]|[0-9();[:space:]])*$')
        AND ('search_path=pg_catalog, pg_temp' = ANY (proconfig)) IS NOT TRUE
      """;

  @SideBySide
  @Test
  void noTemporaryTypeRunsInTheGuardsOfAHead() {
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
        Replication replication = replicate(site)) {
      replication.replica().execute(SERVICE.formatted("PERFORM FROM public.pay"));
      replication.replica().execute(TRAP, "SELECT service()");

      for (Site.Server server : site.servers()) {
        assertThat(server.database().rows(OPEN_TO_A_USERS_NAMES))
            .containsExactlyInAnyOrder("fan_out", "wait_for_lsn");
      }
    }
  }

  /** The user's own call comes first, and PL/pgSQL keeps the types that it found then. */
  @SideBySide
  @Test
  void noTemporaryTypeRunsInTheGuardsOfASingleServer() {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site)) {
      replication.replica().execute(SERVICE.formatted("PERFORM FROM public.pay"));
      replication.replica().execute(TRAP, "SELECT tidemark.consistent_lsn()", "SELECT service()");
    }
  }

  @SideBySide
  @Test
  void noTemporaryTypeRunsInAGeneratedColumnAfterAPromotion() {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site)) {
      finish(replication.cluster().command("promote", "--yes"), 0);

      replication.replica().execute(SERVICE.formatted("INSERT INTO public.pay VALUES (1)"));
      replication.replica().execute(TRAP, "SELECT service()");
      assertThat(replication.replica().value("SELECT label FROM pay")).isEqualTo("no. 1");
    }
  }

  private static Replication replicate(Site site) {
    Database source = Servers.newDatabase();
    source.execute(PAY);
    Replication replication = Replication.between(source, site, cluster -> cluster);
    replication.assertSame();
    return replication;
  }
}
