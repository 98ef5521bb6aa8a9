package tidemark.core.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Fixtures.table;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;

class CatalogStepsTest {
  private static final ParentTable PARENT =
      new ParentTable(9, "s", "whole", List.of(), List.of(1, 2), Map.of());

  private static Table named(int id, String name) {
    return table(id).named("s", name);
  }

  private static Catalog of(Table... tables) {
    return Catalog.EMPTY.with(List.of(tables), List.of(PARENT), List.of());
  }

  @Test
  void aTableThatTakesAnothersNameWaitsForTheLastStep() {
    Catalog before = of(named(1, "a"), named(2, "b"), named(3, "c"), named(4, "same"));
    Catalog after = of(named(1, "b"), named(2, "free"), named(4, "same"), named(5, "c"));

    assertThat(new CatalogSteps(before, after).independentTables(Set.of())).containsExactly(2, 3);
    assertThat(new CatalogSteps(before, after).independentTables(Set.of(4)))
        .containsExactly(2, 3, 4);
  }

  @Test
  void aParentIsClosedWhileOnlySomeOfItsMembersHaveChanged() {
    Catalog after = of(named(1, "x"), named(2, "y"));
    Catalog between =
        new CatalogSteps(of(named(1, "a"), named(2, "b")), after).advancing(List.of(1));

    assertThat(between.tables()).containsExactly(named(1, "x"), named(2, "b"));
    assertThat(between.closed()).containsOnlyKeys(PARENT.id());
  }

  @Test
  void aDroppedTableIsKeptUnlessItsNameIsTaken() {
    Catalog before = of(named(1, "a"), named(2, "b"), named(3, "gone"), named(4, "replaced"));
    Catalog after = of(named(1, "a"), named(2, "b"), named(5, "replaced"));

    assertThat(new CatalogSteps(before, after).keepingDropped().tablesById())
        .containsOnlyKeys(1, 2, 3, 5);
    assertThat(new CatalogSteps(after, after).keepingDropped()).isSameAs(after);
  }
}
