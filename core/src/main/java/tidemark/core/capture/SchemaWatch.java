package tidemark.core.capture;

import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.Problem;
import tidemark.core.routing.Router;
import tidemark.core.schema.Table;
import tidemark.core.source.Event;

/**
 * Recognises what Tidemark cannot follow yet: a schema change or a {@code TRUNCATE}.
 *
 * <p>Some DDL leaves no trace in {@code pgoutput}, so an event trigger on the source emits a notice
 * with the catalog's new fingerprint. The other checks stand behind it, should it be disabled.
 */
final class SchemaWatch {
  private static final String START_OVER =
      "The replica stays readable at the last LSN before it. To go on, run \"tidemark destroy\""
          + " and start again with an empty replica.";

  private final Router router;
  private final String noticePrefix;
  private final String fingerprint;

  SchemaWatch(Router router, String noticePrefix, String fingerprint) {
    this.router = router;
    this.noticePrefix = noticePrefix;
    this.fingerprint = fingerprint;
  }

  Optional<Problem> obstacle(Event.Content event) {
    if (event instanceof Event.Row change) {
      return fits(change) ? Optional.empty() : changed(change.table());
    } else if (event instanceof Event.Relation relation) {
      return fits(relation) ? Optional.empty() : changed(relation.table());
    } else if (event instanceof Event.Truncate truncate) {
      String names = truncate.tables().stream().map(this::name).collect(Collectors.joining(", "));
      return problem("cannot replicate a TRUNCATE", "The source truncated " + names + ".");
    }
    Event.Notice notice = (Event.Notice) event;
    if (!notice.prefix().equals(noticePrefix) || notice.content().startsWith(fingerprint + " ")) {
      return Optional.empty();
    }
    String command = notice.content().substring(notice.content().indexOf(' ') + 1);
    return problem("cannot replicate a schema change", "The source ran " + command + ".");
  }

  static Problem keyMissing(Table table) {
    return new Problem(
        "cannot replicate a schema change",
        "A change to " + table.qualifiedName() + " came without its key.",
        START_OVER);
  }

  private boolean fits(Event.Row change) {
    int columns = router.route(change.table()).map(r -> r.table().columns().size()).orElse(-1);
    return change.row().columns() == columns
        && (!(change instanceof Event.Update update)
            || update.before().orElse(update.row()).columns() == columns);
  }

  private boolean fits(Event.Relation relation) {
    return router
        .route(relation.table())
        .map(Router.Route::table)
        .filter(table -> table.qualifiedName().equals(relation.name()))
        .map(table -> table.columns().stream().map(SchemaWatch::attribute).toList())
        .equals(Optional.of(relation.attributes()));
  }

  private static Event.Attribute attribute(Table.Column column) {
    return new Event.Attribute(column.name(), column.typeOid(), column.typeModifier());
  }

  private Optional<Problem> changed(int table) {
    return problem(
        "cannot replicate a schema change", "Table " + name(table) + " is not as it was copied.");
  }

  private String name(int table) {
    return router
        .route(table)
        .map(route -> route.table().qualifiedName())
        .orElse("with OID " + Integer.toUnsignedString(table));
  }

  private static Optional<Problem> problem(String message, String detail) {
    return Optional.of(new Problem(message, detail, START_OVER));
  }
}
