package tidemark.lab.scenario;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tidemark.lab.checker.LagProbe;
import tidemark.lab.rig.Scratch;

/** Draws lag as it happens, a bar for each second, with the script's events between the bars. */
final class LagDisplay implements AutoCloseable {
  private static final int LOOKS_PER_SECOND = 10;
  private static final int COLUMNS_PER_DECADE = 10;
  private static final String AXIS = "1 ms      10 ms     100 ms    1 s       10 s      100 s";

  /** Seconds count from the end of the warm-up, as those of the lag's timeline do. */
  record Event(double second, String what) {}

  private final LagProbe probe;
  private final MemoryPeaks memory;
  private final PrintStream out;
  private final long startNanos = System.nanoTime();
  private final List<Event> events = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private int looks;
  private double worstMs;

  LagDisplay(LagProbe probe, MemoryPeaks memory, PrintStream out) {
    this.probe = probe;
    this.memory = memory;
    this.out = out;
    out.println("  time       lag  " + AXIS);
    long gap = 1000 / LOOKS_PER_SECOND;
    var unused = timer.scheduleAtFixedRate(this::look, gap, gap, TimeUnit.MILLISECONDS);
  }

  double seconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }

  void event(String what) {
    events.add(new Event(Math.rint(seconds() * 100) / 100, what));
    out.println("                  -- " + what);
  }

  List<Event> events() {
    return List.copyOf(events);
  }

  private void look() {
    memory.noteProcesses();
    worstMs = Math.max(worstMs, probe.currentMs());
    if (++looks % LOOKS_PER_SECOND == 0 && !Scratch.exiting()) {
      String bar = "#".repeat(1 + (int) (COLUMNS_PER_DECADE * Math.log10(Math.max(1, worstMs))));
      out.printf(Locale.ROOT, "%4d s %,7.0f ms %s%n", looks / LOOKS_PER_SECOND, worstMs, bar);
      worstMs = 0;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
