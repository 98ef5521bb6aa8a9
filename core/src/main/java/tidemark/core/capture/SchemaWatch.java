package tidemark.core.capture;

import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.routing.Router;
import tidemark.core.schema.Table;
import tidemark.core.source.Event;

/**
 * Checks the rows in the log against the catalog. They fit as long as the event trigger has seen
 * every change, so this is the second line, and all it can do is to stop.
 */
final class SchemaWatch {
  private static final String START_OVER =
      "The replica stays readable at the last LSN before it. To go on, run \"tidemark destroy\""
          + " and start again with an empty replica.";

  private SchemaWatch() {}

  static Optional<Problem> misfit(Event.Row change, Router router) {
    int columns = router.route(change.table()).map(r -> r.table().columns().size()).orElse(-1);
    boolean fits =
        change.row().columns() == columns
            && (!(change instanceof Event.Update update)
                || update.before().orElse(update.row()).columns() == columns);
    return fits ? Optional.empty() : Optional.of(unseen(change.table(), router));
  }

  /** The table's name is not compared: its schema can be renamed under an open transaction. */
  static Optional<Problem> misfit(Event.Relation relation, Router router) {
    boolean fits =
        router
            .route(relation.table())
            .map(route -> route.table().columns().stream().map(SchemaWatch::attribute).toList())
            .equals(Optional.of(relation.attributes()));
    return fits ? Optional.empty() : Optional.of(unseen(relation.table(), router));
  }

  static Problem keyMissing(Table table) {
    return cannotFollow("A change to " + table.qualifiedName() + " came without its key.");
  }

  static Problem cannotFollow(String detail) {
    return new Problem("cannot replicate a schema change", detail, START_OVER);
  }

  private static Problem unseen(int table, Router router) {
    return cannotFollow(
        "The columns of %s were changed while Tidemark's event trigger was not looking."
            .formatted(router.catalog().nameOf(table)));
  }

  private static Event.Attribute attribute(Table.Column column) {
    return new Event.Attribute(column.name(), column.typeOid(), column.typeModifier());
  }
}
