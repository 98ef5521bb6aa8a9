package tidemark.node.bootstrap.setup;

import java.util.Optional;
import tidemark.core.capture.Admissions;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.QueueReset;
import tidemark.node.io.replica.Installation;

/**
 * Puts empty queues in the place of those that have ended at an LSN, after a switchover or a
 * replan. Every role then starts again, and no copy is rebuilt. Each step can be repeated.
 */
public record QueueSuccession(ZooKeeperSession zooKeeper, Leadership capture) {
  /** Makes a replan final. The caller must then end its attempt, whether or not this returns. */
  public void decideReplan(Setup next) throws Exception {
    capture.write(Znodes.REPLAN, next);
  }

  /** Carries out a replan that has been decided. Returns the set-up that is in force afterwards. */
  Optional<Setup> finishReplan() throws Exception {
    Optional<Setup> decided = zooKeeper.read(Znodes.REPLAN, Setup.class);
    Optional<Setup> known = Setup.read(zooKeeper);
    if (decided.isPresent()) {
      if (known.filter(decided.get()::succeeds).isPresent()) {
        replace(known.get(), decided.get());
        known = decided;
      }
      capture.delete(Znodes.REPLAN);
    }
    return known;
  }

  /**
   * Makes the queues that a switchover has attached every copy to. If the first copy has already
   * used them, the old set-up has come back with an old disk, and is only discarded.
   */
  Optional<Setup> followSwitchover(Setup old, Installation first) throws Exception {
    Optional<Setup> reversed =
        Setup.on(first).filter(found -> found.slot().attempt() > old.slot().attempt());
    StoredAdmissions.update(zooKeeper, capture, ofTheOldSource -> Admissions.NONE);
    capture.delete(Znodes.PAUSE);
    if (reversed.isEmpty() || StoredAdmissions.hasBeenFed(first)) {
      discard(old);
      return Optional.empty();
    }
    VerifiedSourceRecord.forget(capture);
    replace(old, reversed.get());
    return reversed;
  }

  /**
   * Ends queues that have no successor. The next {@link ClusterBootstrap#prepare} makes new ones.
   */
  public void discard(Setup old) throws Exception {
    Setup.discard(capture);
    new SchemaHistory(zooKeeper, old).erase();
  }

  private void replace(Setup old, Setup next) throws Exception {
    QueueReset.run(zooKeeper, capture);
    new SchemaHistory(zooKeeper, old).erase();
    capture.write(Znodes.SETUP, next);
  }
}
