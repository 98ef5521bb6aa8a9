package tidemark.node.command.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.command.verify.SourceRelation.Attribute;

/** What {@code verify} says if schema tracking has missed something. */
class SourceRelationTest {
  private static final Attribute KEY = new Attribute("k", TypeOid.INT4, -1);
  private static final Catalog CATALOG = Catalog.of(List.of(table(1, "a"), table(2, "b")));

  @Test
  void aTableThatIsAsInTheCatalogHasNoMismatch() {
    assertThat(mismatches(1, "a", List.of(KEY), Set.of(1))).isEmpty();
  }

  @Test
  void aMissingTableOrParentIsFound() {
    assertThat(mismatches(3, "c", List.of(KEY), Set.of(3)))
        .singleElement()
        .asString()
        .contains("missing");
    assertThat(mismatches(3, "c", List.of(KEY), Set.of(1, 2)))
        .singleElement()
        .asString()
        .contains("missing");
  }

  @Test
  void anotherNameColumnTypeOrMemberIsFound() {
    Attribute wider = new Attribute("k", TypeOid.INT8, -1);
    assertThat(mismatches(1, "z", List.of(wider), Set.of(1, 2)))
        .containsExactly(
            "the replica calls it public.a",
            "column k is integer on the replica, but not on the source",
            "the table has the rows of [public.a, public.b] on the source, but of [public.a] on the replica");
    assertThat(mismatches(1, "a", List.of(KEY, new Attribute("v", TypeOid.TEXT, -1)), Set.of(1)))
        .containsExactly("the table's columns are [k, v] on the source, but [k] on the replica");
  }

  private static List<String> mismatches(
      int id, String name, List<Attribute> columns, Set<Integer> members) {
    return new SourceRelation(id, "public", name, columns, members).mismatchesWith(CATALOG);
  }

  private static Table table(int id, String name) {
    List<Table.Column> columns = List.of(new Table.Column(1, "k", TypeOid.INT4, -1, "integer"));
    return new Table(id, "public", name, columns, List.of(), List.of(), List.of(), 0);
  }
}
