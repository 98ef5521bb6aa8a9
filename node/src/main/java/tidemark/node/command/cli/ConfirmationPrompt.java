package tidemark.node.command.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import picocli.CommandLine.Option;
import tidemark.core.ProblemException;

/** Asks for confirmation before a step that cannot be undone. */
final class ConfirmationPrompt {
  // Lets a script run the command; there is no gain to measure. It is off since the step cannot be
  // undone. Use it where nobody can answer. See journal/promotion.md and journal/full-resync.md.
  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  /** Fails with {@code refusal} as its message unless the answer is "yes". */
  void ask(String question, String refusal) throws IOException {
    if (yes) {
      return;
    }
    System.err.print(question + " (yes/no) ");
    if (!"yes".equals(new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine())) {
      throw new ProblemException(refusal, "", "Answer \"yes\", or give --yes.");
    }
  }
}
