package tidemark.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures how many of the cores that this process may use are idle, by Linux's counters. */
final class IdleCores {
  private static final String ALLOWED_FIELD = "Cpus_allowed_list:";
  private static final Set<String> ALLOWED = allowed();
  private static final double TICKS_PER_SECOND = 100;

  private long sinceNanos = System.nanoTime();
  private long ticks = idleTicks();

  /** The average since the last answer, once that is {@code period} ago. Until then, zero. */
  double over(Duration period) {
    long elapsed = System.nanoTime() - sinceNanos;
    if (elapsed < period.toNanos()) {
      return 0;
    }
    long before = ticks;
    ticks = idleTicks();
    sinceNanos += elapsed;
    // Under a quota, the other cores are idle without being ours.
    int beyondQuota = ALLOWED.size() - Runtime.getRuntime().availableProcessors();
    return (ticks - before) / TICKS_PER_SECOND / (elapsed / 1e9) - beyondQuota;
  }

  private static long idleTicks() {
    return lines("/proc/stat").stream()
        .map(line -> line.split(" "))
        .filter(fields -> ALLOWED.contains(fields[0]))
        .mapToLong(fields -> Long.parseLong(fields[4]))
        .sum();
  }

  /** By their names in {@code /proc/stat}, from a list such as {@code 0-3,8}. */
  private static Set<String> allowed() {
    return lines("/proc/self/status").stream()
        .filter(line -> line.startsWith(ALLOWED_FIELD))
        .flatMap(line -> Stream.of(line.substring(ALLOWED_FIELD.length()).strip().split(",")))
        .map(range -> range.split("-"))
        .flatMapToInt(
            ends ->
                IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
        .mapToObj(number -> "cpu" + number)
        .collect(Collectors.toSet());
  }

  private static List<String> lines(String file) {
    try {
      return Files.readAllLines(Path.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
