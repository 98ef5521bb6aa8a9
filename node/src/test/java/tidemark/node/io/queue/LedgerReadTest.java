package tidemark.node.io.queue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.BatchedReadEntryCallback;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.ByteBufList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three bookies behind one link, which delivers every answer in turn. The time is simulated. */
class LedgerReadTest {
  private static final int READERS = 40;
  private static final long READ_BYTES = 512 << 10;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final List<BookieId> BOOKIES =
      Stream.of("a", "b", "c").map(BookieId::parse).toList();

  private record Event(long nanos, long number, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::number));
  private final Set<BookieId> frozen = new HashSet<>();
  private long nowNanos;
  private long eventCount;
  private long megabits = 10_000;
  private long linkFreeNanos;
  private int requests;
  private int answeredReads;
  private final DigestManager digest;
  private final LedgerRead.Shared shared =
      new LedgerRead.Shared(
          fake(BookieClient.class, (self, method, arguments) -> request(arguments)),
          fake(ScheduledExecutorService.class, (self, method, arguments) -> timer(arguments)),
          new ReadWindow(() -> nowNanos));

  LedgerReadTest() throws Exception {
    digest = LedgerClient.digest(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 25, 50, 200, 1000})
  void mostOfALinkGoesToAnswersThatAreUsed(int rate) {
    startReaders();
    pass(SECONDS.toNanos(1));
    megabits = rate;
    pass(SECONDS.toNanos(120) + 3 * READERS * answerNanos());

    answeredReads = 0;
    pass(1000 * answerNanos());

    assertThat(answeredReads).isGreaterThan(750);
  }

  @Test
  void onAFastLinkNoReadWaitsAndAFrozenBookieCostsFiftyMilliseconds() {
    frozen.add(BOOKIES.get(0));
    for (int round = 0; round < 3; round++) {
      int before = requests;
      List<CompletableFuture<?>> reads =
          Stream.<CompletableFuture<?>>generate(() -> read(0)).limit(READERS).toList();
      assertThat(requests).isEqualTo(before + READERS);
      pass(MILLISECONDS.toNanos(50) + READERS * answerNanos());
      assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
      pass(TIMEOUT_NANOS);
    }
  }

  @Test
  void theWindowOpensAgainAfterACut() {
    frozen.addAll(BOOKIES);
    startReaders();
    pass(SECONDS.toNanos(60));
    frozen.clear();
    pass(SECONDS.toNanos(7));

    assertThat(linkFreeNanos - nowNanos).isGreaterThan((READERS - 1) * answerNanos());
  }

  private void startReaders() {
    for (int reader = 0; reader < READERS; reader++) {
      keepReading(reader);
    }
  }

  private void keepReading(int reader) {
    var unused =
        read(reader)
            .whenComplete(
                (answer, failure) -> {
                  answeredReads += failure == null ? 1 : 0;
                  at(nowNanos, () -> keepReading(reader));
                });
  }

  private CompletableFuture<LedgerRead.Answer> read(int reader) {
    List<BookieId> order = new ArrayList<>(BOOKIES);
    Collections.rotate(order, reader);
    try {
      return LedgerRead.start(shared, new LedgerRead.Range(1, digest, 0, 1, READ_BYTES), order);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long answerNanos() {
    return READ_BYTES * 8 * 1000 / megabits;
  }

  private Object request(Object[] arguments) {
    requests++;
    boolean lost = frozen.contains((BookieId) arguments[0]);
    if (!lost) {
      linkFreeNanos = Math.max(nowNanos, linkFreeNanos) + answerNanos();
    }
    boolean late = lost || linkFreeNanos - nowNanos > TIMEOUT_NANOS;
    int code = late ? BKException.Code.TimeoutException : BKException.Code.OK;
    BatchedReadEntryCallback callback = (BatchedReadEntryCallback) arguments[5];
    at(
        late ? nowNanos + TIMEOUT_NANOS : linkFreeNanos,
        () -> callback.readEntriesComplete(code, 1, 0, ByteBufList.get(), null));
    return null;
  }

  private ScheduledFuture<?> timer(Object[] arguments) {
    AtomicBoolean cancelled = new AtomicBoolean();
    at(
        nowNanos + ((TimeUnit) arguments[2]).toNanos((long) arguments[1]),
        () -> {
          if (!cancelled.get()) {
            ((Runnable) arguments[0]).run();
          }
        });
    return fake(ScheduledFuture.class, (self, cancel, unused) -> !cancelled.getAndSet(true));
  }

  private void at(long nanos, Runnable action) {
    events.add(new Event(nanos, eventCount++, action));
  }

  private void pass(long nanos) {
    long endNanos = nowNanos + nanos;
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      Event next = events.remove();
      nowNanos = next.nanos();
      next.action().run();
    }
    nowNanos = endNanos;
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            LedgerReadTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
