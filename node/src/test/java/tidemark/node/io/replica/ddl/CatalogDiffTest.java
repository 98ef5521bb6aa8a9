package tidemark.node.io.replica.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;

class CatalogDiffTest {
  private static final int MOOD = 20_000;
  private static final int PARENT = 20_001;

  /** Its view would otherwise be dropped together with the old type. */
  @Test
  void aParentWithoutMembersGetsANewViewWhenItsTypeIsMadeAnew() {
    assertThat(new CatalogDiff(withLabel("calm"), withLabel("quiet"), Set.of()).views())
        .containsExactly(PARENT);
    assertThat(new CatalogDiff(withLabel("calm"), withLabel("calm"), Set.of()).views()).isEmpty();
  }

  private static Catalog withLabel(String label) {
    UserType mood =
        new UserType(
            MOOD,
            "public.mood",
            "CREATE TYPE public.mood AS ENUM ('" + label + "')",
            true,
            List.of(label),
            List.of());
    Table.Column column = new Table.Column(1, "mood", MOOD, -1, "public.mood");
    ParentTable parent =
        new ParentTable(PARENT, "public", "moods", List.of(column), List.of(), Map.of());
    return Catalog.EMPTY.with(List.of(), List.of(parent), List.of(mood));
  }
}
