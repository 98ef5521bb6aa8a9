package tidemark.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Where a script writes down what it finds. */
final class FindingSheet {
  private final List<Finding> findings = new ArrayList<>();

  void promise(String name, boolean kept, String detail) {
    findings.add(new Finding(Finding.Kind.PROMISE, name, kept, detail));
  }

  void proof(String name, boolean shown, String detail) {
    findings.add(new Finding(Finding.Kind.PROOF, name, shown, detail));
  }

  /** A promise that the script has waited for: had it been broken, the run would be over. */
  void kept(String name, String detail) {
    promise(name, true, detail);
  }

  /** A proof that the script has waited for. */
  void shown(String name, String detail) {
    proof(name, true, detail);
  }

  void atMost(String name, double value, double goal, String unit) {
    goal(name, value <= goal, amount(value, unit) + " (at most " + amount(goal, unit) + ")");
  }

  void atLeast(String name, double value, double goal, String unit) {
    goal(name, value >= goal, amount(value, unit) + " (at least " + amount(goal, unit) + ")");
  }

  private void goal(String name, boolean met, String detail) {
    findings.add(new Finding(Finding.Kind.GOAL, name, met, detail));
  }

  void figure(String name, double value, String unit) {
    findings.add(new Finding(Finding.Kind.FIGURE, name, true, amount(value, unit)));
  }

  List<Finding> findings() {
    return List.copyOf(findings);
  }

  private static String amount(double value, String unit) {
    boolean whole = value >= 100 || value == Math.rint(value);
    return String.format(Locale.ROOT, whole ? "%,.0f %s" : "%.2f %s", value, unit).strip();
  }
}
