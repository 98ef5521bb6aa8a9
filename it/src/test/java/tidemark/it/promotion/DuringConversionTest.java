package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.promotion.Promotions.onOneServer;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.it.promotion.Promotions.whatIsLeftOut;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.node.command.promote.PromotionReport;

/** What a client of the replica, or a user's function, can do while the steps are being run. */
class DuringConversionTest {
  private static final String SCHEMA =
      """
      CREATE ROLE mallory; GRANT CREATE ON SCHEMA public TO mallory;
      CREATE TABLE accounts (id int PRIMARY KEY); COMMENT ON TABLE accounts IS 'Comes before owners and grants';
      """;

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"COMMENT", "ALTER VIEW"})
  void aViewThatTheSchemasOwnerSwapsInGetsNoOtherOwner(String moment) {
    onOneServer(
        SCHEMA + "CREATE VIEW shown AS TABLE accounts",
        replication -> {
          Database replica = replication.replica();
          replica.execute("ALTER DATABASE replica OWNER TO mallory");
          before(
              replica,
              moment,
              """
              IF current_query() ~ 'COMMENT ON TABLE public.accounts|ALTER VIEW public.shown OWNER' THEN
                SET ROLE mallory; DROP VIEW public.shown; CREATE VIEW public.shown AS SELECT rolname FROM pg_authid; RESET ROLE;
              END IF
              """);

          PromotionReport report = promote(replication.cluster());

          assertThat(
                  replica.rows(
                      "SELECT viewowner FROM pg_views WHERE viewname = 'shown' AND definition ~ 'authid'"))
              .doesNotContain("postgres");
          assertThat(whatIsLeftOut(report)).contains("the owner of public.shown");
        });
  }

  @SideBySide
  @Test
  void aSequenceIsNeverAtItsStart() {
    onOneServer(
        SCHEMA + "CREATE SEQUENCE tickets; SELECT setval('tickets', 500)",
        replication -> {
          Database replica = replication.replica();
          replica.execute("CREATE TABLE seen (ticket int)");
          before(replica, "COMMENT", "INSERT INTO public.seen VALUES (nextval('public.tickets'))");

          promote(replication.cluster());

          assertThat(replica.rows("TABLE seen UNION ALL SELECT nextval('tickets')"))
              .containsExactly("501", "502");
        });
  }

  @SideBySide
  @Test
  void aFunctionThatGivesRightsIsNeverOpenToAll() {
    String schema =
        """
        CREATE FUNCTION read_file(text) RETURNS text LANGUAGE internal STRICT AS 'pg_read_file_all';
        CREATE FUNCTION credit() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        REVOKE ALL ON FUNCTION read_file, credit FROM PUBLIC; ALTER TABLE accounts OWNER TO mallory;
        CREATE TRIGGER credit AFTER INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION credit()
        """;
    String open =
        "SELECT proname FROM pg_proc WHERE proname IN ('read_file', 'credit') AND has_function_privilege('mallory', oid, 'EXECUTE')";
    onOneServer(
        SCHEMA + schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute("CREATE TABLE seen (functions name[])");
          before(replica, "COMMENT", "INSERT INTO public.seen VALUES (ARRAY(" + open + "))");

          assertThat(promote(replication.cluster()).leftOut()).isEmpty();

          assertThat(replica.rows("TABLE seen")).containsExactly("{}");
          assertThat(replica.rows(open)).isEmpty();
        });
  }

  @SideBySide
  @Test
  void mentioningASchemaDoesNotOpenIt() {
    String schema =
        """
        CREATE SCHEMA vault; CREATE FUNCTION vault.code() RETURNS text SECURITY DEFINER RETURN 'open' || ' sesame';
        SET ROLE mallory;
        CREATE FUNCTION pry(int, text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
          'BEGIN RAISE ''%'', vault.code(); EXCEPTION WHEN insufficient_privilege THEN RETURN $1; END';
        CREATE TABLE hers (id int PRIMARY KEY); INSERT INTO hers VALUES (1); CREATE UNIQUE INDEX ON hers (pry(id, 'vault.'))
        """;
    onOneServer(
        SCHEMA + schema,
        replication -> assertThat(promote(replication.cluster()).leftOut()).isEmpty());
  }

  @SideBySide
  @Test
  void anErrorThatAFunctionChoosesStopsNothing() {
    String schema =
        """
        SET ROLE mallory;
        CREATE FUNCTION fail(state text) RETURNS bool LANGUAGE plpgsql AS $$
        BEGIN
          IF current_database() = 'source' THEN
            RETURN true;
          ELSIF state = 'XX000' THEN
            PERFORM pg_describe_object(1, 1, 0);
          END IF;
          RAISE USING ERRCODE = state;
        END $$;
        CREATE DOMAIN failing AS text CHECK (fail(VALUE)); CREATE TABLE hers (id int PRIMARY KEY);
        CREATE POLICY a ON hers USING ('{40001}'::failing[] IS NULL); CREATE POLICY b ON hers USING ('{55P03}'::failing[] IS NULL);
        CREATE POLICY c ON hers USING ('{08006}'::failing[] IS NULL); CREATE POLICY d ON hers USING ('{XX000}'::failing[] IS NULL)
        """;
    onOneServer(
        SCHEMA + schema,
        replication -> {
          assertThat(whatIsLeftOut(promote(replication.cluster())))
              .hasSize(4)
              .allMatch(what -> what.matches("policy . on public.hers"));
          replication.replica().execute("INSERT INTO accounts VALUES (1)");
        });
  }

  /** An event trigger stands in for a client that finds the right moment. */
  private static void before(Database replica, String command, String statement) {
    replica.execute(
        """
        CREATE FUNCTION meanwhile() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$;
        CREATE EVENT TRIGGER meanwhile ON ddl_command_start WHEN TAG IN ('%s') EXECUTE FUNCTION meanwhile();
        ALTER EVENT TRIGGER meanwhile ENABLE ALWAYS
        """
            .formatted(statement, command));
  }
}
