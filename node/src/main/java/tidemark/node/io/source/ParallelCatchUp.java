package tidemark.node.io.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.WalEvent;
import tidemark.node.base.task.Scope;

/**
 * Reads a backlog from several {@link SqlDecoder}s, stretch by stretch, and then goes on with a
 * walsender that was started at its end. That walsender holds the slot all the while.
 *
 * <p>A stretch has the commits whose records begin in it, and perhaps the one after. So nothing
 * falls between two of them, and a repeat is dropped like any other.
 */
final class ParallelCatchUp implements MessageStream {
  /** The reader has to show the walsender now and then that it is alive. */
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  private final BacklogPlanner backlogPlanner;
  private final List<BacklogPlanner.WalRange> ranges;
  private final List<SqlDecoder> decoders;
  private final MessageStream ahead;
  private Iterator<byte[]> messages = Collections.emptyIterator();
  private int current;

  ParallelCatchUp(
      Scope scope,
      BacklogPlanner backlogPlanner,
      BacklogPlanner.Division plan,
      List<SqlDecoder> decoders,
      MessageStream ahead) {
    this.backlogPlanner = backlogPlanner;
    ranges = plan.ranges();
    this.decoders = decoders;
    this.ahead = ahead;
    for (int i = 0; i < decoders.size(); i++) {
      SqlDecoder decoder = decoders.get(i);
      List<BacklogPlanner.WalRange> share =
          IntStream.iterate(i, n -> n < ranges.size(), n -> n + decoders.size())
              .mapToObj(ranges::get)
              .toList();
      scope.spawn("decoder-" + i, () -> decoder.run(share, plan.limit()));
    }
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    while (!messages.hasNext()) {
      if (current == ranges.size()) {
        messages = Collections.emptyIterator();
        return ahead.next();
      }
      BacklogPlanner.WalRange range = ranges.get(current);
      Optional<SqlDecoder.Output> next = await(decoders.get(current % decoders.size()));
      if (next.isEmpty()) {
        return PgOutput.keepalive(range.from());
      } else if (next.get() instanceof SqlDecoder.Messages batch) {
        messages = batch.messages().iterator();
      } else if (next.get() instanceof SqlDecoder.Failure failure) {
        backlogPlanner.failedIn(range);
        throw new Source.StartAgain("one walsender takes over the backlog: " + failure.reason());
      } else {
        current++;
        return PgOutput.keepalive(range.to());
      }
    }
    return messages.next();
  }

  private static Optional<SqlDecoder.Output> await(SqlDecoder decoder)
      throws InterruptedIOException {
    try {
      return decoder.next(TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return ahead.admits(event);
  }

  @Override
  public void requestKeepalive() throws IOException, SQLException {
    ahead.requestKeepalive();
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    ahead.release(lsn);
  }
}
