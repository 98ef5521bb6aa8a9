package tidemark.node.source;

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
import tidemark.core.source.Event;
import tidemark.core.source.PgOutput;
import tidemark.node.task.Scope;

/**
 * Reads a backlog from several {@link Decoder}s, stretch by stretch, and then goes on with a
 * walsender that was started at its end. That walsender holds the slot all the while.
 *
 * <p>A stretch has the commits whose records begin in it, and perhaps the one after. So nothing
 * falls between two of them, and a repeat is dropped like any other.
 */
final class CatchUp implements Source.Stream {
  /** The reader has to show the walsender now and then that it is alive. */
  private static final Duration PATIENCE = Duration.ofMillis(200);

  private final Backlogs backlogs;
  private final List<Backlogs.Stretch> stretches;
  private final List<Decoder> decoders;
  private final Source.Stream ahead;
  private Iterator<byte[]> messages = Collections.emptyIterator();
  private int current;

  CatchUp(
      Scope scope,
      Backlogs backlogs,
      Backlogs.Division plan,
      List<Decoder> decoders,
      Source.Stream ahead) {
    this.backlogs = backlogs;
    stretches = plan.stretches();
    this.decoders = decoders;
    this.ahead = ahead;
    for (int i = 0; i < decoders.size(); i++) {
      Decoder decoder = decoders.get(i);
      List<Backlogs.Stretch> share =
          IntStream.iterate(i, n -> n < stretches.size(), n -> n + decoders.size())
              .mapToObj(stretches::get)
              .toList();
      scope.spawn("decoder-" + i, () -> decoder.run(share, plan.limit()));
    }
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    while (!messages.hasNext()) {
      if (current == stretches.size()) {
        messages = Collections.emptyIterator();
        return ahead.next();
      }
      Backlogs.Stretch stretch = stretches.get(current);
      Optional<Decoder.Yield> next = await(decoders.get(current % decoders.size()));
      if (next.isEmpty()) {
        return PgOutput.keepalive(stretch.from());
      } else if (next.get() instanceof Decoder.Messages batch) {
        messages = batch.messages().iterator();
      } else if (next.get() instanceof Decoder.Failure failure) {
        backlogs.failedIn(stretch);
        throw new Source.StartAgain("one walsender takes over the backlog: " + failure.reason());
      } else {
        current++;
        return PgOutput.keepalive(stretch.to());
      }
    }
    return messages.next();
  }

  private static Optional<Decoder.Yield> await(Decoder decoder) throws InterruptedIOException {
    try {
      return decoder.next(PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public boolean admits(Event event) {
    return ahead.admits(event);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    ahead.release(lsn);
  }
}
