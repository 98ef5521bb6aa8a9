package tidemark.core.gate;

/** What the gate is doing with a copy. */
public enum CopyPhase {
  /** The gate has no session with it: its server does not answer, or its database is empty. */
  AWAY,
  BUILDING,
  FOLLOWING
}
