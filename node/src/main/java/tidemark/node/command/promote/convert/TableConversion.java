package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.List;
import tidemark.core.schema.Table;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Relation;

/** How a replicated table becomes a real table under its own name: on a copy, or on a head. */
sealed interface TableConversion permits LocalTables, ForeignTables {
  /** The SQL that puts it there, once the name is free. */
  String make(Relation relation, Table table, ConversionSteps steps) throws SQLException;

  /** How a parent must declare a column to match its member; empty if the member cannot have it. */
  List<String> declare(Column column, Table member) throws SQLException;

  /** The same for a table whose family has no rows. */
  List<String> declare(Column column) throws SQLException;

  /** The SQL that removes what Tidemark kept beside it. */
  String clear(Table table);
}
