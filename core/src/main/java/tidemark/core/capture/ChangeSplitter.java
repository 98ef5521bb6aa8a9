package tidemark.core.capture;

import java.util.Optional;
import tidemark.core.log.Change;
import tidemark.core.log.Tuple;
import tidemark.core.routing.MisfitKeyException;
import tidemark.core.routing.Router;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.RowKey;
import tidemark.core.schema.Table;
import tidemark.core.source.WalEvent;

/**
 * Turns an event into changes on channels. A row that does not fit the catalog shows DDL that the
 * event trigger has not reported, or not yet; it is dropped, and its table closed.
 */
final class ChangeSplitter {
  private final CapturedSchema schema;
  private final SchemaMessageHandler schemaMessages;

  ChangeSplitter(CapturedSchema schema, SchemaMessageHandler schemaMessages) {
    this.schema = schema;
    this.schemaMessages = schemaMessages;
  }

  void split(WalEvent.Content event, Transaction into) {
    if (event instanceof WalEvent.Row row) {
      splitRow(row, row, into);
    } else if (event instanceof WalEvent.Ahead ahead) {
      splitRow(ahead.of(), ahead, into);
    } else if (event instanceof WalEvent.Undecodable undecodable) {
      drop(undecodable.table(), event, undecodable.cause(), into);
    } else if (event instanceof WalEvent.Obstacle obstacle) {
      into.recordObstacle(event.context().savepoint(), obstacle.problem());
    } else if (event instanceof WalEvent.Truncate truncate) {
      schemaMessages.truncate(truncate, into);
    } else if (event instanceof WalEvent.LogicalMessage logicalMessage) {
      schemaMessages.logicalMessage(logicalMessage, into);
    } else if (event instanceof WalEvent.Relation relation) {
      // Its rows go on, as they do if an early closure has come first. Timing decides that.
      Router router = schema.routerOf(into);
      if (!fits(relation, router) && !router.catalog().ignoresChangesTo(relation.table())) {
        into.dropped()
            .close(relation.table(), event.context().savepoint(), ClosureReason.Cause.UNSEEN_DDL);
      }
    }
  }

  /** {@code event} is the row itself, or a fragment that goes ahead of it. */
  private void splitRow(WalEvent.Row row, WalEvent.Content event, Transaction into) {
    Router.Route route = schema.routerOf(into).route(row.table()).orElse(null);
    try {
      if (!admits(row, route, into)) {
        return;
      } else if (event instanceof WalEvent.Ahead ahead) {
        sendAhead(ahead, route, into);
      } else {
        change(row, route, into);
      }
    } catch (MisfitKeyException e) {
      dropMisfit(row.table(), row, into);
    }
  }

  /** The table's name is not compared: its schema can be renamed under an open transaction. */
  private static boolean fits(WalEvent.Relation relation, Router router) {
    return router
        .route(relation.table())
        .map(route -> route.table().columns().stream().map(ChangeSplitter::attribute).toList())
        .equals(Optional.of(relation.attributes()));
  }

  private static WalEvent.Attribute attribute(Table.Column column) {
    return new WalEvent.Attribute(column.name(), column.typeOid(), column.typeModifier());
  }

  /**
   * Rows of a closed table are also passed on if they match the catalog. It is not yet known
   * whether the table will be closed at their commit; if it is, the workers drop them.
   */
  private boolean admits(WalEvent.Row event, Router.Route route, Transaction into) {
    if (into.dropped().contains(event.table())) {
      return false;
    }
    int columns = route == null ? -1 : route.table().columns().size();
    boolean fits =
        event.row().columns() == columns
            && (!(event instanceof WalEvent.Update update)
                || update.before().orElse(update.row()).columns() == columns);
    if (!fits) {
      dropMisfit(event.table(), event, into);
    }
    return fits;
  }

  private void dropMisfit(int table, WalEvent.Content event, Transaction into) {
    drop(table, event, ClosureReason.Cause.UNSEEN_DDL, into);
  }

  /**
   * A table that awaits a resync need not be closed again: the resync will wait for this
   * transaction.
   */
  private void drop(
      int table, WalEvent.Content event, ClosureReason.Cause cause, Transaction into) {
    if (!schema.routerOf(into).catalog().ignoresChangesTo(table)) {
      into.dropped().add(table, event.context().savepoint(), cause);
    }
  }

  private void change(WalEvent.Row event, Router.Route route, Transaction into) {
    if (UnreportedNames.mayBeIn(event.row(), route)) {
      drop(event.table(), event, ClosureReason.Cause.UNREPORTED_NAME, into);
    } else if (event instanceof WalEvent.Update update) {
      update(update, route, into);
    } else if (event instanceof WalEvent.Insert) {
      add(Change.Kind.INSERT, event, 0, event.row(), route, into);
    } else {
      add(Change.Kind.DELETE, event, 0, route.table().keyOf(event.row()), route, into);
    }
  }

  /**
   * Old values are needed only to find a row in a keyless table. Other fragments go to the channel
   * of the new row.
   */
  private void sendAhead(WalEvent.Ahead ahead, Router.Route route, Transaction into) {
    Tuple row = ahead.of().row();
    if (hasKey(route.table(), row) && (!ahead.old() || route.table().isKeyless())) {
      into.add(
          route.channel(row),
          ahead
              .fragment()
              .asChange(Change.Kind.FRAGMENT, ahead.of().table(), ahead.context().savepoint()));
      into.spill();
    }
  }

  private static boolean hasKey(Table table, Tuple row) {
    for (Table.KeyColumn column : table.key()) {
      if (!row.hasValue(column.position())) {
        return false;
      }
    }
    return true;
  }

  /**
   * An update of the key is a delete and an insert, since the two keys may be on two channels. In a
   * keyless table that is every update that changes anything.
   */
  private void update(WalEvent.Update update, Router.Route route, Transaction into) {
    Table table = route.table();
    Tuple before = update.before().orElse(update.row());
    Tuple after = update.row().filledFrom(before);
    if (table.isKeyless() && (update.before().isEmpty() || before.hasUnchangedToast())) {
      dropMisfit(table.id(), update, into);
      return;
    }
    if (update.before().isEmpty() || new RowKey(table, before).equals(new RowKey(table, after))) {
      if (!table.isKeyless()) {
        add(Change.Kind.UPDATE, update, 0, after, route, into);
      }
      return;
    }
    if (!hasKey(table, before) || !hasKey(table, after)) {
      dropMisfit(table.id(), update, into); // A channel would wait for the other half for ever.
      return;
    }
    Tuple oldKey = table.keyOf(before);
    long handover =
        after.hasUnchangedToast() ? Change.handover(update.at(), route.channel(oldKey)) : 0;
    if (after.hasUnchangedToast()) {
      add(Change.Kind.HAND_OVER, update, handover, oldKey, route, into);
    }
    add(Change.Kind.DELETE, update, 0, oldKey, route, into);
    add(
        after.hasUnchangedToast() ? Change.Kind.TAKE_OVER : Change.Kind.INSERT,
        update,
        handover,
        after,
        route,
        into);
  }

  private void add(
      Change.Kind kind,
      WalEvent.Row event,
      long handover,
      Tuple row,
      Router.Route route,
      Transaction into) {
    if (!hasKey(route.table(), row)) {
      dropMisfit(event.table(), event, into);
      return;
    }
    Change change = new Change(kind, event.table(), event.context().savepoint(), handover, row);
    into.add(route.channel(row), change);
  }
}
