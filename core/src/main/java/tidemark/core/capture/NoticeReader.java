package tidemark.core.capture;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.revision.Notice;
import tidemark.core.revision.Revision;
import tidemark.core.routing.Router;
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

  /** Adds what only a committed transaction gets. Its last barrier has a name that no LSN has. */
  void complete(Transaction committed, Lsn commit) {
    committed.prepare();
    if (!committed.draft().isEmpty()) {
      raise(new Revision.End(), 0, -commit.bits(), committed);
    }
  }

  void truncate(Event.Truncate event, Transaction into) {
    raise(
        new Revision.Truncate(event.tables()), event.scope().savepoint(), event.at().bits(), into);
  }

  void notice(Event.Notice event, Transaction into) {
    int savepoint = event.savepoint();
    Notice notice = subject.notices().read(event.body());
    if (notice instanceof Notice.Obstacle obstacle) {
      into.obstruct(savepoint, SchemaWatch.cannotFollow(obstacle.detail()));
    } else if (notice instanceof Notice.Piece piece) {
      into.atCommit(() -> load(piece, into));
    } else if (notice instanceof Revision.Open open) {
      into.atCommit(() -> open(open, nameOf(event), into));
    } else {
      raise((Revision) notice, savepoint, nameOf(event), into);
    }
  }

  /**
   * The rows go into the part itself, never ahead in chunks. A position could then lie within them,
   * and would mean nothing in queues that another attempt has rebuilt without them.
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
    Tuple token = Tuple.of(List.of(Optional.of(Long.toString(open.token()))));
    Change replay = new Change(Change.Kind.REPLAY, open.table(), 0, open.snapshot().bits(), token);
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
   * Its last byte: where it ends, a TRUNCATE could begin, and would be taken for the same barrier.
   */
  private static long nameOf(Event.Notice event) {
    return event.at().bits() - 1;
  }
}
