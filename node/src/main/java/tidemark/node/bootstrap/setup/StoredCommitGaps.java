package tidemark.node.bootstrap.setup;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.capture.CommitGaps;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Copy;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;

/** Keeps the {@link CommitGaps} in ZooKeeper, until an operator asks for a resync of all tables. */
public final class StoredCommitGaps {
  private static final String PATH = Znodes.COMMIT_GAPS;

  private StoredCommitGaps() {}

  private static CommitGaps read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, CommitGaps.class).orElse(CommitGaps.NONE);
  }

  public static void add(ZooKeeperSession zooKeeper, Leadership capture, List<CommitGaps.Gap> gaps)
      throws Exception {
    if (!gaps.isEmpty()) {
      capture.write(PATH, read(zooKeeper).with(gaps));
    }
  }

  static void forget(Leadership capture) throws Exception {
    capture.delete(PATH);
  }

  /** Comes before a copy is filled anew. */
  public static void checkNotLost(ZooKeeperSession zooKeeper, Copy copy, Installation installation)
      throws Exception {
    Optional<Setup> its = Setup.on(installation);
    if (its.isEmpty()) {
      return;
    }
    CommitGaps gaps = read(zooKeeper);
    for (ChannelProgress channel : installation.progress()) {
      TimedLsn commit = channel.applied();
      // An earlier one may have got its time in earlier queues.
      if (!its.get().madeAt().covers(commit.lsn()) && gaps.exclude(its.get().queues(), commit)) {
        throw new ProblemException(
            "copy %s holds WAL that the source has lost, and is left as it is"
                .formatted(copy.name()),
            "The copy has a commit of %s at %s, and the source has none of that time."
                .formatted(Instant.EPOCH.plus(commit.micros(), ChronoUnit.MICROS), commit),
            StoredAdmissions.KEPT_COPY_HINT);
      }
    }
  }
}
