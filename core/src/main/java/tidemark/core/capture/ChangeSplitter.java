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
    try {
      if (!admits(row, into)) {
        return;
      } else if (event instanceof WalEvent.Ahead ahead) {
        sendAhead(ahead, into);
      } else {
        change(row, into);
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
  private boolean admits(WalEvent.Row event, Transaction into) {
    Optional<Router.Route> route = schema.routerOf(into).route(event.table());
    if (into.dropped().contains(event.table())) {
      return false;
    }
    int columns = route.map(known -> known.table().columns().size()).orElse(-1);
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

  private void change(WalEvent.Row event, Transaction into) {
    if (UnreportedNames.mayBeIn(event.row(), route(event, into))) {
      drop(event.table(), event, ClosureReason.Cause.UNREPORTED_NAME, into);
    } else if (event instanceof WalEvent.Update update) {
      update(update, into);
    } else if (event instanceof WalEvent.Insert) {
      add(Change.Kind.INSERT, event, 0, event.row(), into);
    } else {
      add(Change.Kind.DELETE, event, 0, route(event, into).table().keyOf(event.row()), into);
    }
  }

  /**
   * Old values are needed only to find a row in a keyless table. Other fragments go to the channel
   * of the new row.
   */
  private void sendAhead(WalEvent.Ahead ahead, Transaction into) {
    Router.Route route = route(ahead.of(), into);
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
  private void update(WalEvent.Update update, Transaction into) {
    Table table = route(update, into).table();
    Tuple before = update.before().orElse(update.row());
    Tuple after = update.row().filledFrom(before);
    if (table.isKeyless() && (update.before().isEmpty() || before.hasUnchangedToast())) {
      dropMisfit(table.id(), update, into);
      return;
    }
    if (update.before().isEmpty() || new RowKey(table, before).equals(new RowKey(table, after))) {
      if (!table.isKeyless()) {
        add(Change.Kind.UPDATE, update, 0, after, into);
      }
      return;
    }
    if (!hasKey(table, before) || !hasKey(table, after)) {
      dropMisfit(table.id(), update, into); // A channel would wait for the other half for ever.
      return;
    }
    Tuple oldKey = table.keyOf(before);
    long handover =
        after.hasUnchangedToast()
            ? Change.handover(update.at(), route(update, into).channel(oldKey))
            : 0;
    if (after.hasUnchangedToast()) {
      add(Change.Kind.HAND_OVER, update, handover, oldKey, into);
    }
    add(Change.Kind.DELETE, update, 0, oldKey, into);
    add(
        after.hasUnchangedToast() ? Change.Kind.TAKE_OVER : Change.Kind.INSERT,
        update,
        handover,
        after,
        into);
  }

  private void add(
      Change.Kind kind, WalEvent.Row event, long handover, Tuple row, Transaction into) {
    Router.Route route = route(event, into);
    if (!hasKey(route.table(), row)) {
      dropMisfit(event.table(), event, into);
      return;
    }
    Change change = new Change(kind, event.table(), event.context().savepoint(), handover, row);
    into.add(route.channel(row), change);
  }

  private Router.Route route(WalEvent.Row event, Transaction in) {
    return schema.routerOf(in).route(event.table()).orElseThrow();
  }
}
