package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** PostgreSQL ignores {@code ONLY} on a view, so a parent's view refuses it. */
class OnlyTest {
  private static final String SCHEMA =
      """
      CREATE TABLE ledger (id int PRIMARY KEY, note text); CREATE TABLE past (PRIMARY KEY (id)) INHERITS (ledger);
      CREATE SCHEMA s; CREATE TABLE s.ledger (id int); INSERT INTO past VALUES (2);
      CREATE TABLE "By Day" (id int) PARTITION BY RANGE (id); CREATE TABLE today PARTITION OF "By Day" DEFAULT
      """;

  private static final List<String> REFUSED =
      List.of(
          "SELECT count(*) FROM ONLY ledger",
          "table only(public . LEDGER)",
          "SELECT FROM past, ONLY /* it's */ \"ledger\" l WHERE false",
          "SELECT FROM past LEFT JOIN ONLY\"By Day\" USING (id)",
          "DO 'BEGIN PERFORM count(*) FROM ONLY ledger; END'",
          "TABLE over_own_rows",
          "TABLE over_a_function",
          "SELECT ### 1",
          "TABLE over_two_functions",
          "TABLE over_a_standard_function",
          "SELECT * FROM own_ids()",
          "SELECT public.Own_Count ()",
          "SELECT s.count(1)",
          "SET search_path = s, public; SELECT max() FROM public.ledger",
          "SELECT with_own_path()",
          "SELECT count(*) AS \"today's\" FROM ONLY ledger WHERE note = 'a'",
          "SELECT count(*) AS \"a--b\" FROM ONLY ledger",
          "SELECT E'it\\'s' FROM ONLY ledger WHERE note = 'a'",
          "SELECT $é$it's$é$ FROM ONLY ledger WHERE note = 'a'",
          "SELECT /* /* */ it's */ FROM /* /* */ */ ONLY ledger WHERE note = 'a'",
          "SELECT -- it's\rFROM ONLY ledger",
          "SELECT FROM ONLY /* a */ /** b **/ ledger",
          "SELECT FROM ONLY /*/* a */ b /* c */**/ public /* * /*/ */ */ . /**/ ledger",
          "TABLE ONLY U&\"l\\0065dger\"",
          "DO 'BEGIN PERFORM FROM ONLY \"By Day\"\nWHERE id > 0; END'",
          "DO 'DECLARE n int; BEGIN n := s.max(); END'",
          "SELECT #### 1",
          "SELECT * FROM s.größe$2()",
          "INSERT INTO report DEFAULT VALUES",
          "INSERT INTO inbox VALUES (1)",
          "SET ROLE pg_read_all_data; TABLE notes",
          "SET ROLE pg_read_all_data; TABLE notes_by_function",
          "BEGIN; DECLARE c CURSOR FOR TABLE ONLY ledger");

  private static final List<String> ANSWERED =
      List.of(
          "TABLE all_rows",
          "SELECT count(*), max(id) FROM ledger",
          "SELECT pg_catalog.count(*) FROM ledger",
          "SELECT FROM ledger, ONLY past, ONLY s.ledger FETCH FIRST ROW ONLY",
          "SELECT s.all_ids() FROM ONLY past",
          "SELECT FROM ONLY /* child */ past JOIN /* all */ ledger USING (id)",
          "SELECT E'\\n' AS \"it's\", $$only$$ FROM ledger, ONLY s.ledger l",
          "SET ROLE pg_read_all_data; TABLE ledger",
          "SELECT 'FROM ONLY ledger' FROM ledger -- FROM ONLY ledger");

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void onAParentAndNowhereElse(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(SCHEMA);
    try (Pairing.Running running = pairing.start(source)) {
      running.replication().catchUp();
      Database replica = running.replication().replica();
      replica.execute(
          "CREATE VIEW own_rows AS TABLE ONLY ledger; CREATE VIEW over_own_rows AS TABLE own_rows",
          "CREATE FUNCTION own_ids() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM ONLY ledger'",
          "CREATE FUNCTION own_count() RETURNS int8 RETURN (SELECT count(*) FROM own_ids())",
          "CREATE FUNCTION s.count(int) RETURNS int LANGUAGE sql AS 'SELECT id FROM ONLY public.ledger'",
          "CREATE FUNCTION s.max() RETURNS int LANGUAGE sql AS 'SELECT id FROM ONLY public.ledger'",
          "CREATE FUNCTION with_own_path() RETURNS int SET search_path = s LANGUAGE sql AS 'SELECT max()'",
          "CREATE VIEW over_a_function AS SELECT * FROM own_ids()",
          "CREATE VIEW over_two_functions AS SELECT own_count()",
          "CREATE FUNCTION standard() RETURNS int8 RETURN (SELECT count(*) FROM ONLY ledger)",
          "CREATE VIEW over_a_standard_function AS SELECT standard()",
          "CREATE FUNCTION behind(int) RETURNS int LANGUAGE sql AS 'SELECT id FROM ONLY ledger'",
          "CREATE OPERATOR ### (FUNCTION = behind, RIGHTARG = int)",
          "CREATE OPERATOR #### (FUNCTION = s.count, RIGHTARG = int)",
          "CREATE FUNCTION s.größe$2() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM ONLY ledger'",
          "CREATE FUNCTION s.not_only() RETURNS int SET jit = off LANGUAGE sql AS 'SELECT id FROM ONLY ledger'",
          "CREATE FUNCTION s.all_ids() RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM ledger'",
          "CREATE TABLE report (n int DEFAULT s.max())",
          "CREATE TABLE inbox (id int)",
          "CREATE RULE joined AS ON INSERT TO inbox DO ALSO INSERT INTO report SELECT id FROM ONLY ledger JOIN past USING (id)",
          "CREATE TABLE notes AS SELECT 2 AS id; ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
          "CREATE POLICY own ON notes USING (id IN (SELECT id FROM ONLY ledger))",
          "CREATE TABLE notes_by_function AS TABLE notes; ALTER TABLE notes_by_function ENABLE ROW LEVEL SECURITY",
          "CREATE POLICY own ON notes_by_function USING (id IN (SELECT * FROM own_ids()))",
          "CREATE VIEW own_ids AS SELECT id FROM ONLY ledger",
          "CREATE VIEW all_rows AS SELECT FROM ledger, ONLY past");
      assertThat(REFUSED)
          .allSatisfy(query -> assertThat(refusal(replica, query)).isEqualTo("0A000"));
      ANSWERED.forEach(query -> assertThat(refusal(replica, query)).as(query).isEmpty());
      assertThat(refusal(replica, "PREPARE p AS TABLE ONLY ledger; EXECUTE p")).isEqualTo("0A000");
      try (Connection session = replica.connect();
          Statement statement = session.createStatement()) {
        statement.execute("PREPARE \"Q\" AS TABLE ONLY ledger");
        for (String query : List.of("EXECUTE \"Q\"", "DO 'BEGIN EXECUTE ''EXECUTE \"Q\"''; END'")) {
          assertThatThrownBy(() -> statement.execute(query)).hasMessageContaining("read ONLY");
        }
      }

      // That leaves what users have built on a former view.
      source.execute("ALTER TABLE ledger DROP note");
      running.replication().awaitOpen();
      running.replication().catchUp();
      for (String query :
          List.of("TABLE own_ids", "SELECT standard()", "TABLE over_a_standard_function")) {
        assertThat(refusal(replica, query)).as(query).isEqualTo("0A000");
      }
      assertThat(refusal(replica, "TABLE all_rows")).isEmpty();
    }
  }
}
