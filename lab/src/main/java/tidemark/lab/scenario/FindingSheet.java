package tidemark.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Collects the findings of a scenario. */
final class FindingSheet {
  /** Far beyond every goal, so that a slow or busy machine does not reach it. */
  private static final double LONGEST_SECONDS = 300;

  private final List<Finding> findings = new ArrayList<>();

  void promise(String name, boolean kept, String detail) {
    findings.add(new Finding(Finding.Kind.PROMISE, name, kept, detail));
  }

  void proof(String name, boolean shown, String detail) {
    findings.add(new Finding(Finding.Kind.PROOF, name, shown, detail));
  }

  /**
   * Records a promise as kept. The scenario has waited for it, so the run would have ended had it
   * been broken.
   */
  void kept(String name, String detail) {
    promise(name, true, detail);
  }

  /** Records a proof, which the scenario has waited for, that the fault had an effect. */
  void shown(String name, String detail) {
    proof(name, true, detail);
  }

  void atMost(String name, double value, double goal, String unit) {
    goal(name, value <= goal, amount(value, unit) + " (at most " + amount(goal, unit) + ")");
  }

  /** A goal for a time. To miss it by far breaks a promise. */
  void seconds(String name, double seconds, double goal) {
    atMost(name, seconds, goal, "s");
    limit(name, seconds, LONGEST_SECONDS, "s");
  }

  void millis(String name, double millis, double goal) {
    atMost(name, millis, goal, "ms");
    limit(name, millis / 1000, LONGEST_SECONDS, "s");
  }

  /** A bound that holds on any machine. It is reported only if it is passed. */
  void limit(String name, double value, double limit, String unit) {
    if (value > limit) {
      promise(name, false, amount(value, unit) + " (never above " + amount(limit, unit) + ")");
    }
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
