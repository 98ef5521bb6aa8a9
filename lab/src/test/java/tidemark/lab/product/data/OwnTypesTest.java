package tidemark.lab.product.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.fixture.Commands.finish;
import static tidemark.lab.product.fixture.Replication.eventually;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.lab.product.fixture.Pairing;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.Schemas;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** Users' collations are carried, and a type that the replica cannot have is kept as text. */
class OwnTypesTest {
  private static final List<String> WARNINGS =
      List.of(
          "type public.amount is kept as text: it is a base type",
          "type public.amounts is kept as text: it is a range",
          "type public.countdown is kept as text: it is a range",
          "type public.relations is kept as text: its bounds",
          "type public.shape is kept as text: it is the row type",
          "type public.person is kept as text: it holds values of type regrole",
          "type public.level is kept as text: the extension pg_logicalinspect cannot be installed",
          "public.rows.n");

  /** The types come with the first copy on one server, and by DDL on shards. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "NEW_TO_OLD_SHARDS"})
  void valuesReadTheSameAndTheOperatorIsTold(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    // Before 18 another extension has to do. The replica has it, but not the types that were added.
    String extension = pairing.from.major() >= 18 ? "pg_logicalinspect" : "tcn";
    String script = Schemas.script("own-types.sql").replace("pg_logicalinspect", extension);
    List<String> warnings =
        WARNINGS.stream().map(text -> text.replace("pg_logicalinspect", extension)).toList();
    source.execute(pairing == Pairing.NEW_TO_OLD ? script : "CREATE TABLE first (k int)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      assertSameAfter(replication, pairing == Pairing.NEW_TO_OLD ? "SELECT" : script);
      assertSameAfter(
          replication,
          "UPDATE prices SET k = '10'; UPDATE levels SET k = 'high'; UPDATE rows SET s.a = 7",
          "UPDATE prices SET many = '{3}'; INSERT INTO people VALUES (2, 'Bob')");
      String caseless =
          "SELECT k FROM people WHERE name = 'ann' AND m = 'ANN@EXAMPLE' AND (p).name = 'ANN'";
      assertThat(replication.replica().rows(caseless)).containsExactly("1");
      eventually(
          () ->
              assertThat(replication.cluster().status().path("warnings").toString())
                  .contains(warnings));
      assertThat(finish(replication.cluster().command("check"), 0)).contains(warnings);

      finish(replication.cluster().command("verify"), 0);

      // The text of a row type follows its table, and a collation's name may come to mean another.
      assertSameAfter(replication, "ALTER TABLE shape ADD c int; ALTER TABLE levels ADD w int");
      assertSameAfter(
          replication,
          "ALTER COLLATION other.caseless RENAME TO folded",
          "CREATE COLLATION other.caseless FROM \"C\"",
          "ALTER TABLE people ADD exact text COLLATE other.caseless DEFAULT 'A'");
      assertThat(replication.replica().rows(caseless + " AND exact <> 'a'")).containsExactly("1");
      assertSameAfter(replication, "DROP COLLATION other.folded CASCADE");
    }
  }

  private static void assertSameAfter(Replication replication, String... statements) {
    replication.source().execute(statements);
    replication.awaitOpen();
    replication.assertSame();
  }
}
