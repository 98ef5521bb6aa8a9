package tidemark.node.command.promote.convert;

/** The order in which steps are run. Only those after {@link #OPEN} take longer for more rows. */
public enum ConversionPhase {
  CONVERT("turning the views into tables"),
  OPEN("opening the tables for writing"),
  UNIQUE_INDEXES("building unique indexes; their tables refuse writes until then"),
  OTHER_INDEXES("building the indexes that the replica lacked"),
  VALIDATION("checking the rows against constraints that may be out of date"),
  FOREIGN_KEYS("validating foreign keys"),
  REFRESH("filling materialized views, and gathering statistics"),
  TIDY("removing Tidemark's own tables"),
  /** What is known beforehand to be left out. It is only reported. */
  NEVER("");

  private final String activity;

  ConversionPhase(String activity) {
    this.activity = activity;
  }

  public String activity() {
    return activity;
  }

  /** Whether a session that holds it up is ended. Later ones wait, since writers are at work. */
  public boolean isUrgent() {
    return compareTo(OPEN) <= 0;
  }
}
