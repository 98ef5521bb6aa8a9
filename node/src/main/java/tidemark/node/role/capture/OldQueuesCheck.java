package tidemark.node.role.capture;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.ClusterBootstrap;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.LiveConfig;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;

/**
 * Finds queues that have lost frames: they came back with an old disk and had no peer to catch up
 * from, or most of their disks were lost at once. They are discarded, and new ones are made from
 * the source, as if their data directory had been removed.
 */
final class OldQueuesCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PARALLELISM = 8;
  private static final long POLL_MILLIS = 1000;
  private static final long STANDSTILL_MILLIS = 10_000;

  private final LiveConfig config;
  private final Setup setup;
  private final Source source;
  private final QueueReplacement replacement;

  OldQueuesCheck(LiveConfig config, Setup setup, Source source, QueueReplacement replacement) {
    this.config = config;
    this.setup = setup;
    this.source = source;
    this.replacement = replacement;
  }

  /** To be called before the attempt reports, since the replica may then take its frames. */
  void start(Scope scope, CaptureAttempt attempt) throws Exception {
    if (config.get().queue().replicationFactor() == 1 && config.get().copies().size() == 1) {
      try {
        if (hasTakenLostFrames(scope, attempt, config.get().replica())) {
          replaceQueues();
        }
      } catch (SQLException | ExecutionException e) {
        // Capture may go on filling the queues while the replica is unreachable.
      }
    }
    config.keepRunning(
        scope,
        Config::copies,
        (own, now) -> {
          for (Copy copy : now.copies()) {
            own.spawn(
                "checking the cursors of " + copy.name(),
                () -> watchCursors(own, attempt, copy.uri()));
          }
        });
  }

  /** Again whenever the copies stand still, since a worker may have lost frames in its memory. */
  private void watchCursors(Scope scope, CaptureAttempt attempt, DatabaseUri copy)
      throws Exception {
    while (true) {
      Thread.sleep(POLL_MILLIS);
      try {
        if (hasTakenLostFrames(scope, attempt, copy)) {
          checkReplaceable(scope);
          break;
        }
        awaitStandstill(attempt.captureLoop());
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        // Those who need the databases and the queues report that.
      }
    }
    replaceQueues();
  }

  private static void awaitStandstill(CaptureLoop captureLoop) throws InterruptedException {
    Lsn consistent;
    Lsn gate;
    do {
      consistent = captureLoop.durable().consistent();
      gate = captureLoop.lowestWatermark().lsn();
      Thread.sleep(STANDSTILL_MILLIS);
    } while (consistent.covers(gate) || !consistent.equals(captureLoop.durable().consistent()));
  }

  private boolean hasTakenLostFrames(Scope parent, CaptureAttempt attempt, DatabaseUri uri)
      throws Exception {
    Map<Integer, ChannelProgress.Cursor> cursors;
    try (Scope scope = parent.own(new Scope())) {
      Installation copy = open(scope, uri);
      if (Setup.on(copy).filter(its -> its.queues() == setup.queues()).isEmpty()) {
        return false;
      }
      cursors = copy.cursors();
    }
    AtomicBoolean hasLost = new AtomicBoolean();
    List<Task> checks = new ArrayList<>();
    cursors.forEach(
        (channel, cursor) ->
            checks.add(() -> hasLost.compareAndSet(false, attempt.hasLost(channel, cursor))));
    try (Scope scope = parent.own(new Scope())) {
      scope.runAll("cursor", PARALLELISM, checks);
    } catch (ExecutionException e) {
      if (!hasLost.get()) {
        throw e;
      }
    }
    return hasLost.get();
  }

  /** What is left of the queues may be all that a copy can get, unless new ones can be made. */
  private void checkReplaceable(Scope parent) throws IOException, SQLException {
    try (Scope scope = parent.own(new Scope())) {
      source.released(scope, setup.slot());
      for (Copy copy : ClusterBootstrap.firstCopies(config.get())) {
        open(scope, copy.uri());
      }
    }
  }

  /** Goes on until the source is followed: an earlier answer may be that of a refused server. */
  void checkSlot(Scope parent, CaptureLoop captureLoop, BooleanSupplier isFollowing)
      throws Exception {
    while (true) {
      Thread.sleep(POLL_MILLIS);
      if (isFollowing.getAsBoolean()) {
        return;
      }
      try (Scope scope = parent.own(new Scope())) {
        Lsn released = source.released(scope, setup.slot());
        if (!captureLoop.read().covers(released) && hasMovedSlot(scope, released)) {
          break;
        }
      } catch (IOException | SQLException | ProblemException e) {
        // Those who need these databases report that.
      }
    }
    replaceQueues();
  }

  /** A slot that someone else may have moved beyond the replica is left to the operator. */
  private boolean hasMovedSlot(Scope scope, Lsn released) throws SQLException, IOException {
    Installation replica = open(scope, config.get().replica());
    if (Setup.on(replica)
        .filter(found -> found.id().equals(setup.id()) && found.slot().equals(setup.slot()))
        .isEmpty()) {
      return false;
    } else if (replica.applied().covers(released)) {
      return true;
    }
    Optional<SourceNotes> notes = source.notes(scope, setup.slot());
    if (notes.isEmpty() || !notes.get().read(SourceNotes.Note.RELEASED).covers(released)) {
      return false;
    } else if (notes.get().pause().isPresent()) {
      throw new IOException("all tables have to be copied again, which would end the pause");
    }
    return true;
  }

  private static Installation open(Scope scope, DatabaseUri copy) throws SQLException {
    return new Installation(
        Database.replica(copy).open(scope, "check").withNetworkTimeout(TIMEOUT));
  }

  private void replaceQueues() throws Exception {
    throw replacement.because("the queues' data is older than the replica");
  }
}
