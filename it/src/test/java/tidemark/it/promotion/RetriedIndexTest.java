package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.promotion.Promotions.onOneServer;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.it.promotion.Promotions.whatIsLeftOut;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** A step that has built an index is rolled back, and succeeds when it is tried again. */
class RetriedIndexTest {
  private static final String FAIL_AT =
      """
      DROP EVENT TRIGGER IF EXISTS fail;
      CREATE EVENT TRIGGER fail ON %s WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION public.fail(); ALTER EVENT TRIGGER fail ENABLE ALWAYS""";

  /** The session stands for another of the promotion's, which runs a later step on that table. */
  @SideBySide
  @Test
  void aSessionThatKnewTheTableWithoutItDoesNotMakeItUnused() {
    onOneServer(
        Postgres.Version.OLDEST,
        """
        CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE TABLE loans (id int) PARTITION BY RANGE (id); CREATE INDEX by_id ON loans (id); RESET ROLE
        """,
        replication -> {
          Database replica = replication.replica();
          Promotions.awaitDefinitions(replication, replica);
          replication.run().kill();
          String[] options = {"--source-lost", "--replica=" + replica.uri()};
          replica.execute(
              "CREATE FUNCTION fail() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END'",
              FAIL_AT.formatted("ddl_command_start"));
          assertThat(whatIsLeftOut(promote(replication.cluster(), options)))
              .containsExactly("index public.by_id");

          try (OpenTransaction other =
              OpenTransaction.on(replica, "SELECT has_table_privilege('loans', 'SELECT')")) {
            replica.execute(FAIL_AT.formatted("ddl_command_end"));
            assertThat(promote(replication.cluster(), options).leftOut()).hasSize(1);
            replica.execute("DROP EVENT TRIGGER fail");
            assertThat(promote(replication.cluster(), options).leftOut()).isEmpty();
            other.execute("GRANT SELECT ON loans TO PUBLIC");
          } catch (SQLException e) {
            throw new AssertionError(e);
          }

          assertThat(
                  replica.value("SELECT relhasindex::text FROM pg_class WHERE relname = 'loans'"))
              .isEqualTo("true");
        });
  }
}
