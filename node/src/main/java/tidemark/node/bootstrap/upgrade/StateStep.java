package tidemark.node.bootstrap.upgrade;

import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * A change of the values in ZooKeeper. Several nodes may make it at once, and one may be slow. So
 * it leaves alone a value that is missing or already in the new form, and writes only through
 * {@link StateUpgrade#rewrite}. It names paths and fields itself, and uses none of today's records.
 */
interface StateStep {
  /** The format that it leads to. */
  int format();

  void run(ZooKeeperSession zooKeeper) throws Exception;
}
