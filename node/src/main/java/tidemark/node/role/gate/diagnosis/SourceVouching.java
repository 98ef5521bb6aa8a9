package tidemark.node.role.gate.diagnosis;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import tidemark.core.log.Lsn;

/**
 * Lets many threads learn that the source is, right now, the one that capture follows. One thread
 * asks it, once for all who wait.
 */
public final class SourceVouching {
  /** Gives the end of the source's WAL, unless capture has not accepted that run of the source. */
  @FunctionalInterface
  interface Question {
    Optional<Lsn> ask() throws IOException, SQLException;
  }

  private long requested;
  private long answered;
  private Optional<Lsn> answer = Optional.empty();

  /** Whether the source, when asked after this call began, has WAL up to there. */
  synchronized boolean vouchesFor(Lsn published, long deadlineNanos) throws InterruptedException {
    long request = ++requested;
    notifyAll();
    while (answered < request) {
      if (!waitUntil(deadlineNanos)) {
        return false;
      }
    }
    return answer.filter(end -> end.covers(published)).isPresent();
  }

  /** Serves {@link #vouchesFor} until the deadline. */
  void serve(Question question, long deadlineNanos)
      throws IOException, SQLException, InterruptedException {
    while (deadlineNanos - System.nanoTime() > 0) {
      long request;
      synchronized (this) {
        while (answered == requested) {
          if (!waitUntil(deadlineNanos)) {
            return;
          }
        }
        request = requested;
      }
      Optional<Lsn> end = question.ask();
      synchronized (this) {
        answer = end;
        answered = request;
        notifyAll();
      }
    }
  }

  private boolean waitUntil(long deadlineNanos) throws InterruptedException {
    long left = deadlineNanos - System.nanoTime();
    TimeUnit.NANOSECONDS.timedWait(this, left);
    return left > 0;
  }
}
