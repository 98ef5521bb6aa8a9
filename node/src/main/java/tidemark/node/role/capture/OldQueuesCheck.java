package tidemark.node.role.capture;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;

/**
 * Finds queues that have lost frames: they came back with an old disk and had no peer to catch up
 * from, or most of their disks were lost at once. They are discarded, and new ones are made from
 * the source, as if their data directory had been removed.
 */
final class OldQueuesCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_MILLIS = 1000;

  private final Config config;
  private final Setup setup;
  private final Source source;
  private final Task discard;

  OldQueuesCheck(Config config, Setup setup, Source source, Task discard) {
    this.config = config;
    this.setup = setup;
    this.source = source;
    this.discard = discard;
  }

  /** To be called before the attempt reports, since the replica may then take its frames. */
  void start(Scope scope, CaptureAttempt attempt) throws Exception {
    if (config.queue().replicationFactor() == 1 && config.copies().size() == 1) {
      try {
        checkCursors(scope, attempt, unused -> true);
      } catch (SQLException e) {
        // Capture may go on filling the queues while the replica is unreachable.
      }
    }
    scope.spawn(
        "checking the queues' age",
        () -> {
          if (hasReplicaPassedThemWithTheSlot(scope, attempt.captureLoop())) {
            replaceQueues();
          }
        });
    scope.spawn("checking the replica's cursors", () -> checkCursorsLater(scope, attempt));
  }

  /** By now a cursor may be in this attempt's frames, or have been put there by a rebuild. */
  private void checkCursorsLater(Scope scope, CaptureAttempt attempt) throws Exception {
    while (true) {
      Thread.sleep(POLL_MILLIS);
      try {
        checkCursors(
            scope,
            attempt,
            cursor -> cursor.attempt() != 0 && cursor.attempt() != attempt.number());
        return;
      } catch (SQLException | ProblemException e) {
        // Those who need the replica report that.
      }
    }
  }

  private void checkCursors(
      Scope parent, CaptureAttempt attempt, Predicate<ChannelProgress.Cursor> counts)
      throws Exception {
    boolean beyond;
    try (Scope scope = parent.own(new Scope())) {
      Installation replica = open(scope);
      beyond =
          Setup.on(replica).filter(its -> its.queues() == setup.queues()).isPresent()
              && replica.cursors().entrySet().stream()
                  .anyMatch(
                      each ->
                          counts.test(each.getValue())
                              && attempt.foundLessThan(each.getKey(), each.getValue()));
    }
    if (beyond) {
      replaceQueues();
    }
  }

  /**
   * Waits until the source and, if need be, the replica have answered. A slot that is beyond the
   * replica too may have been moved by someone else, and is left to the operator.
   */
  private boolean hasReplicaPassedThemWithTheSlot(Scope parent, CaptureLoop captureLoop)
      throws InterruptedException {
    while (true) {
      Thread.sleep(POLL_MILLIS);
      try (Scope scope = parent.own(new Scope())) {
        Lsn released = source.released(scope, setup.slot());
        if (captureLoop.read().covers(released)) {
          return false;
        }
        Installation replica = open(scope);
        Optional<Setup> its =
            Setup.on(replica)
                .filter(
                    found -> found.id().equals(setup.id()) && found.slot().equals(setup.slot()));
        return its.isPresent() && replica.applied().covers(released);
      } catch (IOException | SQLException | ProblemException e) {
        // Those who need these databases report that.
      }
    }
  }

  private Installation open(Scope scope) throws SQLException {
    return new Installation(
        Database.replica(config.replica()).open(scope, "check").withNetworkTimeout(TIMEOUT));
  }

  private void replaceQueues() throws Exception {
    discard.run();
    throw new IOException(
        "the queues' data is older than the replica, so they are rebuilt from the source");
  }
}
