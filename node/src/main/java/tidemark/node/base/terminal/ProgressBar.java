package tidemark.node.base.terminal;

import java.time.Duration;
import java.util.function.Consumer;

/** The progress of one job. Closing it takes the bar away. */
public final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 16;
  private static final long PLAIN_NANOS = Duration.ofSeconds(5).toNanos();

  private final Consumer<String> plain;
  private long reportedNanos = System.nanoTime();

  public ProgressBar() {
    this(text -> System.err.println(text));
  }

  /** {@code plain} takes the lines that stand in for the bar where there is no terminal. */
  public ProgressBar(Consumer<String> plain) {
    this.plain = plain;
  }

  /** May be called often: without a terminal, it prints a line every five seconds. */
  public void update(double fraction, String text) {
    if (TerminalStatusLine.OF_PROCESS.isPresent()
        || System.nanoTime() - reportedNanos >= PLAIN_NANOS) {
      step(fraction, text);
    }
  }

  /** Like {@link #update}, but without a terminal it always prints a line. */
  public void step(double fraction, String text) {
    reportedNanos = System.nanoTime();
    int filled = (int) (WIDTH * Math.max(0, Math.min(1, fraction)));
    TerminalStatusLine.OF_PROCESS.ifPresentOrElse(
        line -> line.draw("[" + "#".repeat(filled) + ".".repeat(WIDTH - filled) + "] " + text),
        () -> plain.accept(text));
  }

  @Override
  public void close() {
    TerminalStatusLine.OF_PROCESS.ifPresent(TerminalStatusLine::erase);
  }
}
