package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.log.Lsn;
import tidemark.core.log.Offset;
import tidemark.core.routing.Share;
import tidemark.core.schema.Closure;
import tidemark.core.source.Event;

class CaptureTest {
  private static final int CAP_BYTES = 1000;
  private static final Offset EMPTY = Offset.start(at(100));
  private static final Event.Context TRANSACTION = new Event.Context(700, 0);

  @Test
  void readsOnWhileTheCapIsFilledByPartsAboveTheGate() {
    Capture capture = recover(new Offset(9, 2 * CAP_BYTES, at(500)), EMPTY);

    capture.accept(new Event.Keepalive(new Lsn(499)));
    assertThat(capture.throttle()).isEmpty();

    capture.accept(new Event.Keepalive(new Lsn(500)));
    assertThat(capture.throttle()).contains(Capture.Throttle.QUEUES_FULL);
  }

  @Test
  void aRowThatDoesNotFitTheCatalogClosesItsTableAtItsCommit() {
    Capture capture = recover(EMPTY, EMPTY);

    capture.accept(new Event.Insert(TRANSACTION, 7, row("1", "a", "b")));
    capture.accept(new Event.Insert(TRANSACTION, 7, row("2", "a", "b", "c")));
    assertThat(capture.catalog().isClosed(7)).isFalse();
    capture.accept(new Event.Commit(TRANSACTION.xid(), at(200)));
    capture.accept(new Event.Keepalive(new Lsn(300)));

    assertThat(capture.catalog().closed())
        .containsExactly(Map.entry(7, Closure.of(Closure.Cause.UNSEEN_DDL, "").withSince(at(200))));
    assertThat(capture.read()).isEqualTo(at(300));
  }

  /**
   * Its savepoint's rollback can be known early, and take back the DDL that it would have fitted.
   */
  @Test
  void aKeyThatDoesNotFitItsTypeMattersOnlyIfItIsCommitted() {
    Capture capture = recover(EMPTY, EMPTY);
    Event.Context savepoint = new Event.Context(TRANSACTION.xid(), 1);

    capture.accept(new Event.Insert(savepoint, 7, row("text", "a", "b")));
    capture.accept(new Event.Abort(savepoint));
    capture.accept(new Event.Commit(TRANSACTION.xid(), at(200)));
    assertThat(capture.catalog().isClosed(7)).isFalse();

    capture.accept(new Event.Insert(new Event.Context(702, 0), 7, row("text", "a", "b")));
    capture.accept(new Event.Commit(702, at(300)));
    assertThat(capture.catalog().isClosed(7)).isTrue();
    assertThat(capture.read()).isEqualTo(at(300));
  }

  @Test
  void anAbortOfATransactionThatItHasNotSeenChangesNothing() {
    Capture capture = recover(EMPTY, EMPTY);

    capture.accept(new Event.Insert(TRANSACTION, 7, row("1", "a", "b")));
    capture.accept(new Event.Abort(new Event.Context(699, 0)));
    capture.accept(new Event.Abort(new Event.Context(698, 2)));
    capture.accept(new Event.Commit(TRANSACTION.xid(), at(200)));

    assertThat(capture.read()).isEqualTo(at(200));
    assertThat(capture.hasItems()).isTrue();
  }

  private static Capture recover(Offset first, Offset second) {
    Marks marks = new Marks(Share.whole(2), List.of(first.mark(), second.mark()), EMPTY.mark());
    return new Capture(
        new Capture.Settings(1 << 20, 1 << 20, 1 << 20, CAP_BYTES, false),
        Fixtures.subject(2, Map.of(7, List.of(0, 1))),
        new Capture.Recovered(2, List.of(first, second, EMPTY), marks),
        frame -> {});
  }
}
