package tidemark.node.io.replica.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.Definitions.Name.Namespace;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;
import tidemark.node.io.replica.follow.WantedObject.Grant;

class ObjectDefinitionTest {
  @Test
  void whatWasDroppedDuringTheReadingIsNotWanted() {
    assertThat(wanted(Namespace.RELATION, "17386", false)).isEmpty();
    assertThat(wanted(Namespace.ROUTINE, "17386.f", false)).isEmpty();
    assertThat(wanted(Namespace.RELATION, "\"17386\".t", false)).hasSize(1);
  }

  @Test
  void noNamePassesForAKeyWord() {
    Statement grant =
        statement(
            Stage.GRANT,
            "GRANT SELECT (\"a ON b\"), UPDATE (\"SELECT\") ON TABLE s.\" TO PUBLIC\" TO \"PUBLIC\" WITH GRANT OPTION");
    assertThat(wanted(Namespace.RELATION, "s.\" TO PUBLIC\"", false, grant).get(0).grants())
        .containsExactly(new Grant("PUBLIC", "a ON b"), new Grant("app", ""));
  }

  @Test
  void norDoesADefaultHideTheLanguage() {
    Statement function =
        statement(
            Stage.FUNCTION,
            "CREATE OR REPLACE FUNCTION s.f(a s.d[] DEFAULT '\n LANGUAGE sql\n'::s.d[])\n RETURNS void\n LANGUAGE c\nAS 'x', $function$y$function$\n");
    WantedObject found = wanted(Namespace.ROUTINE, "s.f", false, function).get(0);
    assertThat(found.language()).isEqualTo("c");
    assertThat(found.literalTypes()).containsExactly("s.d");
  }

  @Test
  void whatCouldNotBePrintedIsGrantedToNoOne() {
    Statement grant = statement(Stage.GRANT, "GRANT SELECT ON TABLE s.t TO PUBLIC");
    assertThat(wanted(Namespace.RELATION, "s.t", true, grant).get(0).grants()).isEmpty();
  }

  @Test
  void aRangeIsNotCarriedUnderItsMultirangesName() {
    Statement range =
        statement(
            Stage.FOUNDATION,
            "CREATE TYPE s.\"z z\" AS RANGE (SUBTYPE = numeric, MULTIRANGE_TYPE_NAME = s.a)");
    assertThat(wanted(Namespace.TYPE, "s.a", false, range).get(0).obstacle())
        .contains("range type");
  }

  private static Statement statement(Stage stage, String sql) {
    return new Statement(stage, 1, 0, "", sql);
  }

  private static List<WantedObject> wanted(
      Namespace kind, String name, boolean isOutdated, Statement... statements) {
    List<Definitions.Item> items = new ArrayList<>(List.of(statements));
    items.add(new Name(1, kind, name, "app", ""));
    return ObjectDefinition.wantedOf(new Definitions(items), isOutdated);
  }
}
