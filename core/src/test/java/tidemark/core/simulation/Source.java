package tidemark.core.simulation;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;

/** The source's replication slot. */
final class Source {
  private final World world;
  private final History history;
  private final Set<Integer> everStreamed = new HashSet<>();
  private Lsn released;

  Source(World world, History history) {
    this.world = world;
    this.history = history;
    released = history.start().lsn();
  }

  /** Refuses what was released. Now and then it starts earlier than it was asked to. */
  Optional<Walsender> connect(Lsn from) {
    return from.covers(released)
        ? Optional.of(
            new Walsender(world, history, world.percent(10) ? released : from, everStreamed))
        : Optional.empty();
  }

  void release(Lsn lsn) {
    released = released.max(lsn);
  }

  Lsn released() {
    return released;
  }
}
