package tidemark.lab.scenario;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.lab.rig.CuttableProxy;

/**
 * The proxies through which others connect to a machine, and those through which it connects to
 * them.
 */
record MachineProxies(List<CuttableProxy> inbound, List<CuttableProxy> outbound) {
  static MachineProxies of(Optional<CuttableProxy> inFront) {
    return new MachineProxies(inFront.stream().toList(), List.of());
  }

  List<CuttableProxy> all() {
    return Stream.concat(inbound.stream(), outbound.stream()).toList();
  }

  /** Drops all that the machine sends, while it still receives from the others. */
  void dropOutbound() {
    inbound.forEach(proxy -> proxy.set(CuttableProxy.Cut.ANSWERS));
    outbound.forEach(proxy -> proxy.set(CuttableProxy.Cut.REQUESTS));
  }

  void set(CuttableProxy.Cut cut) {
    all().forEach(proxy -> proxy.set(cut));
  }

  long withheld() {
    return all().stream().mapToLong(CuttableProxy::withheld).sum();
  }
}
