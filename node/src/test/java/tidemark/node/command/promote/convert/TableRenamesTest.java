package tidemark.node.command.promote.convert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Portability;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.command.promote.convert.Definitions.Stage;
import tidemark.node.command.promote.convert.Definitions.Statement;

/** The name of a renamed table may also be that of a column or a function. */
class TableRenamesTest {
  private static final TableRenames RENAMES =
      new TableRenames(Map.of("shop.items", "shop.goods", "new.amount", "old.amount"));

  @Test
  void aQueryFailsIfTheNameMayBeAColumn() {
    assertThat(
            List.of(
                "SELECT shop.items AS n\n FROM public.shop,\n shop.items i",
                "SELECT shop.items\n FROM (public.other shop\n CROSS JOIN shop.items i)",
                "SELECT (1 IS DISTINCT FROM shop.items)\n FROM a_view.shop,\n public.other",
                "CREATE POLICY p ON public.shop USING (shop.items)",
                "CREATE RULE r AS ON UPDATE TO public.other DO SELECT new.amount"))
        .allSatisfy(sql -> assertThat(renamed(sql)).contains("RAISE"));
  }

  @Test
  void aNameThatCanOnlyBeTheTableIsReplaced() {
    assertThat(
            List.of(
                "SELECT i.id\n FROM public.other,\n shop.items i",
                "SELECT shop.id\n FROM shop.shop,\n shop.items i",
                "SELECT shop.id\n FROM (public.shop\n JOIN shop.items i USING (id))",
                "SELECT i.id AS shop\n FROM shop.items i",
                "CREATE POLICY shop ON shop.items USING (true)"))
        .allSatisfy(sql -> assertThat(renamed(sql)).isEqualTo(sql.replace("items", "goods")));
  }

  @Test
  void aFunctionKeepsItsName() {
    assertThat(
            RENAMES.applyTo("CHECK (shop.items(id)), FOREIGN KEY (id) REFERENCES shop.items(id)"))
        .isEqualTo("CHECK (shop.items(id)), FOREIGN KEY (id) REFERENCES shop.goods(id)");
  }

  private static String renamed(String sql) {
    Definitions reading =
        new Definitions(
            List.of(
                table(1, "public.shop", "items"),
                table(2, "shop.shop", "id"),
                new Statement(Stage.CODE, 3, 3, "view v", sql)));
    return RENAMES.applyTo(reading, Set.of()).all(Statement.class).get(0).sql();
  }

  private static Relation table(int id, String name, String column) {
    List<Column> columns = List.of(new Column(1, column, "integer", false, "", false));
    return new Relation(id, name, false, columns, "", Portability.ANY_SERVER, List.of(), "");
  }
}
