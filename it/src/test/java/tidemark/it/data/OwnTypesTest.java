package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** Users' collations are carried, and a type that the replica cannot have is kept as text. */
class OwnTypesTest {
  private static final List<String> WARNINGS =
      List.of(
          "type public.amount is kept as text: the type is a base type",
          "type public.amounts is kept as text: the type is a range",
          "type public.countdown is kept as text: the type is a range",
          "type public.relations is kept as text: the range's bounds",
          "type public.shape is kept as text: the type is the row type",
          "type public.person is kept as text: the type holds values of type regnamespace",
          "public.rows.n");

  private static final List<String> KEPT_AS_TEXT =
      Stream.concat(
              Schemas.INEXACT_TYPES.stream(),
              Stream.of(
                      "person",
                      "amount",
                      "amounts",
                      "amounts_multirange",
                      "countdown",
                      "relation",
                      "relations",
                      "shape",
                      "seen",
                      "wrapped",
                      "figure")
                  .map(type -> "type:public." + type))
          .toList();

  /** The types come with the initial sync on one server, and by DDL on shards. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "NEW_TO_OLD_SHARDS"})
  void valuesReadTheSameAndTheOperatorIsTold(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    String script = Schemas.script("own-types.sql");
    source.execute(pairing == Pairing.NEW_TO_OLD ? script : "CREATE TABLE first (k int)");
    try (Pairing.Running running = pairing.start(source, cluster -> cluster.accept(KEPT_AS_TEXT))) {
      Replication replication = running.replication();
      replication.catchUp();
      assertSameAfter(replication, pairing == Pairing.NEW_TO_OLD ? "SELECT" : script);
      assertSameAfter(
          replication,
          "UPDATE prices SET k = '10'; UPDATE rows SET s.a = 7",
          "UPDATE prices SET many = '{3}'; INSERT INTO people VALUES (2, 'Bob')");
      String caseless =
          "SELECT k FROM people WHERE name = 'ann' AND m = 'ANN@EXAMPLE' AND (p).name = 'ANN'";
      assertThat(replication.replica().rows(caseless)).containsExactly("1");
      eventually(
          () ->
              assertThat(replication.cluster().status().path("warnings").toString())
                  .contains(WARNINGS));
      assertThat(finish(replication.cluster().command("check"), 0)).contains(WARNINGS);

      finish(replication.cluster().command("verify"), 0);

      // The text of a row type follows its table, and a collation's name may come to mean another.
      assertSameAfter(replication, "ALTER TABLE shape ADD c int");
      assertSameAfter(
          replication,
          "ALTER COLLATION other.caseless RENAME TO folded",
          "CREATE COLLATION other.caseless FROM \"C\"",
          "ALTER TABLE people ADD exact text COLLATE other.caseless DEFAULT 'A'");
      assertThat(replication.replica().rows(caseless + " AND exact <> 'a'")).containsExactly("1");
      assertSameAfter(replication, "DROP COLLATION other.folded CASCADE");
    }
  }

  @SideBySide
  @Test
  void aRetiredTypeStaysWhileAUsersTableNeedsIt() {
    try (Replication replication =
        Replication.of(
            """
            CREATE TYPE direct AS ENUM ('a'); CREATE TYPE nested AS ENUM ('a');
            CREATE TYPE unused AS ENUM ('a'); CREATE COLLATION bytewise FROM "C";
            CREATE TABLE t (k int PRIMARY KEY, d direct, n nested, u unused, c text COLLATE bytewise)
            """)) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(
          """
          CREATE DOMAIN own_list AS nested[]; CREATE TYPE own_pair AS (k int, list own_list);
          CREATE TABLE own (d direct, p own_pair, c text COLLATE bytewise);
          INSERT INTO own VALUES ('a', (1, '{a}'), 'c')
          """);
      assertSameAfter(
          replication,
          """
          ALTER TYPE direct RENAME VALUE 'a' TO 'b'; DROP TYPE nested, unused CASCADE;
          DROP COLLATION bytewise CASCADE
          """);
      String types = "SELECT typname FROM pg_type WHERE typname IN ('nested', 'unused')";
      eventually(() -> assertThat(replica.rows(types)).doesNotContain("unused"));
      assertThat(replica.rows("TABLE own")).containsExactly("a|(1,{a})|c");

      replica.execute("ALTER TABLE own DROP p");
      assertSameAfter(replication, "ALTER TABLE t DROP d");
      eventually(() -> assertThat(replica.rows(types)).isEmpty());

      finish(replication.cluster().command("promote", "--yes"), 0);
      assertThat(replica.rows("TABLE own")).containsExactly("a|c");
    }
  }

  /** Only a superuser can add a type to an extension, which leaves the replica without it. */
  @SideBySide
  @Test
  void aTypeOfAnExtensionThatTheReplicaLacksClosesItsTableUntilItIsThere() {
    String level =
        "CREATE EXTENSION tcn; CREATE TYPE level AS ENUM ('low', 'high'); ALTER EXTENSION tcn ADD TYPE level";
    try (Replication replication =
        Replication.accepting(
            List.of("type:public.level"), level, "CREATE TABLE witness (k int PRIMARY KEY)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replication
          .source()
          .execute(
              "CREATE TABLE levels (k level PRIMARY KEY); INSERT INTO levels VALUES ('low'), ('high'); INSERT INTO witness VALUES (1)");
      replication.catchUp();
      String lowest = "SELECT k FROM levels ORDER BY k LIMIT 1";
      assertThat(Replication.refusal(replica, lowest)).isEqualTo("40001");
      assertThat(replica.rows("TABLE witness")).containsExactly("1");
      eventually(
          () ->
              assertThat(replica.rows("SELECT reason FROM tidemark.closed_tables"))
                  .anyMatch(reason -> reason.contains("needs the extension tcn")));

      replica.execute("DROP EXTENSION tcn; " + level);
      replication.awaitOpen();
      assertThat(replica.rows(lowest)).containsExactly("low");
    }
  }

  @SideBySide
  @Test
  void aUsersTypeIsNotTakenForThatOfAnExtension() {
    try (Replication replication = Replication.of("CREATE TABLE witness (k int PRIMARY KEY)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE DOMAIN citext AS text");
      replication
          .source()
          .execute(
              "CREATE EXTENSION citext; CREATE TABLE names (k int PRIMARY KEY, name citext)",
              "INSERT INTO names VALUES (1, 'Ann'); INSERT INTO witness VALUES (1)");
      replication.catchUp();
      String caseless = "SELECT k FROM names WHERE name = 'ann'";
      assertThat(Replication.refusal(replica, caseless)).isEqualTo("40001");
      assertThat(replica.rows("TABLE witness")).containsExactly("1");
      eventually(
          () ->
              assertThat(replica.rows("SELECT reason FROM tidemark.closed_tables"))
                  .anyMatch(reason -> reason.matches(".*type public.citext.*Rename or drop.*")));

      replica.execute("ALTER DOMAIN citext RENAME TO own_text");
      replication.awaitOpen();
      assertThat(replica.rows(caseless)).containsExactly("1");
    }
  }

  @SideBySide
  @Test
  void aKeyMayBeADomainOverATypeThatIsKeptAsText() {
    try (Replication replication =
        Replication.accepting(
            KEPT_AS_TEXT,
            """
            CREATE SEQUENCE s1; CREATE SEQUENCE s2; CREATE SEQUENCE s3; CREATE SEQUENCE s4;
            CREATE DOMAIN relation AS regclass; CREATE DOMAIN relations AS regclass[];
            CREATE VIEW shape AS SELECT 1 AS a, 'b'::text AS b; CREATE DOMAIN figure AS shape;
            CREATE TABLE by_name (k relation PRIMARY KEY, v int);
            CREATE TABLE by_names (k relations PRIMARY KEY, v int);
            CREATE TABLE by_row (k figure PRIMARY KEY, v int)
            """)) {
      replication.catchUp();
      replication.assertSameAfter(
          """
          INSERT INTO by_name VALUES ('s1', 1), ('s2', 2), ('s3', 3);
          INSERT INTO by_names VALUES ('{s1}', 1), ('{s2}', 2), ('{s3}', 3);
          INSERT INTO by_row VALUES ('(1,)', 1), ('(2,"x y")', 2), ('(,)', 3)
          """);
      replication.assertSameAfter(
          """
          UPDATE by_name SET v = 10 WHERE v = 1; UPDATE by_name SET k = 's4' WHERE v = 2;
          UPDATE by_names SET v = 10 WHERE v = 1; UPDATE by_names SET k = '{s4}' WHERE v = 2;
          UPDATE by_row SET v = 10 WHERE v = 1; UPDATE by_row SET k = '(4,)' WHERE v = 2;
          DELETE FROM by_name WHERE v = 3; DELETE FROM by_names WHERE v = 3; DELETE FROM by_row WHERE v = 3
          """);
      assertThat(replication.run().log()).doesNotContain("closed public.by_");
    }
  }

  private static void assertSameAfter(Replication replication, String... statements) {
    replication.source().execute(statements);
    replication.awaitOpen();
    replication.assertSame();
  }
}
