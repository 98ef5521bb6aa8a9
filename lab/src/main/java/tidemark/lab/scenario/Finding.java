package tidemark.lab.scenario;

/** One line of a report. The package's description explains the kinds. */
record Finding(Kind kind, String name, boolean ok, String detail) {
  enum Kind {
    PROMISE("kept", "BROKEN"),
    PROOF("shown", "NOT SHOWN"),
    GOAL("met", "missed"),
    FIGURE("", "");

    private final String good;
    private final String bad;

    Kind(String good, String bad) {
      this.good = good;
      this.bad = bad;
    }
  }

  boolean failsTheRun() {
    return !ok && kind != Kind.GOAL;
  }

  String text() {
    return "%10s  %s%s"
        .formatted(ok ? kind.good : kind.bad, name, detail.isEmpty() ? "" : ": " + detail);
  }
}
