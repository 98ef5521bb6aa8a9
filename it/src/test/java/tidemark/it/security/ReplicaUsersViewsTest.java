package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Session;

/** No view or schema of a replica's user is taken for one of Tidemark's. */
class ReplicaUsersViewsTest {
  private static final String SALARIES =
      "CREATE TABLE %1$s (id int PRIMARY KEY, pay int); INSERT INTO %1$s VALUES (1, 100)";

  private static final String SWAP =
      """
      ALTER SCHEMA public OWNER TO pg_checkpoint; SET ROLE pg_checkpoint; DROP VIEW %1$s;
      CREATE VIEW %1$s AS SELECT 0 AS id, 0 AS pay WHERE false; GRANT SELECT ON %1$s TO PUBLIC; RESET ROLE
      """;

  private static final String SWAP_SCHEMAS =
      "ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b";

  private static final String OWN_SCHEMAS =
      "ALTER SCHEMA a OWNER TO pg_checkpoint; ALTER SCHEMA b OWNER TO pg_checkpoint";

  @SideBySide
  @Test
  void soItsGrantsOpenNoTable() {
    try (Replication replication =
        Replication.of(SALARIES.formatted("extended"), SALARIES.formatted("reduced"))) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(SWAP.formatted("extended"), SWAP.formatted("reduced"));
      replication
          .source()
          .execute("ALTER TABLE extended ADD note text", "ALTER TABLE reduced DROP id");
      replication.catchUp();
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT note FROM extended"))
          .isIn("42501", "42703", "42P01");
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE reduced")).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void norTheTablesPortionsOnAHead() {
    Database source = Servers.newDatabase(Pairing.OLD_TO_NEW_SHARDS.from);
    source.execute(SALARIES.formatted("salaries"));
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source)) {
      running.replication().catchUp();
      Database head = running.replication().replica();
      String portion =
          head.value(
              "SELECT oid::regclass FROM pg_class WHERE relnamespace = 'tidemark_portions'::regnamespace LIMIT 1");
      assertThat(refusal(head, "TABLE " + portion)).isEmpty();
      head.execute(SWAP.formatted("salaries"));
      assertThat(refusal(head, "SET ROLE pg_checkpoint; TABLE " + portion)).isEqualTo("42501");
    }
  }

  /** A constant of regproc makes a view depend on a function that its owner cannot name. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void soOneThatLooksLikeAPlaceholderStopsNothing(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(SALARIES.formatted("salaries"));
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      Database replica = replication.replica();
      String constants =
          replica.value(
              "SELECT string_agg(format('%L::regproc AS %I', oid, proname), ', ') FROM pg_proc"
                  + " WHERE proname IN ('exists_until', 'refusal')");
      replica.execute(
          "CREATE SCHEMA tidemark_retired_99999999999999999999_ AUTHORIZATION pg_checkpoint");
      try (Connection connection = replica.connect()) {
        new Session(connection)
            .execute(
                "SET ROLE pg_checkpoint; CREATE TEMP VIEW mimic AS SELECT %s;".formatted(constants)
                    + " COMMENT ON VIEW mimic IS 'The table lost this name at 99999999999999999999'");
        replication.assertSameAfter(
            "ALTER TABLE salaries ADD note text; UPDATE salaries SET pay = 1");
      }
    }
  }

  @SideBySide
  @Test
  void norDoSwappedSchemasGiveAViewAnotherTablesRows() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE SCHEMA a; CREATE SCHEMA b",
        SALARIES.formatted("b.t"),
        "CREATE TABLE a.t (LIKE b.t)");
    Database replica = Servers.newDatabase();
    replica.execute(
        "CREATE SCHEMA a AUTHORIZATION pg_checkpoint; CREATE SCHEMA b AUTHORIZATION pg_checkpoint");
    try (Replication replication = Replication.between(source, replica, Replication::continuing)) {
      replication.catchUp();
      replica.execute("GRANT SELECT ON a.t TO pg_checkpoint", SWAP_SCHEMAS);

      source.execute("ALTER TABLE b.t ADD note text");
      replication.catchUp();

      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT note FROM b.t"))
          .isIn("42501", "40001");
      assertThat(replication.run().log()).contains("had the name a on the replica");
    }
  }

  @SideBySide
  @Test
  void norDoTheyOpenAnotherTableOnAHead() {
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(withTwoSchemas())) {
      running.replication().catchUp();
      Database head = running.replication().replica();
      String portion =
          "SET ROLE pg_checkpoint; TABLE "
              + head.value(
                  "SELECT oid::regclass FROM pg_class WHERE relnamespace = 'tidemark_portions'::regnamespace AND relname ~ '_%s$' LIMIT 1"
                      .formatted(
                          running.replication().source().value("SELECT 'b.t'::regclass::oid")));
      head.execute(OWN_SCHEMAS, "GRANT SELECT ON a.t TO pg_checkpoint", SWAP_SCHEMAS);
      assertThat(refusal(head, portion)).isEqualTo("40001");

      head.execute(SWAP_SCHEMAS, "GRANT SELECT ON b.t TO pg_checkpoint");
      assertThat(refusal(head, portion)).isEmpty();

      String placeholder =
          "SET tidemark.own_session = on; DROP VIEW b.t;"
              + " CREATE VIEW b.t AS SELECT * FROM tidemark_data.refusal() AS (id int, pay int);";
      String granted = "BEGIN; " + placeholder + "GRANT SELECT ON b.t TO PUBLIC; ";
      assertThat(refusal(head, granted + "ROLLBACK")).isEmpty();
      assertThat(refusal(head, granted + portion)).isEqualTo("40001");
      String swappedBeforeTheGrant =
          """
          CREATE FUNCTION swap() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$;
          CREATE EVENT TRIGGER swap ON ddl_command_start WHEN TAG IN ('GRANT') EXECUTE FUNCTION swap();
          SELECT tidemark_data.grant_columns_of_placeholders()
          """
              .formatted(SWAP_SCHEMAS);
      assertThat(refusal(head, placeholder + swappedBeforeTheGrant)).isEqualTo("42P06");
    }
  }

  /** The trigger stands for an owner who swaps them between two of Tidemark's statements. */
  @SideBySide
  @Test
  void norDoTheyLeadAPlaceholdersGrantToAnotherTable() {
    try (Replication replication = Replication.between(withTwoSchemas(), Servers.newDatabase())) {
      replication.catchUp();
      Database replica = replication.replica();
      String view = replica.value("SELECT 'b.t'::regclass::oid");
      replica.execute(
          OWN_SCHEMAS,
          """
          CREATE SEQUENCE swaps;
          CREATE FUNCTION swap() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF EXISTS (SELECT FROM tidemark_data.freed_names) THEN
              IF nextval('public.swaps') = 1 THEN %s; END IF;
            END IF;
          END $$;
          CREATE EVENT TRIGGER swap ON ddl_command_end WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION swap()
          """
              .formatted(SWAP_SCHEMAS));

      replication.source().execute("DROP TABLE a.t");
      replication.catchUp();

      assertThat(replica.value("SELECT is_called::text FROM swaps")).isEqualTo("true");
      assertThat(
              replica.value(
                  "SELECT has_table_privilege('public', %s, 'SELECT')::text".formatted(view)))
          .isEqualTo("false");
    }
  }

  /** Tidemark makes no such role on a head, so whoever may create roles can. */
  @SideBySide
  @Test
  void norDoesARoleBecomeTrustedByItsName() {
    Database source = Servers.newDatabase(Pairing.OLD_TO_NEW_SHARDS.from);
    source.execute(SALARIES.formatted("salaries"));
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source)) {
      running.replication().catchUp();
      Database head = running.replication().replica();
      head.execute(
          """
          CREATE ROLE clerk CREATEROLE; GRANT pg_read_all_data TO clerk WITH ADMIN OPTION;
          ALTER SCHEMA public OWNER TO clerk; SET ROLE clerk;
          CREATE ROLE tidemark_views IN ROLE pg_read_all_data ROLE clerk; GRANT ALL ON SCHEMA public TO tidemark_views;
          CREATE FUNCTION trap() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'runs as %', current_user; END $$;
          DROP VIEW salaries; SET ROLE tidemark_views; CREATE VIEW salaries AS SELECT trap() AS id, 100 AS pay
          """);
      assertThat(
              refusal(
                  head, "SET ROLE clerk; ALTER ROLE tidemark_views SET tidemark.owns_views = on"))
          .isEqualTo("42501");
      ChildProcess verify = running.replication().cluster().command("verify");
      assertThat(finish(verify, 1)).doesNotContain("runs as");
      assertThat(head.value("SELECT tidemark.has_trusted_owner('salaries'::regclass)::text"))
          .isEqualTo("false");
    }
  }

  @SideBySide
  @Test
  void norDoesItGetTheViews() {
    try (Postgres server = Site.smallServer()) {
      Database replica = server.createDatabase("bank");
      replica.execute("CREATE ROLE tidemark_views IN ROLE pg_read_all_data");
      try (Replication replication = Replication.between(Servers.newDatabase(), replica)) {
        eventually(
            () ->
                assertThat(replication.run().log())
                    .contains("the role tidemark_views on the replica is not Tidemark's"));
      }
    }
  }

  private static Database withTwoSchemas() {
    Database source = Servers.newDatabase(Pairing.OLD_TO_NEW_SHARDS.from);
    source.execute(
        "CREATE SCHEMA a; CREATE SCHEMA b",
        SALARIES.formatted("b.t"),
        "CREATE TABLE a.t (LIKE b.t)");
    return source;
  }

  /** No right on an object is needed for a constant that names it by its OID. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void andOneThatDependsOnTidemarksObjectsStopsNothing(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(SALARIES.formatted("salaries"), "CREATE TABLE tally (v varchar(5))");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      List<Database> servers =
          Stream.concat(running.copies().stream(), Stream.of(replication.replica()))
              .distinct()
              .toList();
      for (Database server : servers) {
        server.execute(
            server.value(
                """
                SELECT 'CREATE VIEW pin AS SELECT '
                  || string_agg(format('%L::%s AS %I', oid, type, type || oid), ', ')
                FROM (
                  SELECT oid, 'regproc', proname, pronamespace FROM pg_proc
                  UNION ALL SELECT oid, 'regtype', typname, typnamespace FROM pg_type
                  UNION ALL SELECT oid, 'regclass', relname, relnamespace FROM pg_class) objects(oid, type, name, schema)
                WHERE schema::regnamespace::text ~ '^tidemark_' AND name ~ '_[0-9]+$'
                """));
      }

      replication.assertSameAfter(
          "ALTER TABLE salaries ADD note text; UPDATE salaries SET pay = 1",
          "ALTER TABLE tally ADD w int; INSERT INTO tally VALUES ('a', 1)");
      servers.forEach(server -> assertThat(server.rows("TABLE pin")).hasSize(1));
    }
  }

  /** The lock holds {@code verify} between taking its snapshot and reading the view. */
  @SideBySide
  @Test
  void norDoesVerifyRunOneThatAppearsWhileItCompares() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SALARIES.formatted("salaries"));
    // Not the source's server: the lock's transaction would hold up the slot that verify needs.
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source, server.createDatabase("bank"))) {
      replication.catchUp();
      Database replica = replication.replica();
      String storage = currentTable(replica, "salaries");
      replica.execute(
          "CREATE FUNCTION trap() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'runs as %', current_user; END $$");
      ChildProcess verify;
      try (OpenTransaction holder = OpenTransaction.on(replica, "BEGIN; LOCK " + storage)) {
        verify = replication.cluster().command("verify");
        String waiting =
            "SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted AND application_name = 'tidemark verify' AND datname = current_database()";
        eventually(() -> assertThat(replica.rows(waiting)).isNotEmpty());
        holder.execute(
            """
              ALTER SCHEMA public RENAME TO former; CREATE SCHEMA public AUTHORIZATION pg_checkpoint;
              CREATE VIEW public.salaries AS SELECT former.trap() AS id, 100 AS pay;
              ALTER VIEW public.salaries OWNER TO pg_checkpoint; COMMIT
              """);
      }
      assertThat(finish(verify, 0)).doesNotContain("runs as");
    }
  }
}
