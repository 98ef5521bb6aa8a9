package tidemark.node.command.promote.convert;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.definitions.Definitions.Stage;
import tidemark.node.io.definitions.Definitions.Statement;

/**
 * The tables with row security or grants on columns, by the definitions. A catalog of format 5 has
 * no limits until it has been compared with the source, which may have been lost before that.
 */
final class LimitedTables {
  private LimitedTables() {}

  /** The limited tables, with all other tables of their families. */
  static Set<Integer> inDefinitionsOf(PromotedTables tables) {
    Set<Integer> limited =
        tables.all(Statement.class).stream()
            .filter(LimitedTables::limits)
            .map(Statement::owner)
            .collect(Collectors.toSet());
    return tables.families().stream()
        .filter(family -> family.stream().anyMatch(each -> limited.contains(each.owner())))
        .flatMap(List::stream)
        .map(Relation::owner)
        .collect(Collectors.toSet());
  }

  static boolean enablesRowSecurity(Statement statement) {
    return statement.stage() == Stage.PROTECTION
        && statement.sql().contains("ENABLE ROW LEVEL SECURITY");
  }

  private static boolean limits(Statement statement) {
    return enablesRowSecurity(statement)
        || (statement.stage() == Stage.GRANT && statement.sql().contains("SELECT ("));
  }
}
