package tidemark.node.gate;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.cluster.Leadership;
import tidemark.node.cluster.Message;
import tidemark.node.task.Signal;

/**
 * Shares the channels among the apply nodes that have a link, anew whenever one comes or goes.
 * Neighbouring channels stay together, since they mostly carry the same table.
 */
final class Placer {
  private static final Logger LOG = LoggerFactory.getLogger(Placer.class);

  /**
   * Nodes tend to come together, as after a change of gate, and each placement restarts them all.
   */
  private static final long SETTLE_MILLIS = 50;

  private static final int FEWEST_CONNECTIONS = 2;

  /** An apply node, for as long as its link lasts. */
  final class Seat implements AutoCloseable {
    private final String node;
    private final Signal changed = new Signal();
    private volatile Message.Placement placement = Message.Placement.NONE;

    private Seat(String node) {
      this.node = node;
    }

    Message.Placement placement() {
      return placement;
    }

    Signal changed() {
      return changed;
    }

    @Override
    public void close() {
      if (seats.remove(node, this)) {
        stale.raise();
      }
    }
  }

  private final int channels;
  private final int connections;
  private final Map<String, Seat> seats = new java.util.concurrent.ConcurrentSkipListMap<>();
  private final Signal stale = new Signal();

  Placer(int channels, int connections) {
    this.channels = channels;
    this.connections = connections;
  }

  Seat join(String node) {
    Seat seat = new Seat(node);
    Optional.ofNullable(seats.put(node, seat))
        .ifPresent(old -> old.placement = Message.Placement.NONE);
    stale.raise();
    return seat;
  }

  void run(Leadership leadership) throws Exception {
    for (; ; stale.await(Long.MAX_VALUE / 2)) {
      Thread.sleep(SETTLE_MILLIS);
      List<Seat> present = List.copyOf(seats.values());
      if (!present.isEmpty()) {
        place(present, leadership.nextEpoch());
      }
    }
  }

  private void place(List<Seat> present, long epoch) {
    for (int i = 0; i < present.size(); i++) {
      int first = channels * i / present.size();
      int count = channels * (i + 1) / present.size() - first;
      int lanes =
          Math.min(
              count,
              Math.max(Math.min(connections, FEWEST_CONNECTIONS), connections / present.size()));
      present.get(i).placement = new Message.Placement(epoch, first, count, lanes);
    }
    LOG.info("the channels are applied by {}", present.stream().map(seat -> seat.node).toList());
    wakeAll();
  }

  void wakeAll() {
    seats.values().forEach(seat -> seat.changed.raise());
  }

  Optional<String> nodeOf(int channel) {
    return seats.values().stream()
        .filter(seat -> seat.placement.holds(channel))
        .map(seat -> seat.node)
        .findAny();
  }
}
