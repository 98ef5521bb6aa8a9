package tidemark.core.capture;

import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.log.Change;
import tidemark.core.log.Key;
import tidemark.core.log.Tuple;
import tidemark.core.routing.MisfitKeyException;
import tidemark.core.routing.Router;
import tidemark.core.schema.Table;
import tidemark.core.source.Event;

/** Turns an event into changes on channels, or into the reason why it cannot be replicated. */
final class Splitter {
  private final Schema schema;
  private final NoticeReader notices;

  Splitter(Schema schema, NoticeReader notices) {
    this.schema = schema;
    this.notices = notices;
  }

  /**
   * A key that does not fit its type need be no damage: the source may have told of its savepoint's
   * rollback early, which has taken back the DDL that it was written under.
   */
  void split(Event.Content event, Transaction into) {
    try {
      dispatch(event, into);
    } catch (MisfitKeyException e) {
      into.obstruct(
          event.context().savepoint(),
          SchemaWatch.cannotFollow("A row's key does not fit its type."));
    }
  }

  private void dispatch(Event.Content event, Transaction into) {
    if (event instanceof Event.Row row) {
      if (admits(row, into)) {
        change(row, into);
      }
    } else if (event instanceof Event.Ahead ahead) {
      if (admits(ahead.of(), into)) {
        sendAhead(ahead, into);
      }
    } else if (event instanceof Event.Undecodable undecodable) {
      notices.undecodable(undecodable, into);
    } else if (event instanceof Event.Truncate truncate) {
      notices.truncate(truncate, into);
    } else if (event instanceof Event.Notice notice) {
      notices.notice(notice, into);
    } else if (event instanceof Event.Relation relation) {
      Router router = schema.routerOf(into);
      if (!router.catalog().isStale(relation.table())) {
        SchemaWatch.misfit(relation, router)
            .ifPresent(problem -> into.obstruct(event.context().savepoint(), problem));
      }
    }
  }

  /** A stale table's changes are dropped: it will be copied from a snapshot that has them. */
  private boolean admits(Event.Row event, Transaction into) {
    Router router = schema.routerOf(into);
    if (router.catalog().isStale(event.table())) {
      return false;
    }
    Optional<Problem> misfit = SchemaWatch.misfit(event, router);
    misfit.ifPresent(problem -> into.obstruct(event.context().savepoint(), problem));
    return misfit.isEmpty();
  }

  private void change(Event.Row event, Transaction into) {
    if (event instanceof Event.Update update) {
      update(update, into);
    } else if (event instanceof Event.Insert) {
      add(Change.Kind.INSERT, event, 0, event.row(), into);
    } else {
      add(Change.Kind.DELETE, event, 0, event.row().keyOnly(route(event, into).table()), into);
    }
  }

  /** Old values are needed only to find a keyless row. The rest go where the new row will go. */
  private void sendAhead(Event.Ahead ahead, Transaction into) {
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
  private void update(Event.Update update, Transaction into) {
    Table table = route(update, into).table();
    Tuple before = update.before().orElse(update.row());
    Tuple after = update.row().filledFrom(before);
    if (table.isKeyless() && (update.before().isEmpty() || before.hasKept())) {
      into.obstruct(update.context().savepoint(), SchemaWatch.keyMissing(table));
      return;
    }
    if (update.before().isEmpty() || new Key(table, before).equals(new Key(table, after))) {
      if (!table.isKeyless()) {
        add(Change.Kind.UPDATE, update, 0, after, into);
      }
      return;
    }
    Tuple oldKey = before.keyOnly(table);
    long handover = after.hasKept() ? update.at().bits() : 0;
    if (after.hasKept()) {
      add(Change.Kind.HAND_OVER, update, handover, oldKey, into);
    }
    add(Change.Kind.DELETE, update, 0, oldKey, into);
    add(
        after.hasKept() ? Change.Kind.TAKE_OVER : Change.Kind.INSERT,
        update,
        handover,
        after,
        into);
  }

  private void add(Change.Kind kind, Event.Row event, long handover, Tuple row, Transaction into) {
    Router.Route route = route(event, into);
    if (!hasKey(route.table(), row)) {
      into.obstruct(event.context().savepoint(), SchemaWatch.keyMissing(route.table()));
      return;
    }
    Change change = new Change(kind, event.table(), event.context().savepoint(), handover, row);
    into.add(route.channel(row), change);
  }

  private Router.Route route(Event.Row event, Transaction in) {
    return schema.routerOf(in).route(event.table()).orElseThrow();
  }
}
