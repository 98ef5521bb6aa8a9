package tidemark.lab.scenario;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.lab.rig.Wire;

/** The wires by which others call a machine, and those by which it calls them. */
record Cables(List<Wire> inbound, List<Wire> outbound) {
  static Cables of(Optional<Wire> inFront) {
    return new Cables(inFront.stream().toList(), List.of());
  }

  List<Wire> all() {
    return Stream.concat(inbound.stream(), outbound.stream()).toList();
  }

  /** All that the machine sends is lost, while it still hears the others. */
  void mute() {
    inbound.forEach(wire -> wire.set(Wire.Cut.ANSWERS));
    outbound.forEach(wire -> wire.set(Wire.Cut.REQUESTS));
  }

  void set(Wire.Cut cut) {
    all().forEach(wire -> wire.set(cut));
  }

  long withheld() {
    return all().stream().mapToLong(Wire::withheld).sum();
  }
}
