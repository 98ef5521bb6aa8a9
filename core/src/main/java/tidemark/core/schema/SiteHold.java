package tidemark.core.schema;

/**
 * Whether the sites that wait for closed tables wait for a particular one. It is part of the
 * catalog, so capture, the gate and every copy agree on it at each LSN.
 */
public enum SiteHold {
  /** The table has been whole, and its rows are no longer right. */
  ALWAYS,

  /** A new table that came with rows. The sites go on without it if it cannot be copied. */
  WHILE_COPYABLE,

  /**
   * A whole table whose resync was requested. A promotion could still bring its rows up to date, so
   * the sites wait only once that has ceased to be so.
   */
  ONCE_DAMAGED,

  /** The sites have gone on without the table, and have never had it whole. */
  NEVER;

  public boolean holds() {
    return this == ALWAYS || this == WHILE_COPYABLE;
  }

  /** What it becomes when the table is closed for this cause. */
  SiteHold given(ClosureReason.Cause cause, boolean intact) {
    return switch (this) {
      case ALWAYS, NEVER -> this;
      case WHILE_COPYABLE -> cause.needsOperator() ? NEVER : this;
      case ONCE_DAMAGED -> intact && cause == ClosureReason.Cause.REQUESTED ? this : ALWAYS;
    };
  }
}
