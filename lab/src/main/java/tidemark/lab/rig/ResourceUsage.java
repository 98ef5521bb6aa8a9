package tidemark.lab.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * What a process and its children have cost. Memory is known on Linux only, and is zero elsewhere.
 *
 * @param peakBytes the most that was resident
 */
public record ResourceUsage(double cpuSeconds, long peakBytes) {
  public static final ResourceUsage NONE = new ResourceUsage(0, 0);

  /** The unit of the times in {@code /proc}, fixed by the kernel's interface. */
  private static final double TICKS_PER_SECOND = 100;

  /** The cost of two things that run side by side. */
  public ResourceUsage plus(ResourceUsage other) {
    return new ResourceUsage(cpuSeconds + other.cpuSeconds, peakBytes + other.peakBytes);
  }

  /** This program alone, without its children. */
  public static ResourceUsage ofThisProcess() {
    ProcessHandle self = ProcessHandle.current();
    return new ResourceUsage(ownCpuSeconds(self), bytes(lines(self, "status"), "VmHWM:"));
  }

  /**
   * Reads a process and its children, parent first. PostgreSQL's processes all map the same
   * buffers, so shared memory counts once, at the most that any of them has touched.
   */
  static ResourceUsage of(List<ProcessHandle> family) {
    double cpu = 0;
    long own = 0;
    long shared = 0;
    long highWater = 0;
    for (ProcessHandle process : family) {
      List<String> status = lines(process, "status");
      cpu += cpuSecondsWithEndedChildren(process);
      own += bytes(status, "RssAnon:");
      shared = Math.max(shared, bytes(status, "RssShmem:") + bytes(status, "RssFile:"));
      highWater = Math.max(highWater, bytes(status, "VmHWM:"));
    }
    return new ResourceUsage(cpu, Math.max(highWater, own + shared));
  }

  private static double cpuSecondsWithEndedChildren(ProcessHandle process) {
    List<String> stat = lines(process, "stat");
    if (stat.isEmpty()) {
      return ownCpuSeconds(process);
    }
    // After the name, which may hold spaces, come utime, stime, cutime and cstime at 11 to 14.
    String[] fields = stat.get(0).substring(stat.get(0).lastIndexOf(')') + 2).split(" ");
    long ticks = 0;
    for (int i = 11; i <= 14; i++) {
      ticks += Long.parseLong(fields[i]);
    }
    return (double) ticks / TICKS_PER_SECOND;
  }

  private static double ownCpuSeconds(ProcessHandle process) {
    return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000;
  }

  private static long bytes(List<String> status, String label) {
    return status.stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
        .sum();
  }

  private static List<String> lines(ProcessHandle process, String file) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), file));
    } catch (IOException endedOrNotLinux) {
      return List.of();
    }
  }
}
