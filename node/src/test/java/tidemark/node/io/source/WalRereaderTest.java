package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tidemark.core.capture.DigestCheck;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.routing.Router;
import tidemark.core.source.SourceEncoding;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;

class WalRereaderTest {
  private static final DigestCheck NO_DIGESTS = new DigestCheck(Lsn.MAX, Lsn.MAX, List.of());
  private static final Lsn START = new Lsn(1);
  private static final int KEEPALIVE_BYTES = 18;
  private static final long EPOCH_2000 = 946_684_800_000_000L;
  private static final int LARGE_ROWS = 20;
  private static final WalEvent LARGE_ROW =
      new WalEvent.Insert(
          new WalEvent.Context(7, 0), 1, Tuple.of(List.of(Optional.of("x".repeat(1 << 20)))));
  private static final WalEvent.Commit LARGE_COMMIT =
      new WalEvent.Commit(7, new TimedLsn(new Lsn(100), 2));

  /** Keepalives, whose LSNs count up. */
  private static final class Counting implements MessageStream {
    private long lsn = START.bits();

    @Override
    public byte[] next() {
      return keepalive(++lsn);
    }

    @Override
    public void release(Lsn released) {}
  }

  @Test
  void captureGoesOnWithWhatWasRereadAndThenWithTheSameStream() throws Exception {
    WalRereader rereader = rereadUpTo(3);

    assertThat(rereader.canGoOn()).isTrue();
    for (long lsn = 2; lsn <= 4; lsn++) {
      assertThat(rereader.next().event()).isEqualTo(new WalEvent.Keepalive(new Lsn(lsn)));
    }
  }

  /**
   * A file would take the disk from the bookie, and be freed only once that had taken all of it.
   */
  @Test
  void whatDoesNotFitInMemoryIsReadFromTheSourceAgain() throws Exception {
    assertThat(rereadUpTo((17 << 20) / KEEPALIVE_BYTES).canGoOn()).isFalse();
  }

  @Test
  void anOpenLargeTransactionOverflowsAndItsCommitIsKept() throws Exception {
    Taker taker = new Taker(Integer.MAX_VALUE);
    WalRereader rereader = rereadLargeTransaction(List.of(), taker);

    assertThat(taker.open).hasSize(LARGE_ROWS).containsOnly(LARGE_ROW);
    assertThat(rereader.canGoOn()).isTrue();
    assertThat(rereader.next().event()).isEqualTo(LARGE_COMMIT);
  }

  @Test
  void nothingOverflowsFromBeyondWhereCaptureResumes() throws Exception {
    Taker taker = new Taker(0);

    assertThat(rereadLargeTransaction(List.of(new WalEvent.Keepalive(new Lsn(2))), taker).canGoOn())
        .isFalse();
    assertThat(taker.offered).isZero();
  }

  @Test
  void whatHasOverflownIsRolledBackIfCaptureTakesNoMore() throws Exception {
    Taker taker = new Taker(3);

    assertThat(rereadLargeTransaction(List.of(), taker).canGoOn()).isFalse();
    assertThat(taker.offered).isEqualTo(3);
    assertThat(taker.open).isEmpty();
  }

  private static final class Taker implements Source.Overflow {
    final List<WalEvent> open = new ArrayList<>();
    final int wanted;
    int offered;

    Taker(int wanted) {
      this.wanted = wanted;
    }

    @Override
    public Optional<Supplier<Router>> router() {
      return Optional.empty();
    }

    @Override
    public boolean take(SourceEvent event) {
      open.add(event.event());
      return ++offered < wanted;
    }

    @Override
    public void rollBack() {
      open.clear();
    }
  }

