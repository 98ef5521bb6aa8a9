package tidemark.node.role.apply.versions;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;
import tidemark.core.apply.FrameCache;
import tidemark.core.apply.LockPool;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.log.Lsn;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.Copy;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.StoredAdmissions;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.follow.EarlyGrants;
import tidemark.node.io.replica.versions.ddl.SchemaChangeBarriers;
import tidemark.node.role.apply.write.ApplyResources;
import tidemark.node.role.apply.write.ReplicaBackends;

/** The channels of one assignment, and the connections that take turns at writing them. */
public final class ChannelWorkers {
  private final Scope run;
  private final Assignment placement;
  private final MovedRowFetcher movedRows;
  private final SchemaChangeBarriers barriers;
  private final List<AssignedChannel> channels;
  private final SchedulerDriver scheduler;
  private final List<ApplyConnection> connections = new CopyOnWriteArrayList<>();

  /** {@code published} is what the copy has published from the present queues. */
  public ChannelWorkers(
      Scope run,
      ApplyResources resources,
      Assignment placement,
      Copy copy,
      long cacheBytes,
      Lsn published) {
    this.run = run;
    this.placement = placement;
    movedRows =
        run.own(
            new MovedRowFetcher(
                resources.config(),
                copy,
                other ->
                    StoredAdmissions.isOfThePresent(
                        resources.admissions(), other, resources.setup())));
    barriers = new SchemaChangeBarriers(resources.config(), copy, EarlyGrants::of);
    channels =
        placement.channels().stream()
            .map(
                id ->
                    new AssignedChannel(
                        id, new QueueReader(resources.ledgers(), id), new FrameCache(cacheBytes)))
            .toList();
    channels.forEach(channel -> channel.published = published);
    scheduler =
        new SchedulerDriver(
            resources, placement, channels, () -> barriers.current().tables().size());
    run.spawn("apply timer", scheduler::runTimer);
  }

  /** Starts a thread for each connection. */
  public void connect(Replica replica, ReplicaBackends backends) throws SQLException {
    RateLimitedLog problemLog = new RateLimitedLog(LoggerFactory.getLogger(ApplyConnection.class));
    LockPool locks = backends.newLockPool(channels.size());
    Semaphore largeItems = LargeItemPermit.newShared();
    for (int i = 0; i < placement.connections(); i++) {
      int number = i;
      run.spawn(
          "apply-" + i,
          () -> {
            LargeItemPermit largeItem = new LargeItemPermit(largeItems);
            ApplyConnection connection =
                new ApplyConnection(
                    new ApplySession(
                        run, replica, barriers, movedRows, largeItem, placement.epoch(), locks),
                    largeItem,
                    problemLog);
            connections.add(connection);
            connection.run(scheduler, number);
          });
    }
  }

  public List<AssignedChannel> channels() {
    return channels;
  }

  public void setApplyLimit(AssignmentLimit limit) {
    scheduler.setApplyLimit(limit);
  }

  public AssignmentProgress progressReport(long epoch) {
    return scheduler.progressReport(epoch);
  }

  public void framesPushed() {
    scheduler.framesPushed();
  }

  /** Finds out what slow batches are waiting for. */
  public void watch(ReplicaBackends backends) throws SQLException {
    for (ApplyConnection connection : connections) {
      connection.watch(backends);
    }
  }
}
