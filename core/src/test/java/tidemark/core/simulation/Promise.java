package tidemark.core.simulation;

/** An invariant, judged from outside the core against the source's true history. */
interface Promise {
  /** Called whenever the replica has changed. Throws a {@link Violation}. */
  void check(Cluster cluster);
}