  private static WalRereader rereadLargeTransaction(List<WalEvent> before, Taker taker)
      throws Exception {
    Iterator<WalEvent> events =
        Iterables.concat(before, Collections.nCopies(LARGE_ROWS, LARGE_ROW), List.of(LARGE_COMMIT))
            .iterator();
    Source.Stream stream =
        new Source.Stream() {
          @Override
          public SourceEvent next() {
            return SourceEvent.of(events.next());
          }

          @Override
          public void release(Lsn released) {}
        };
    return check(new WalRereader(stream, START, START, Optional.of(taker)), LARGE_COMMIT.commit());
  }

  private static WalRereader rereadUpTo(long end) throws Exception {
    Source.Stream stream = new PgOutputStream(new Counting(), new SourceEncoding.Utf8());
    return check(
        new WalRereader(stream, START, START, Optional.empty()), new TimedLsn(new Lsn(end), 0));
  }

  private static WalRereader check(WalRereader rereader, TimedLsn queued) throws Exception {
    rereader.check(
        new WalFingerprint(
            Optional.empty(),
            WalFingerprint.KnownCommit.at(START),
            queued,
            CommitDigest.NONE,
            new WalFingerprint.Copies(
                START, TimedLsn.ZERO, Lsn.ZERO, Lsn.ZERO, TimedLsn.ZERO, List.of()),
            false),
        NO_DIGESTS);
    return rereader;
  }

  private static byte[] keepalive(long lsn) {
    return ByteBuffer.allocate(KEEPALIVE_BYTES).put((byte) 'k').putLong(lsn).array();
  }

  @Test
  void anEarlierCommitAtTheLsnOfTheReplicasLastIsNotTakenForIt() throws Exception {
    TimedLsn last = new TimedLsn(new Lsn(100), EPOCH_2000 + 5000);
    checkAgainst(last, last, commit(100, 5001));
    assertThatThrownBy(() -> checkAgainst(last, last, commit(100, 4000)))
        .hasMessageContaining("is no longer in the source's WAL");
  }

  @Test
  void aNewCommitBelowWhatIsResolvedIsFoundWhateverItsTime() throws Exception {
    TimedLsn last = new TimedLsn(START, EPOCH_2000 + 5000);
    checkAgainst(last, new TimedLsn(new Lsn(200), last.micros() + 1), commit(100, 10));
    assertThatThrownBy(
            () -> checkAgainst(last, new TimedLsn(new Lsn(200), last.micros()), commit(100, 10)))
        .hasMessageContaining("was not there");
  }

  /** Rereads these messages for new queues, and a copy that has got so far. */
  private static void checkAgainst(TimedLsn lastCommit, TimedLsn resolved, List<byte[]> messages)
      throws Exception {
    Iterator<byte[]> next = messages.iterator();
    MessageStream stream =
        new MessageStream() {
          @Override
          public byte[] next() {
            return next.hasNext() ? next.next() : keepalive(resolved.lsn().bits());
          }

          @Override
          public void release(Lsn released) {}
        };
    new WalRereader(
            new PgOutputStream(stream, new SourceEncoding.Utf8()), START, START, Optional.empty())
        .check(
            new WalFingerprint(
                Optional.empty(),
                WalFingerprint.KnownCommit.at(START),
                new TimedLsn(START, 0),
                CommitDigest.NONE,
                new WalFingerprint.Copies(
                    START, lastCommit, resolved.lsn(), lastCommit.lsn(), resolved, List.of()),
                false),
            NO_DIGESTS);
  }

  /** A transaction that truncates one table. */
  private static List<byte[]> commit(long lsn, long micros) {
    return List.of(
        data('B', 20).putLong(lsn - 1).putLong(micros).putInt(7).array(),
        data('T', 9).putInt(1).put((byte) 0).putInt(16384).array(),
        data('C', 25).put((byte) 0).putLong(lsn - 1).putLong(lsn).putLong(micros).array());
  }

  private static ByteBuffer data(char kind, int bytes) {
    return ByteBuffer.allocate(26 + bytes).put((byte) 'w').position(25).put((byte) kind);
  }
}
