package tidemark.node.replica.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.core.schema.Type;

class DifferenceTest {
  private static final int MOOD = 20_000;
  private static final int PARENT = 20_001;

  /** Its view would otherwise be dropped together with the old type. */
  @Test
  void aParentWithoutMembersGetsANewViewWhenItsTypeIsMadeAnew() {
    assertThat(new Difference(withLabel("calm"), withLabel("quiet"), Set.of()).views())
        .containsExactly(PARENT);
    assertThat(new Difference(withLabel("calm"), withLabel("calm"), Set.of()).views()).isEmpty();
  }

  private static Catalog withLabel(String label) {
    Type mood =
        new Type(
            MOOD,
            "public.mood",
            "CREATE TYPE public.mood AS ENUM ('" + label + "')",
            true,
            List.of(label),
            List.of());
    Table.Column column = new Table.Column(1, "mood", MOOD, -1, "public.mood");
    Parent parent = new Parent(PARENT, "public", "moods", List.of(column), List.of());
    return Catalog.EMPTY.with(List.of(), List.of(parent), List.of(mood));
  }
}
