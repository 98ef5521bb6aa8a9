package tidemark.node.apply;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Catalog;
import tidemark.node.cluster.Message;
import tidemark.node.config.ConfigException;
import tidemark.node.queue.Ledgers;
import tidemark.node.queue.QueueReader;
import tidemark.node.replica.ApplySession;
import tidemark.node.replica.Backends;
import tidemark.node.replica.Replica;
import tidemark.node.setup.Setup;
import tidemark.node.task.Complaint;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;
import tidemark.node.task.Signal;

/** The work on one placement's channels. A lost connection starts all its lanes afresh. */
final class Shift implements AutoCloseable {
  private static final long WATCH_MILLIS = 200;

  /** What all shifts of a node use; {@code progressed} wakes its link to the gate. */
  record Means(Setup setup, Replica replica, Ledgers ledgers, Signal progressed) {}

  private final Means means;
  private final Message.Placement placement;
  private final Scope scope = new Scope();
  private volatile Optional<Dispatcher> dispatcher = Optional.empty();
  private Optional<Message.Cleared> latest = Optional.empty();

  Shift(Scope parent, Means means, Message.Placement placement) {
    this.means = means;
    this.placement = placement;
    if (placement.channels() > 0) {
      scope.spawn(
          "shift",
          () -> {
            try {
              new Retry("apply").run(this::work);
            } catch (ConfigException e) {
              parent.fail(e);
            }
          });
    }
  }

  Message.Placement placement() {
    return placement;
  }

  synchronized void clear(Message.Cleared cleared) {
    latest = Optional.of(cleared);
    dispatcher.ifPresent(running -> running.clear(cleared));
  }

  Message reached() {
    return dispatcher
        .map(Dispatcher::reached)
        .orElse(new Message.Reached(0, 0, List.of(), List.of()));
  }

  private void work(Scope run) throws SQLException, InterruptedException {
    Backends backends = new Backends(run, means.replica());
    backends.endZombies(placement.epoch());
    List<Channel> channels = new ArrayList<>();
    for (int id = placement.first(); placement.holds(id); id++) {
      channels.add(new Channel(id, run.own(new QueueReader(means.ledgers(), id))));
    }
    Dispatcher fresh = new Dispatcher(placement, channels, means.progressed());
    synchronized (this) {
      dispatcher = Optional.of(fresh);
      latest.ifPresent(fresh::clear);
    }
    List<Lane> lanes = new CopyOnWriteArrayList<>();
    Complaint complaint = new Complaint(LoggerFactory.getLogger(Lane.class));
    for (int i = 0; i < placement.connections(); i++) {
      run.spawn(
          "lane-" + i,
          () -> {
            Catalog catalog = means.setup().catalog();
            Lane lane =
                new Lane(
                    new ApplySession(run, means.replica(), catalog, placement.epoch()),
                    catalog,
                    complaint);
            lanes.add(lane);
            lane.run(fresh);
          });
    }
    while (true) {
      Thread.sleep(WATCH_MILLIS);
      backends.ping();
      for (Lane lane : lanes) {
        lane.explainDelay(backends);
      }
    }
  }

  @Override
  public void close() {
    scope.close();
  }
}
