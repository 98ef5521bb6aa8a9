package tidemark.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static tidemark.lab.bench.PhaseMeter.rounded;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

/**
 * Linux's counters of processor and disk time at one moment.
 *
 * @param cpu the first line of {@code /proc/stat}, without its label
 * @param disks by the device's name
 */
record MachineCounters(long nanos, List<Long> cpu, Map<String, Disk> disks) {
  /** The unit of the times in {@code /proc}, fixed by the kernel's interface. */
  private static final double TICKS_PER_SECOND = 100;

  private static final int SECTOR_BYTES = 512;

  record Disk(long bytes, long busyMillis) {}

  static MachineCounters now() {
    List<Long> cpu =
        Stream.of(lines(Path.of("/proc/stat")).get(0).split(" +"))
            .skip(1)
            .map(Long::valueOf)
            .toList();
    Map<String, Disk> disks = new HashMap<>();
    for (String line : lines(Path.of("/proc/diskstats"))) {
      // The third field is the name, the sixth and tenth count sectors, and the 13th is busy time.
      String[] fields = line.strip().split(" +", -1);
      long sectors = Long.parseLong(fields[5]) + Long.parseLong(fields[9]);
      disks.put(fields[2], new Disk(sectors * SECTOR_BYTES, Long.parseLong(fields[12])));
    }
    return new MachineCounters(System.nanoTime(), cpu, disks);
  }

  WhereReport.Machine since(MachineCounters before) {
    double seconds = (double) (nanos - before.nanos) / 1e9;
    IntToDoubleFunction cores =
        field -> (double) (cpu.get(field) - before.cpu.get(field)) / TICKS_PER_SECOND / seconds;
    Disk busiest =
        disks.keySet().stream()
            .filter(before.disks::containsKey)
            .map(
                name ->
                    new Disk(
                        disks.get(name).bytes - before.disks.get(name).bytes,
                        disks.get(name).busyMillis - before.disks.get(name).busyMillis))
            .max(comparingLong(Disk::bytes))
            .orElse(new Disk(0, 0));
    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
    return new WhereReport.Machine(
        rounded(cores.applyAsDouble(0) + cores.applyAsDouble(1)),
        rounded(cores.applyAsDouble(2)),
        rounded(cores.applyAsDouble(5) + cores.applyAsDouble(6)),
        rounded(cores.applyAsDouble(4)),
        rounded(cores.applyAsDouble(3)),
        rounded(cores.applyAsDouble(7)),
        Math.rint((double) busiest.bytes / seconds / (1 << 20)),
        rounded((double) busiest.busyMillis / 1000 / seconds));
  }

  /** The processor seconds of each thread of a process, by its id and name. None once it ends. */
  static Map<String, Double> threadSeconds(long pid) {
    Map<String, Double> seconds = new HashMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      for (Path thread : threads.toList()) {
        try {
          // After the name, which is in parentheses, utime and stime are at 11 and 12.
          String stat = new String(Files.readAllBytes(thread.resolve("stat")), UTF_8);
          int afterName = stat.lastIndexOf(')');
          String[] fields = stat.substring(afterName + 2).split(" ", -1);
          seconds.put(
              stat.substring(0, afterName + 1),
              (double) (Long.parseLong(fields[11]) + Long.parseLong(fields[12]))
                  / TICKS_PER_SECOND);
        } catch (IOException threadHasEnded) {
          // Its time is left out.
        }
      }
    } catch (IOException | UncheckedIOException processHasEnded) {
      return Map.of();
    }
    return seconds;
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
