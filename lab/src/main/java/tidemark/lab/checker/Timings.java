package tidemark.lab.checker;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** How long each kind of read took through the views, and on plain tables. */
public final class Timings {
  /**
   * One kind of read, both ways.
   *
   * @param ratio of the mean times
   */
  public record Pair(long reads, double ratio, Side view, Side plain) {}

  /**
   * The times of one way.
   *
   * @param join the join in the latest plan, with the planner's estimate
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public record Side(double meanMs, double p50Ms, double p99Ms, String join) {}

  private static final class Tally {
    final Histogram nanos = new Histogram(3);
    String join = "";

    Side side() {
      return new Side(
          millis(nanos.getMean()),
          millis((double) nanos.getValueAtPercentile(50)),
          millis((double) nanos.getValueAtPercentile(99)),
          join);
    }

    private static double millis(double nanos) {
      return Math.rint(nanos / 1e3) / 1e3;
    }
  }

  private record Tallies(Tally view, Tally plain) {}

  private final Map<String, Tallies> byKind = new TreeMap<>();

  Timings() {}

  synchronized void took(String kind, long viewNanos, long plainNanos) {
    of(kind).view().nanos.recordValue(viewNanos);
    of(kind).plain().nanos.recordValue(plainNanos);
  }

  synchronized boolean has(String kind) {
    return byKind.containsKey(kind);
  }

  synchronized void planned(String kind, String view, String plain) {
    of(kind).view().join = view;
    of(kind).plain().join = plain;
  }

  synchronized Map<String, Pair> report() {
    Map<String, Pair> report = new TreeMap<>();
    byKind.forEach(
        (kind, both) -> {
          Histogram view = both.view().nanos;
          double ratio = Math.rint(100 * view.getMean() / both.plain().nanos.getMean()) / 100;
          report.put(
              kind, new Pair(view.getTotalCount(), ratio, both.view().side(), both.plain().side()));
        });
    return report;
  }

  private Tallies of(String kind) {
    return byKind.computeIfAbsent(kind, unused -> new Tallies(new Tally(), new Tally()));
  }
}
