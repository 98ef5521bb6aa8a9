package tidemark.node.command.promote.convert;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import tidemark.node.command.promote.convert.Definitions.Constraint;
import tidemark.node.command.promote.convert.Definitions.Index;
import tidemark.node.command.promote.convert.Definitions.Item;
import tidemark.node.command.promote.convert.Definitions.Name;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.command.promote.convert.Definitions.Statement;

/**
 * The tables that have another name at the final LSN than in the definitions. Without this, a table
 * that has taken another's name would get that one's grants and constraints.
 *
 * @param names from the qualified name in the definitions to that at the final LSN
 */
record TableRenames(Map<String, String> names) {
  static TableRenames between(Map<Integer, Relation> read, Map<Integer, Relation> kept) {
    Map<String, String> names = new HashMap<>();
    for (Relation now : kept.values()) {
      String then = read.getOrDefault(now.owner(), now).name();
      if (!then.equals(now.name())) {
        names.put(then, now.name());
      }
    }
    return new TableRenames(names);
  }

  Definitions applyTo(Definitions definitions, Set<Integer> except) {
    return names.isEmpty()
        ? definitions
        : new Definitions(
            definitions.items().stream()
                .map(item -> except.contains(item.owner()) ? item : applyTo(item))
                .toList());
  }

  private Item applyTo(Item item) {
    if (item instanceof Statement statement) {
      return statement.renamed(this::applyTo);
    } else if (item instanceof Constraint constraint) {
      return constraint.renamed(this::applyTo);
    } else if (item instanceof Name name) {
      return name.renamed(this::applyTo);
    }
    return item instanceof Index index ? index.renamed(this::applyTo) : item;
  }

  String applyTo(String sql) {
    return SqlText.replaceNames(sql, name -> names.getOrDefault(name, name));
  }
}
