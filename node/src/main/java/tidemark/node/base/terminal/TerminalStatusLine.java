package tidemark.node.base.terminal;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Help.Ansi;

/**
 * The last line of a terminal, which is redrawn repeatedly. This stream replaces standard error, so
 * that anything else written there appears above the line.
 */
final class TerminalStatusLine extends OutputStream {
  private static final String ERASE = "\r\033[K";

  /** Turns line wrapping off around the text, since a wrapped line could not be erased. */
  private static final String UNWRAPPED = "\033[?7l%s\033[?7h";

  /** Absent unless standard error is a terminal. */
  static final Optional<TerminalStatusLine> OF_PROCESS = install();

  private final PrintStream terminal;
  private boolean drawn;

  private TerminalStatusLine(PrintStream terminal) {
    this.terminal = terminal;
  }

  private static Optional<TerminalStatusLine> install() {
    if (!isTerminal() || System.getenv().getOrDefault("TERM", "dumb").equals("dumb")) {
      return Optional.empty();
    }
    TerminalStatusLine line = new TerminalStatusLine(System.err);
    System.setErr(new PrintStream(line, true, Charset.defaultCharset()));
    return Optional.of(line);
  }

  /**
   * Whether standard error is a terminal. Java itself can tell only for standard input and output.
   */
  private static boolean isTerminal() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/2"))
          .toString()
          .matches("/dev/(pts/|tty).*");
    } catch (IOException e) {
      return Ansi.AUTO.enabled();
    }
  }

  synchronized void draw(String text) {
    terminal.print(ERASE + UNWRAPPED.formatted(text.replaceAll("\\p{Cntrl}", " ")));
    terminal.flush();
    drawn = true;
  }

  synchronized void erase() {
    if (drawn) {
      terminal.print(ERASE);
      terminal.flush();
      drawn = false;
    }
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    erase();
    terminal.write(bytes, offset, length);
    terminal.flush();
  }
}
