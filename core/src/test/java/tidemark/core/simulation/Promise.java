package tidemark.core.simulation;

/**
 * An invariant, judged from outside the core against the source's true history. A check throws a
 * {@link Violation}.
 */
interface Promise {
  /** Called whenever a copy that is built has changed. */
  default void check(Cluster cluster, CopyServer copy) {}

  /** Called whenever a server of the site has changed, and so what its readers may get. */
  default void check(Cluster cluster, Site site) {}

  /** Called regularly. */
  default void check(Cluster cluster) {}
}
