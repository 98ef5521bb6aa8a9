package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.onOneServer;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.it.promotion.Promotions.whatIsLeftOut;

import org.junit.jupiter.api.Test;
import tidemark.lab.rig.Database;
import tidemark.node.command.promote.PromotionReport;

/** What was copied to the replica by hand, and has gone stale, gives way to the source's. */
class CopiedByHandTest {
  private static final String REPORTS =
      """
      CREATE VIEW exposure AS SELECT sum(amount) AS total FROM loans;
      CREATE VIEW "Above" AS TABLE exposure;
      CREATE MATERIALIZED VIEW frozen AS TABLE exposure;
      CREATE VIEW unmade AS SELECT true AS same;
      CREATE TYPE pair AS (a int);
      CREATE FUNCTION breadth(pair) RETURNS int LANGUAGE sql AS 'SELECT length($1::text)';
      CREATE FUNCTION large() RETURNS SETOF loans LANGUAGE sql AS 'SELECT * FROM loans WHERE amount > 500';
      CREATE FUNCTION totals() RETURNS SETOF exposure LANGUAGE sql AS 'TABLE exposure';
      CREATE AGGREGATE added(int) (SFUNC = int4pl, STYPE = int, INITCOND = 0);
      """;

  private static final String WITHOUT_THE_CARRIED_ONES =
      "DROP VIEW exposure, unmade CASCADE; DROP TYPE pair CASCADE; DROP ROUTINE large, added;";

  private static final String MIGRATION =
      """
      CREATE OR REPLACE VIEW exposure AS SELECT sum(amount) * 2 AS total FROM loans;
      REFRESH MATERIALIZED VIEW frozen;
      ALTER TYPE pair ADD ATTRIBUTE b int;
      CREATE OR REPLACE AGGREGATE added(int) (SFUNC = int4pl, STYPE = int, INITCOND = 5);
      CREATE OPERATOR === (FUNCTION = int4ne, LEFTARG = int, RIGHTARG = int);
      CREATE OR REPLACE VIEW unmade AS SELECT 1 === 1 AS same
      """;

  @Test
  void theSourcesDefinitionsStandAndTheReplicasOwnViewsKeepTheirMeaning() {
    onOneServer(
        "CREATE TABLE loans (id int PRIMARY KEY, amount int); INSERT INTO loans VALUES (1, 100), (2, 900);"
            + REPORTS,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              WITHOUT_THE_CARRIED_ONES + REPORTS, "CREATE VIEW dashboard AS TABLE exposure");
          replication.source().execute(MIGRATION);

          PromotionReport report = promote(replication.cluster());

          assertThat(whatIsLeftOut(report))
              .as(report::text)
              .contains("view public.unmade")
              .allMatch(what -> what.matches(".*(unmade|===).*"));
          assertThat(
                  replica.value(
                      """
                      SELECT (TABLE exposure), (TABLE "Above"), (TABLE frozen), (SELECT total FROM totals()),
                        breadth('(1,2)'), (SELECT added(id) FROM large()), pg_typeof((SELECT large())), (TABLE dashboard)
                      """))
              .as(report::text)
              .isEqualTo("2000|2000|2000|2000|5|7|loans|1000");
          assertThat(refusal(replica, "TABLE unmade")).isEqualTo("42P01");
          assertThat(report.text()).contains("view public.exposure (");
        });
  }
}
