package tidemark.lab.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.lab.fuzz.RandomChoices.Option;

/**
 * Draws statements for one round. Each round leaves out some kinds of DDL and favours others: with
 * all kinds at once, tables are resynced so often that a wrong value seldom lasts to be read.
 */
final class StatementMix {
  private static final int MAX_KINDS = 150;

  private final RandomChoices random;
  private final List<Integer> factors;

  StatementMix(RandomChoices random) {
    this.random = random;
    int leftOut = 15 + random.below(55);
    factors =
        IntStream.range(0, MAX_KINDS)
            .mapToObj(kind -> random.percent(leftOut) ? 0 : random.pick(List.of(1, 1, 1, 4)))
            .toList();
  }

  Optional<String> write(SchemaSnapshot schema) {
    return random.draw(new RowStatements(schema, random).options());
  }

  Optional<String> creation(SchemaSnapshot schema) {
    return random.draw(
        joined(
            List.of(
                new TableStatements(schema, random).creations(),
                new TypeStatements(schema, random).creations())));
  }

  Optional<String> change(SchemaSnapshot schema) {
    TableStatements tables = new TableStatements(schema, random);
    ColumnStatements columns = new ColumnStatements(schema, random);
    List<Option> options =
        joined(
            List.of(
                tables.changes(),
                columns.changes(),
                new TypeStatements(schema, random).changes(),
                tables.unlogged(),
                columns.unloggedAmongOtherActions(),
                columns.virtualColumns()));
    List<Option> weighted = new ArrayList<>();
    for (Option option : options) {
      weighted.add(new Option(option.weight() * factors.get(weighted.size()), option.statement()));
    }
    return random.draw(weighted);
  }

  Optional<String> dropTable(SchemaSnapshot schema) {
    return random.draw(List.of(new Option(1, new TableStatements(schema, random)::drop)));
  }

  /** A statement that cannot run inside a transaction. */
  Optional<String> standalone(SchemaSnapshot schema) {
    return random.draw(
        joined(
            List.of(
                new TableStatements(schema, random).standalone(),
                new ColumnStatements(schema, random).standalone())));
  }

  /** A statement that needs all other transactions to have ended. */
  Optional<String> exclusive(SchemaSnapshot schema) {
    return random.draw(new TypeStatements(schema, random).drops());
  }

  private static List<Option> joined(List<List<Option>> lists) {
    return lists.stream().flatMap(List::stream).toList();
  }
}
