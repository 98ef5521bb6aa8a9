package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.Problem;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.source.objects.SourceCatalog;

/**
 * Nodes that run inside the command keep the source's selection of tables. So their drain would
 * bring a table that the file has excluded since they last ran.
 */
final class SelectionCheck {
  private SelectionCheck() {}

  /** Present if the source sends a table that the file does not select, and the copy lacks. */
  static Optional<Problem> problem(Session source, Session copy, TableSelection ofFile)
      throws SQLException {
    Optional<String> installation =
        Setup.on(new Installation(copy)).map(setup -> setup.slot().name());
    // Later checks say what is wrong with a source that has no such installation.
    if (installation.isEmpty()
        || !source.queryBoolean("SELECT to_regnamespace(?) IS NOT NULL", installation.get())) {
      return Optional.empty();
    }
    Set<Integer> present =
        new HashSet<>(ReducedCatalog.relations(new CatalogVersions(copy).latest().catalog()));
    List<String> unwanted =
        source
            .list(
                ("SELECT oid::int4, oid::regclass::text FROM (%s) sent WHERE relpersistence = 'p'"
                        + " AND oid NOT IN (SELECT oid FROM (%s) wanted) ORDER BY 2")
                    .formatted(
                        new SourceCatalog(installation.get()).selectedRelations(),
                        new SourceCatalog(ofFile).selectedRelations()),
                row -> Map.entry(row.getInt(1), row.getString(2)))
            .stream()
            .filter(table -> !present.contains(table.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    return unwanted.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "the replica would get tables that the file does not select: "
                    + String.join(", ", unwanted),
                "The source still goes by the selection that capture last ran with.",
                "Start Tidemark with this file first."));
  }
}
