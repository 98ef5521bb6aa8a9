package tidemark.core.switchover;

/** How far a switchover has come. It is stored in the database that becomes the primary. */
public enum SwitchoverPhase {
  /** The old source may be closed. Until the site is fenced, the switchover can go back. */
  BEGUN,
  /** The old source's tables refuse writes, and its slot is gone. */
  SEALED,
  /** The new primary has its slot, and its catalog at the slot's LSN is stored. */
  STREAMING,
  /** The new primary takes writes, and equals the old source but for what was accepted. */
  OPEN,
  /** The old source and the other sites are replicas of the new primary. */
  REVERSED,
  /** They have been seen to follow it. A database that has had no switchover counts as this too. */
  DONE;

  public boolean isAtLeast(SwitchoverPhase other) {
    return compareTo(other) >= 0;
  }
}
