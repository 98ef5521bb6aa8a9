package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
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
}
