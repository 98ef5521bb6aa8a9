package tidemark.lab.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import tidemark.lab.bench.BenchReport.Cost;
import tidemark.lab.rig.ResourceUsage;

/** The time and cost of one phase, from the moment at which it is made. */
final class PhaseMeter {
  private final Supplier<Map<String, ResourceUsage>> usageByRole;
  private final Map<String, ResourceUsage> before;
  private final long startNanos;

  PhaseMeter(Supplier<Map<String, ResourceUsage>> usageByRole) {
    this.usageByRole = usageByRole;
    before = usageByRole.get();
    startNanos = System.nanoTime();
  }

  double seconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }

  Map<String, Cost> costs() {
    double seconds = seconds();
    Map<String, Cost> costs = new LinkedHashMap<>();
    usageByRole
        .get()
        .forEach(
            (role, now) -> {
              double cores =
                  (now.cpuSeconds() - before.getOrDefault(role, ResourceUsage.NONE).cpuSeconds())
                      / seconds;
              costs.put(role, new Cost(rounded(cores), now.peakBytes() >> 20));
            });
    return costs;
  }

  static double rounded(double figure) {
    return Math.rint(figure * 100) / 100;
  }
}
