package tidemark.node.io.replica.site;

/** The commands that not every layout supports, each with what to do without it. */
public enum Operation {
  CUTOFF("cutoff", "For cut-offs, "),
  EXPORT("export", "Use COPY in one REPEATABLE READ transaction, or "),
  PROMOTE("promote", "To have a site that can be promoted, "),
  REPLAN(
      "replan",
      "Real tables are written alike whatever the plan. To change it all the same, retire this site, and first "),
  SWITCHOVER("switchover", "Retire this site first. To have one that can take over, "),
  VERIFY("verify", "Name other copies with --copy, or ");

  private final String command;
  private final String otherwise;

  Operation(String command, String otherwise) {
    this.command = command;
    this.otherwise = otherwise;
  }

  public String command() {
    return "tidemark " + command;
  }

  /** A hint that ends with how to get a site that supports it. */
  public String hint(String otherSite) {
    return otherwise + otherSite;
  }
}
