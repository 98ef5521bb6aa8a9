package tidemark.node.role.apply;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.LoggerFactory;
import tidemark.core.gate.MaxSkew;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.SchemaChangeBarriers;
import tidemark.node.role.apply.write.ApplySession;
import tidemark.node.role.apply.write.MovedRowFetcher;
import tidemark.node.role.apply.write.ReplicaBackends;

/**
 * Applies the channels of one assignment from the gate. If one connection is lost, all are
 * reopened.
 */
final class ApplyAssignment implements AutoCloseable {
  private static final long WATCH_MILLIS = 200;

  /** What all assignments of a node share; {@code progressed} wakes the node's link to the gate. */
  record Means(Config config, Setup setup, LedgerClient ledgers, Signal progressed) {}

  private final Means means;
  private final Scope scope = new Scope();
  private volatile Optional<ChannelScheduler> dispatcher = Optional.empty();
  private volatile Message.Cleared latest;

  ApplyAssignment(Scope parent, Means means, Message.Cleared first) {
    this.means = means;
    latest = first;
    scope.spawn(
        "shift",
        () -> {
          try {
            new Retry("applying to " + first.placement().copy()).run(this::work);
          } catch (ConfigException e) {
            parent.fail(e);
          }
        });
  }

  /**
   * Whether the other assignment is the same work, ignoring its fencing token (epoch). The
   * connections keep the token that they began with. If another node has had the channels since,
   * they fail, and restart with the latest token.
   */
  boolean works(Message.Placement other) {
    Message.Placement placed = latest.placement();
    return placed.copy().equals(other.copy())
        && placed.channels().equals(other.channels())
        && placed.connections() == other.connections();
  }

  synchronized void clear(Message.Cleared cleared) {
    latest = cleared;
    dispatcher.ifPresent(running -> running.clear(cleared));
  }

  Optional<Message.Reached> reached() {
    return dispatcher.map(running -> running.reached(latest.placement().epoch()));
  }

  private void work(Scope run) throws IOException, SQLException, InterruptedException {
    Message.Placement placement = latest.placement();
    Copy copy = means.config().copy(placement.copy());
    Replica replica = new Replica(means.config(), copy, means.setup().queues());
    MovedRowFetcher movedRows = run.own(new MovedRowFetcher(means.config(), copy));
    SchemaChangeBarriers barriers = new SchemaChangeBarriers(means.config(), copy);
    ReplicaBackends backends = new ReplicaBackends(run, replica, barriers);
    backends.endZombies(placement.epoch());
    awaitSafeLimit(backends);
    long trayBytes = ChannelScheduler.batchBytes(placement.channels().size()) / 2;
    List<AssignedChannel> channels =
        placement.channels().stream()
            .map(
                id ->
                    new AssignedChannel(
                        id, new QueueReader(means.ledgers(), id), new FrameCache(trayBytes)))
            .toList();
    ChannelScheduler fresh =
        new ChannelScheduler(placement, channels, means.progressed(), means.config().round());
    synchronized (this) {
      dispatcher = Optional.of(fresh);
      fresh.clear(latest);
    }
    new FramePushLinks(means.setup().queues(), channels).keep(run, means.config());
    List<ApplyConnection> lanes = new CopyOnWriteArrayList<>();
    RateLimitedLog problemLog = new RateLimitedLog(LoggerFactory.getLogger(ApplyConnection.class));
    for (int i = 0; i < placement.connections(); i++) {
      run.spawn(
          "lane-" + i,
          () -> {
            ApplyConnection applyConnection =
                new ApplyConnection(
                    new ApplySession(run, replica, barriers, movedRows, placement.epoch()),
                    problemLog);
            lanes.add(applyConnection);
            applyConnection.run(fresh);
          });
    }
    keepWatching(backends, lanes);
  }

  /**
   * The server may have come back with an old disk before the gate has noticed that it was down.
   * The gate's in-step limit then still counts from a consistent LSN that the server has lost.
   */
  private void awaitSafeLimit(ReplicaBackends backends) throws SQLException, InterruptedException {
    MaxSkew skew = means.config().apply().skew();
    while (!skew.permits(latest.limit(), backends.consistent())) {
      Thread.sleep(WATCH_MILLIS);
    }
  }

  /**
   * Notices a restart of the server even while no connection has work, and explains slow batches.
   */
  private static void keepWatching(ReplicaBackends backends, List<ApplyConnection> lanes)
      throws SQLException, InterruptedException {
    while (true) {
      Thread.sleep(WATCH_MILLIS);
      backends.ping();
      for (ApplyConnection applyConnection : lanes) {
        applyConnection.explainDelay(backends);
      }
    }
  }

  @Override
  public void close() {
    scope.close();
  }
}
