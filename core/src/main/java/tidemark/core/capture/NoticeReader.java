package tidemark.core.capture;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tidemark.core.Problem;
import tidemark.core.log.Change;
import tidemark.core.log.Moment;
import tidemark.core.log.Tuple;
import tidemark.core.revision.Notice;
import tidemark.core.revision.Revision;
import tidemark.core.routing.Router;
import tidemark.core.schema.ObjectKind;
import tidemark.core.source.Event;

/** Turns notices and truncations into barriers on every channel. */
final class NoticeReader {
  private static final Tuple NOTHING = Tuple.of(List.of());

  private final Capture.Subject subject;
  private final Schema schema;

  NoticeReader(Capture.Subject subject, Schema schema) {
    this.schema = schema;
    this.subject = subject;
  }

  /**
   * Adds what a transaction gets only once it has committed. If it has made revisions, that
   * includes a last barrier, whose name is negative so that no place in the log can have it too.
   */
  void complete(Transaction committed, Moment commit) {
    committed.prepare();
    // A commit record is longer than there are barriers here, so no other commit has these names.
    long name = -commit.lsn().bits();
    Set<ObjectKind> kinds = committed.changedNames();
    // Most sources have no table that prints names, and are spared the barrier.
    if (!kinds.isEmpty()
        && !Collections.disjoint(schema.routerOf(committed).catalog().printedKinds(), kinds)) {
      raise(new Revision.NamesChanged(List.copyOf(kinds)), 0, ++name, committed);
    }
    if (!committed.dropped().isEmpty()) {
      for (Revision.Close close :
          committed.dropped().closing(schema.routerOf(committed).catalog())) {
        raise(close, 0, ++name, committed);
      }
    }
    if (!committed.draft().isEmpty()) {
      raise(new Revision.End(commit), 0, -commit.lsn().bits(), committed);
    }
  }

  void truncate(Event.Truncate event, Transaction into) {
    raise(
        new Revision.Truncate(event.tables()),
        event.context().savepoint(),
        event.at().bits(),
        into);
  }

  void notice(Event.Notice event, Transaction into) {
    int savepoint = event.savepoint();
    Notice notice = subject.notices().read(event.body());
    if (notice instanceof Notice.Obstacle obstacle) {
      into.obstruct(
          savepoint,
          new Problem(
              "cannot follow the source past a change to Tidemark's own publications",
              obstacle.detail(),
              "The replica stays readable at the last LSN before it. To go on, run \"tidemark resync --all\"."));
    } else if (notice instanceof Notice.Piece piece) {
      into.atCommit(() -> load(piece, into));
    } else if (notice instanceof Revision.NamesChanged names) {
      into.changedNames().addAll(names.kinds());
    } else if (notice instanceof Revision.Open open) {
      into.atCommit(() -> open(open, nameOf(event), into));
    } else {
      raise((Revision) notice, savepoint, nameOf(event), into);
    }
  }

  /**
   * Puts the rows of a piece into the part itself, never ahead in chunks. A worker could stop
   * between two chunks, and that position would mean nothing to a later attempt, which does not
   * have these rows.
   */
  private void load(Notice.Piece piece, Transaction into) {
    Load load = schema.offered().remove(piece);
    if (!schema.catalog().isCopying(piece.table(), piece.token())) {
      return;
    }
    Router.Route route = schema.routerOf(into).route(piece.table()).orElseThrow();
    if (load instanceof Load.Rows some) {
      for (Tuple row : some.rows()) {
        into.add(route.channel(row), new Change(Change.Kind.LOAD, piece.table(), 0, 0, row));
      }
    } else if (load instanceof Load.Ahead ahead) {
      into.add(
          route.channel(ahead.row()),
          ahead.fragment().asChange(Change.Kind.LOAD_FRAGMENT, piece.table(), 0));
    }
  }

  /** Each worker judges by the token whether a later revision has overtaken this copy. */
  private void open(Revision.Open open, long name, Transaction into) {
    Change replay = open.snapshot().asReplay(open.table(), open.token());
    IntStream.range(0, subject.plan().channels()).forEach(channel -> into.add(channel, replay));
    raise(open, 0, name, into);
  }

  /** The first channel of each shard carries the revision. The others only have to wait. */
  private void raise(Revision revision, int savepoint, long name, Transaction into) {
    Tuple text = Tuple.of(List.of(Optional.of(subject.notices().write(revision))));
    for (int channel = 0; channel < subject.plan().channels(); channel++) {
      Tuple carried = channel < subject.plan().shards() ? text : NOTHING;
      into.add(channel, new Change(Change.Kind.BARRIER, 0, savepoint, name, carried));
    }
    into.draft().add(savepoint, revision);
  }

  /**
   * Names a barrier by the last byte of its notice. The byte after it could be the first of a
   * TRUNCATE, whose barrier would then have the same name.
   */
  private static long nameOf(Event.Notice event) {
    return event.at().bits() - 1;
  }
}
