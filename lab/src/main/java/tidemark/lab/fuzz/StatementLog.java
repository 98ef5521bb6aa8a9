package tidemark.lab.fuzz;

import java.util.ArrayList;
import java.util.List;

/** The steps of a round with their outcomes, in the form that {@code --replay} reads. */
final class StatementLog {
  private final List<String> lines = new ArrayList<>();

  /** Returns the step's line number. */
  int add(FuzzStep step) {
    lines.add(step.line());
    return lines.size();
  }

  void note(int line, String outcome) {
    lines.set(line - 1, line(line) + FuzzStep.NOTE + outcome);
  }

  String line(int number) {
    return lines.get(number - 1);
  }

  List<String> lines() {
    return List.copyOf(lines);
  }
}
