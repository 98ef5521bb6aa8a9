package tidemark.lab.checker;

/** One reader of a {@link Checker}, whose own experience is counted. Closing it ends it. */
public final class CheckedReader implements AutoCloseable {
  private long answered;
  private long refused;
  private long lastAnswerNanos = System.nanoTime();
  private long longestGapNanos;
  private boolean closed;

  CheckedReader() {}

  synchronized void note(boolean wasAnswered) {
    if (wasAnswered) {
      answered++;
      longestGapNanos = Math.max(longestGapNanos, System.nanoTime() - lastAnswerNanos);
      lastAnswerNanos = System.nanoTime();
    } else {
      refused++;
    }
  }

  public synchronized long answered() {
    return answered;
  }

  public synchronized long refused() {
    return refused;
  }

  /** The longest time without an answer, whether its reads were refused or hung. */
  public synchronized double longestGapSeconds() {
    return (double) Math.max(longestGapNanos, System.nanoTime() - lastAnswerNanos) / 1e9;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void close() {
    closed = true;
  }
}
