package tidemark.core.simulation;

import java.util.Optional;
import java.util.function.Consumer;

/** As {@code GateLinks}: keeps one link, to the gate with the highest term that can be heard. */
final class GateClient {
  final Node node;
  private final Consumer<GateLink> talk;
  private Optional<GateLink> link = Optional.empty();

  GateClient(Node node, Consumer<GateLink> talk) {
    this.node = node;
    this.talk = talk;
    node.cluster.gateClients().removeIf(other -> !other.node.isAlive());
    node.cluster.gateClients().add(this);
  }

  boolean prefers(GateNode gate) {
    return current().filter(it -> it.gate.term().number() >= gate.term().number()).isEmpty();
  }

  void welcome(GateNode gate) {
    if (prefers(gate)) {
      current().ifPresent(old -> old.atClient.close());
      link = Optional.of(new GateLink(gate, node));
      talk.accept(link.get());
    }
  }

  void changed() {
    current().ifPresent(it -> it.atClient.changed());
  }

  private Optional<GateLink> current() {
    return link.filter(it -> it.atClient.isAlive());
  }
}
