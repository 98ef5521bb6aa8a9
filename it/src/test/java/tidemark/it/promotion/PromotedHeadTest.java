package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.node.command.promote.PromotionReport;

/** A table on a promoted head is partitioned. It acts as the source's table did, or refuses. */
class PromotedHeadTest {
  private static final String UNSUPPORTED = "0A000";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW_SHARDS", "NEW_TO_OLD_SHARDS"})
  void onlyIsRefused(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        """
        CREATE TABLE loans (id int PRIMARY KEY, note text); INSERT INTO loans VALUES (1);
        CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE today PARTITION OF days FOR VALUES IN (1); INSERT INTO days VALUES (1);
        CREATE TABLE log (id int); CREATE TABLE orders (id int PRIMARY KEY);
        CREATE RULE logged AS ON INSERT TO orders DO ALSO INSERT INTO log VALUES (new.id);
        CREATE RULE cleared AS ON DELETE TO orders DO ALSO DELETE FROM ONLY loans;
        CREATE VIEW own AS SELECT id FROM ONLY loans;
        CREATE MATERIALIZED VIEW kept AS SELECT id FROM ONLY loans;
        CREATE FUNCTION inlined() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM ONLY loans';
        CREATE FUNCTION wipe() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM ONLY loans; END';
        CREATE FUNCTION counted() RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM ONLY loans';
        CREATE TABLE inbox (id int PRIMARY KEY);
        CREATE RULE joined AS ON INSERT TO inbox DO ALSO INSERT INTO log SELECT id FROM ONLY loans JOIN orders USING (id);
        CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1);
        ALTER TABLE seats ENABLE ROW LEVEL SECURITY; CREATE POLICY reads ON seats FOR SELECT USING (true);
        CREATE POLICY quota ON seats FOR INSERT WITH CHECK ((SELECT count(*) FROM ONLY seats) < 1);
        GRANT SELECT, INSERT ON seats TO pg_monitor;
        GRANT SELECT ON loans TO pg_monitor
        """);
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.plan(Map.of("public.loans", "0-3")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      PromotionReport report = promote(running.replication().cluster());
      head.execute("REVOKE SELECT ON pg_proc, pg_locks FROM PUBLIC");

      List<String> refused =
          List.of(
              "SELECT count(*) FROM ONLY loans",
              "SET ROLE pg_monitor; TABLE ONLY public.loans",
              "UPDATE ONLY loans SET note = ''",
              "DELETE FROM ONLY loans WHERE id = 1",
              "TABLE ONLY today",
              "TABLE own",
              "SELECT * FROM inlined()",
              "SELECT wipe()",
              "DELETE FROM orders",
              "SELECT counted()",
              "CREATE PROCEDURE later() LANGUAGE sql AS 'DELETE FROM ONLY today'; CALL later()",
              "INSERT INTO inbox VALUES (1)",
              "SET ROLE pg_monitor; INSERT INTO seats VALUES (2)",
              "SELECT E'it\\'s', $$'$$ /* ' */ FROM ONLY /* b */ (public.\"loans\") WHERE note = 'a'",
              "ALTER TABLE loans RENAME TO lent; TABLE ONLY lent");
      List<String> answered =
          List.of(
              "SET ROLE pg_monitor; SELECT FROM loans WHERE note <> 'from only loans' FETCH FIRST ROW ONLY",
              "TABLE ONLY days",
              "DO $$ BEGIN UPDATE loans SET note = ''\n-- update only loans that are open\nWHERE id = 1; END $$",
              "UPDATE loans SET note = E'It\\'s private, only loans.\\n'",
              "/* a */ SELECT FROM loans WHERE note IN ('(only loans)', $$, only loans$$, $a$, only loans$a$) /* b */",
              "SELECT 1 AS \", only loans\" FROM loans /* /* */ , only loans */",
              "BEGIN; LOCK TABLE ONLY loans; TABLE loans; COMMIT",
              "SET ROLE pg_monitor; TABLE seats",
              "UPDATE seats SET id = id",
              "TABLE orders; TABLE loans",
              "INSERT INTO orders VALUES (1); TABLE log",
              "DO $$ BEGIN ALTER TABLE ONLY loans ALTER note SET DEFAULT ''; UPDATE loans SET note = DEFAULT; END $$",
              "ANALYZE loans",
              "BEGIN; CREATE TABLE twin (LIKE log INCLUDING ALL); DROP TABLE log CASCADE; TABLE ONLY twin; ROLLBACK");
      assertSoftly(
          softly -> {
            answered.forEach(sql -> softly.assertThat(refusal(head, sql)).as(sql).isEmpty());
            refused.forEach(
                sql -> softly.assertThat(refusal(head, sql)).as(sql).isEqualTo(UNSUPPORTED));
            softly
                .assertThat(Promotions.whatIsLeftOut(report))
                .as(report::text)
                .hasSize(1)
                .allMatch(what -> what.contains("kept"));
          });
    }
  }

  @SideBySide
  @Test
  void theWordOnlyInDataIsLeftAlone() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE loans (id int PRIMARY KEY, note text); CREATE TABLE "Odd ""(é" (id int PRIMARY KEY);
        CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE FUNCTION checked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM loans; RETURN new; END';
        CREATE TRIGGER checked BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION checked()
        """);
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source)) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      promote(running.replication().cluster());

      assertSoftly(
          softly -> {
            softly
                .assertThat(
                    refusal(
                        head,
                        "COPY notes FROM PROGRAM 'echo 1:Private, only loans' (DELIMITER ':')"))
                .isEmpty();
            String slow =
                """
                SET track_functions = pl; SELECT FROM loans WHERE note = 'Closed, only readers of loans';
                SELECT 1 / (pg_stat_get_xact_function_calls('tidemark.names_after_only'::regproc) IS NULL)::int""";
            softly.assertThat(refusal(head, slow)).as("the slow search").isEmpty();
            for (String name :
                List.of(
                    "\"Odd \"\"(é\"",
                    "(\"public\" . LOANS)",
                    "public/* a */.loans",
                    "public. -- a\nloans")) {
              softly
                  .assertThat(refusal(head, "TABLE ONLY " + name))
                  .as(name)
                  .isEqualTo(UNSUPPORTED);
            }
          });
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW_SHARDS", "NEW_TO_OLD_SHARDS"})
  void anAggregateReadsConstantsInTheReadersStyles(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        """
        CREATE TABLE loans (id int PRIMARY KEY, due date, slack interval, rate float8);
        INSERT INTO loans SELECT k, '2020-02-15', '-1 day', 1 / 3::float8 FROM generate_series(1, 2000) k
        """);
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.plan(Map.of("public.loans", "0")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      promote(running.replication().cluster());
      // The driver allows no DateStyle but ISO outside a function.
      head.execute(
          """
          CREATE FUNCTION counted(setting text, value text, condition text, OUT total int8) LANGUAGE plpgsql
          SET DateStyle = ISO SET enable_partitionwise_aggregate = on SET enable_hashagg = off SET enable_sort = off AS $$
          BEGIN
            PERFORM set_config(setting, value, true);
            EXECUTE format('SELECT count(*) FILTER (WHERE %s) FROM loans GROUP BY id IS NULL', condition) INTO total;
          END $$
          """);

      assertThat(
              List.of(
                  "'DateStyle', 'German', 'due < make_date(2020, 2, 3)'",
                  "'IntervalStyle', 'sql_standard', 'slack < make_interval(days => -1, hours => -6)'",
                  "'extra_float_digits', '0', 'rate <> 1 / 3::float8'"))
          .allSatisfy(
              style -> assertThat(head.value("SELECT counted(" + style + ")")).isEqualTo("0"));
    }
  }

  /** The head tests this condition itself, and so deletes row by row. */
  @SideBySide
  @Test
  void rowsAreDeletedThoughOnlySomePartitionsHaveATrigger() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE ledger (id int PRIMARY KEY, at timestamptz DEFAULT '2020-01-01');
        CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger);
        CREATE TABLE older (PRIMARY KEY (id)) INHERITS (past);
        INSERT INTO ledger VALUES (1); INSERT INTO past VALUES (2); INSERT INTO older VALUES (3);
        CREATE TABLE audited () INHERITS (ledger);
        CREATE TABLE days (LIKE ledger INCLUDING ALL) PARTITION BY LIST (id);
        CREATE TABLE watched PARTITION OF days FOR VALUES IN (1);
        CREATE TABLE other PARTITION OF days DEFAULT;
        CREATE TABLE weeks (LIKE ledger INCLUDING ALL) PARTITION BY LIST (id);
        CREATE TABLE indexed PARTITION OF weeks FOR VALUES IN (1); CREATE UNIQUE INDEX ON indexed (at);
        CREATE TABLE plain PARTITION OF weeks DEFAULT;
        INSERT INTO days VALUES (1), (2); INSERT INTO weeks VALUES (1), (2);
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER audit AFTER DELETE ON audited FOR EACH ROW EXECUTE FUNCTION skip();
        CREATE TRIGGER watch AFTER DELETE ON watched FOR EACH ROW EXECUTE FUNCTION skip()
        """);
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.indexed", "0-3")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      promote(running.replication().cluster());

      // Where no trigger differs, a change through a parent is sent whole. A later one is noticed.
      assertThat(head.rows("EXPLAIN DELETE FROM past WHERE id = 3"))
          .noneMatch(line -> line.contains("Foreign Scan"));
      String later =
          "BEGIN; CREATE TRIGGER later AFTER UPDATE ON older FOR EACH ROW EXECUTE FUNCTION skip(); %s; UPDATE past SET at = at WHERE id = %d; ROLLBACK";
      String narrow = "SELECT tidemark.guard_changes('public.past')";
      assertThat(refusal(head, later.formatted("", 3))).isEqualTo(UNSUPPORTED);
      assertThat(refusal(head, later.formatted(narrow, 3))).isEqualTo(UNSUPPORTED);
      assertThat(refusal(head, later.formatted(narrow, 2))).isEmpty();

      assertSoftly(
          softly -> {
            for (String table : List.of("past", "ledger", "days", "weeks")) {
              String delete = "DELETE FROM " + table + " WHERE at < now()";
              softly.assertThat(refusal(head, delete)).as(delete).isEmpty();
              softly.assertThat(head.rows("TABLE " + table)).as(table).isEmpty();
            }
          });
    }
  }

  @SideBySide
  @Test
  void aChildsRowIsNotChangedThroughItsParentIfTriggersWouldDiffer() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TABLE ledger (id int PRIMARY KEY, code text, note text);
        CREATE TABLE signed (PRIMARY KEY (id)) INHERITS (ledger);
        CREATE TABLE coded (PRIMARY KEY (id), branch int, UNIQUE (code, branch)) INHERITS (ledger);
        CREATE TABLE plain (PRIMARY KEY (id)) INHERITS (ledger);
        INSERT INTO ledger VALUES (1); INSERT INTO signed VALUES (2); INSERT INTO plain VALUES (3);
        INSERT INTO coded VALUES (4, 'a', '', 1), (5, 'b', '', 1);
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER sign AFTER UPDATE ON signed FOR EACH ROW EXECUTE FUNCTION skip();
        GRANT ALL ON ledger TO pg_monitor
        """);
    try (Pairing.Running running =
        Pairing.OLD_TO_NEW_SHARDS.start(
            source, cluster -> cluster.plan(Map.of("public.coded", "0-3")))) {
      Database head = running.replication().replica();
      running.replication().catchUp();
      promote(running.replication().cluster());

      List<String> refused =
          List.of(
              "UPDATE ledger SET note = 'x' WHERE id = 2",
              "UPDATE ledger SET code = 'c' WHERE id = 4",
              "DELETE FROM ledger WHERE id = 4",
              "TRUNCATE ledger",
              "CREATE TRIGGER \"A\" BEFORE DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION skip(); DELETE FROM ledger WHERE id = 3");
      assertSoftly(
          softly ->
              refused.forEach(
                  sql ->
                      softly
                          .assertThat(refusal(head, "BEGIN; " + sql + "; ROLLBACK"))
                          .as(sql)
                          .isEqualTo(UNSUPPORTED)));

      head.execute(
          "SET ROLE pg_monitor; UPDATE ledger SET note = 'x' WHERE id <> 2; DELETE FROM ledger WHERE id = 2");
      assertThat(head.rows("SELECT id || note FROM ledger ORDER BY id"))
          .containsExactly("1x", "3x", "4x", "5x");
      head.execute("DROP TABLE coded; TRUNCATE ledger");
    }
  }
}
