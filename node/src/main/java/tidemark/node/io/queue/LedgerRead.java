package tidemark.node.io.queue;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.ByteBufList;

/**
 * One read of acknowledged entries. An entry never changes, so any bookie that has it will do: the
 * next is asked as soon as one fails or is slow, and the first good answer counts. What is slow
 * depends on the link, which would otherwise carry every answer once for each bookie.
 */
final class LedgerRead {
  private static final long FIRST_TIMEOUT_MILLIS = 50;
  private static final long MAX_TIMEOUT_MILLIS = 400;
  private static final int GIVE_UP_SECONDS = 20;

  /** What all the reads of a node share. */
  record Shared(BookieClient bookies, ScheduledExecutorService timers, ReadWindow window) {}

  /** At least the first entry, and more within both bounds. */
  record Range(long ledger, DigestManager digest, long first, int entries, long bytes) {}

  /** Every bookie has answered with a wrong checksum. */
  static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedException(String message) {
      super(message);
    }
  }

  /** Each of these bookies has said that it does not have the entry. */
  static final class MissingException extends IOException {
    private static final long serialVersionUID = 1;
    final transient List<BookieId> nodes;

    MissingException(String message, List<BookieId> nodes) {
      super(message);
      this.nodes = nodes;
    }
  }

  record Answer(BookieId node, List<byte[]> entries, long tookNanos) {}

  private final Shared shared;
  private final Range range;
  private final List<BookieId> nodes;
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private final List<String> failures = new ArrayList<>();
  private int asked;
  private int damaged;
  private int missing;
  private long timeoutMillis = FIRST_TIMEOUT_MILLIS;
  private Future<?> timer = CompletableFuture.completedFuture(null);

  private LedgerRead(Shared shared, Range range, List<BookieId> nodes) {
    this.shared = shared;
    this.range = range;
    this.nodes = nodes;
  }

  static CompletableFuture<Answer> start(Shared shared, Range range, List<BookieId> nodes)
      throws IOException {
    if (nodes.isEmpty()) {
      throw new IOException("no queue node is up");
    }
    return shared.window().submit(new LedgerRead(shared, range, nodes)::begin);
  }

  private CompletableFuture<Answer> begin() {
    askNext();
    return answer.orTimeout(GIVE_UP_SECONDS, TimeUnit.SECONDS);
  }

  private synchronized void askNext() {
    timer.cancel(false);
    if (answer.isDone() || asked == nodes.size()) {
      return;
    }
    BookieId node = nodes.get(asked++);
    if (asked < nodes.size()) {
      long nanos =
          Math.max(TimeUnit.MILLISECONDS.toNanos(timeoutMillis), shared.window().patienceNanos());
      timer = shared.timers().schedule(this::hurry, nanos, TimeUnit.NANOSECONDS);
    }
    long askedNanos = shared.window().nowNanos();
    shared
        .bookies()
        .batchReadEntries(
            node,
            range.ledger(),
            range.first(),
            range.entries(),
            range.bytes(),
            (code, ledger, first, entries, context) -> answered(node, askedNanos, code, entries),
            null,
            BookieProtocol.FLAG_NONE);
  }

  private synchronized void hurry() {
    timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis);
    askNext();
  }

  private synchronized void answered(
      BookieId node, long askedNanos, int code, ByteBufList entries) {
    if (answer.isDone()) {
      return;
    }
    try {
      if (code != BKException.Code.OK) {
        throw BKException.create(code);
      }
      List<byte[]> payloads = new ArrayList<>();
      for (int i = 0; i < entries.size(); i++) {
        payloads.add(
            ByteBufUtil.getBytes(
                range.digest().verifyDigestAndReturnData(range.first() + i, entries.getBuffer(i))));
      }
      answer.complete(new Answer(node, payloads, shared.window().nowNanos() - askedNanos));
    } catch (BKException e) {
      failures.add(node + ": " + e.getMessage());
      damaged += e instanceof BKException.BKDigestMatchException ? 1 : 0;
      missing +=
          e instanceof BKException.BKNoSuchEntryException
                  || e instanceof BKException.BKNoSuchLedgerExistsException
              ? 1
              : 0;
      if (failures.size() == nodes.size()) {
        String message =
            "no queue node returns entry %d of ledger %d %s"
                .formatted(range.first(), range.ledger(), failures.stream().sorted().toList());
        if (damaged == nodes.size()) {
          answer.completeExceptionally(new DamagedException(message));
        } else if (missing == nodes.size()) {
          answer.completeExceptionally(new MissingException(message, nodes));
        } else {
          answer.completeExceptionally(new IOException(message));
        }
      }
    }
    askNext();
  }
}
