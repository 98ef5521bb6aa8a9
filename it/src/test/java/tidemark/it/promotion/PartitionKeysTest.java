package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.assertSameSchema;
import static tidemark.it.promotion.Promotions.awaitDefinitions;
import static tidemark.it.promotion.Promotions.onOneServer;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.it.promotion.Promotions.whatIsLeftOut;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.command.promote.PromotionReport;

/** Whatever the tables are like, a promotion ends writable, and no look-up misses its row. */
class PartitionKeysTest {
  private static final String OWN_CLASS =
      """
      CREATE OPERATOR CLASS same_ops FOR TYPE int USING hash AS OPERATOR 1 =, FUNCTION 2 hashint4extended(int, int8)
      """;

  private static final String AWKWARD =
      OWN_CLASS
          + """
          ; CREATE TABLE classy (id int) PARTITION BY HASH (id same_ops);
          CREATE TABLE classy_0 PARTITION OF classy FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO classy VALUES (1);
          CREATE TYPE amount AS (value numeric, currency text);
          CREATE FUNCTION currency_of(amount) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1.currency';
          CREATE TABLE paid (a amount) PARTITION BY LIST (currency_of(a));
          CREATE TABLE paid_eur PARTITION OF paid FOR VALUES IN ('EUR'); INSERT INTO paid VALUES (ROW(1, 'EUR'));
          CREATE TABLE audit (id int PRIMARY KEY, system_user text) PARTITION BY RANGE (id);
          CREATE TABLE audit_1 PARTITION OF audit DEFAULT;
          CREATE TABLE nothing (); INSERT INTO nothing DEFAULT VALUES
          """;

  /** With this many labels, their OIDs do not all hash as on the source by chance. */
  private static final String BY_ENUM =
      """
      DO $$ BEGIN
        EXECUTE format('CREATE TYPE code AS ENUM (%s)', (SELECT string_agg(quote_literal(i), ', ') FROM generate_series(1, 64) i));
      END $$;
      CREATE TABLE balances (c code) PARTITION BY HASH (c);
      CREATE TABLE balances_0 PARTITION OF balances FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE balances_1 PARTITION OF balances FOR VALUES WITH (MODULUS 2, REMAINDER 1)
      """;

  private static final String BY_NAME =
      """
      CREATE TABLE customers (name text PRIMARY KEY) PARTITION BY RANGE (name);
      CREATE TABLE a_l PARTITION OF customers FOR VALUES FROM (MINVALUE) TO ('M');
      CREATE TABLE m_z PARTITION OF customers FOR VALUES FROM ('M') TO (MAXVALUE); INSERT INTO customers VALUES ('de Vries');
      CREATE TABLE months (month text PRIMARY KEY) PARTITION BY RANGE (month);
      CREATE TABLE months_1 PARTITION OF months FOR VALUES FROM ('2020') TO ('2030'); INSERT INTO months VALUES ('2026-01');
      CREATE TABLE early (name text PRIMARY KEY CONSTRAINT before_m CHECK (name < 'M')); INSERT INTO early VALUES ('de Vries')
      """;

  @SideBySide
  @Test
  void aKeyMayNameACollationThatNoColumnHas() {
    Promotions.onOneServer(
        """
        CREATE SCHEMA sorting; CREATE COLLATION sorting.bytes (LOCALE = 'C');
        CREATE TABLE words (word text) PARTITION BY RANGE (word COLLATE sorting.bytes);
        CREATE TABLE early PARTITION OF words FOR VALUES FROM ('a') TO ('n'); INSERT INTO words VALUES ('bank')
        """,
        replication -> {
          assertThat(Promotions.promote(replication.cluster()).leftOut()).isEmpty();
          assertThat(replication.replica().rows("TABLE words")).containsExactly("bank");
        });
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aParentThatCannotBeMadeIsListedAndItsPartitionsTakeWrites(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(AWKWARD, BY_ENUM, "INSERT INTO balances SELECT unnest(enum_range(NULL::code))");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      Database replica = running.promoted();
      replication.catchUp();
      awaitDefinitions(replication, running.copies().get(0));
      replication.catchUp();

      PromotionReport report = promote(replication.cluster(), "--source-lost");

      assertThat(whatIsLeftOut(report).stream().filter(what -> what.startsWith("table ")))
          .as(report::text)
          .containsOnly("table public.classy", "table public.balances");
      assertThat(refusal(replica, "TABLE classy")).isEqualTo("42P01");
      assertThat(refusal(replica, "TABLE balances")).isEqualTo("42P01");
      assertThat(replica.rows("TABLE balances_0 UNION ALL TABLE balances_1")).hasSize(64);
      replica.execute(
          "INSERT INTO classy_0 VALUES (2); INSERT INTO paid VALUES (ROW(2, 'EUR'))",
          "INSERT INTO audit VALUES (1, 'x'); INSERT INTO nothing DEFAULT VALUES");
      assertThat(replica.value("SELECT count(*) FROM nothing")).isEqualTo("2");

      replica.execute(OWN_CLASS);
      promote(replication.cluster(), "--source-lost");
      replica.execute("INSERT INTO classy VALUES (3)");
      assertThat(replica.rows("TABLE classy")).hasSize(3);
    }
  }

  @SideBySide
  @Test
  void aTableThatCannotBeExposedKeepsItsRowsAndHoldsUpNoOther() {
    String schema =
        """
        CREATE TABLE plain (id int PRIMARY KEY); CREATE ROLE bank; GRANT CREATE ON SCHEMA public TO bank; SET ROLE bank;
        CREATE TABLE stuck (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE stuck_1 PARTITION OF stuck DEFAULT PARTITION BY HASH (id);
        CREATE TABLE stuck_1_0 PARTITION OF stuck_1 FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO stuck VALUES (1)
        """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              """
              CREATE FUNCTION veto() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                ASSERT NOT EXISTS (SELECT FROM pg_class WHERE relname = 'stuck_1_0' AND relkind = 'r');
              END $$; CREATE EVENT TRIGGER veto ON ddl_command_end EXECUTE FUNCTION veto()
              """);

          assertThat(whatIsLeftOut(promote(replication.cluster())))
              .contains("table public.stuck_1_0", "removing schema tidemark_data");
          replica.execute("INSERT INTO plain VALUES (1); DROP FUNCTION veto CASCADE");

          assertThat(promote(replication.cluster()).leftOut()).isEmpty();
          replica.execute("INSERT INTO stuck VALUES (2)");
          assertThat(replica.rows("TABLE stuck")).containsExactlyInAnyOrder("1", "2");
          assertSameSchema(replica, replication.source());
        });
  }

  @SideBySide
  @Test
  void underAnotherLocaleRowsAreCheckedAndAPlannedPromotionRefusesBeforehand() {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      server
          .database("postgres")
          .execute(
              "CREATE DATABASE source TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
      Database source = server.database("source");
      Database replica = server.createDatabase("replica");
      source.execute(BY_NAME);
      try (Replication replication =
          Replication.between(source, replica, cluster -> cluster.accept("locale"))) {
        replication.catchUp();

        assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
            .contains("table public.customers cannot be partitioned", "A row of public.a_l")
            .doesNotContain("public.months");
        source.execute("DELETE FROM customers");
        PromotionReport report = promote(replication.cluster());

        assertThat(replica.rows("SELECT FROM months WHERE month = '2026-01'")).hasSize(1);
        assertThat(whatIsLeftOut(report))
            .containsExactly("validating constraint before_m on public.early");
      }
    }
  }
}
