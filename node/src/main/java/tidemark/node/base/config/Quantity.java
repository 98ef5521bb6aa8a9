package tidemark.node.base.config;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.gate.MaxSkew;

/** Sizes and times with PostgreSQL's units: {@code 16MB}, {@code 250ms}. */
public final class Quantity {
  private static final Pattern FORM = Pattern.compile("(\\d{1,12})\\s*([a-zA-Z]+)");
  private static final Map<String, Long> BYTES =
      Map.of("B", 1L, "kB", 1L << 10, "MB", 1L << 20, "GB", 1L << 30, "TB", 1L << 40);
  private static final Map<String, Long> MICROS =
      Map.of(
          "us",
          1L,
          "ms",
          1_000L,
          "s",
          1_000_000L,
          "min",
          60_000_000L,
          "h",
          3_600_000_000L,
          "d",
          86_400_000_000L);

  private Quantity() {}

  public static long bytes(String text) {
    return parse(text, BYTES)
        .filter(bytes -> bytes > 0)
        .orElseThrow(
            () -> new IllegalArgumentException("The value must be a size such as \"64MB\"."));
  }

  public static Duration duration(String text) {
    return parse(text, MICROS)
        .map(micros -> Duration.of(micros, ChronoUnit.MICROS))
        .orElseThrow(
            () -> new IllegalArgumentException("The value must be a time such as \"5ms\"."));
  }

  static MaxSkew skew(String text) {
    return parse(text, MICROS)
        .map(MaxSkew::ofMicros)
        .or(() -> parse(text, BYTES).filter(bytes -> bytes > 0).map(MaxSkew::ofBytes))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "The value must be a time such as \"1s\", or a distance in the WAL from \"1B\" up."));
  }

  /** As {@code pg_size_pretty} does. */
  public static String showBytes(long bytes) {
    List<String> units = List.of("bytes", "kB", "MB", "GB", "TB");
    int unit = 0;
    while (unit < units.size() - 1 && bytes >> (10 * unit) >= 10 << 10) {
      unit++;
    }
    return (bytes >> (10 * unit)) + " " + units.get(unit);
  }

  public static String showMillis(long millis) {
    long seconds = millis / 1000;
    if (seconds < 10) {
      return seconds == 0 ? millis + " ms" : seconds + "." + millis / 100 % 10 + " s";
    } else if (seconds < 3600) {
      return seconds < 120 ? seconds + " s" : seconds / 60 + " min " + seconds % 60 + " s";
    }
    return seconds / 3600 + " h " + seconds / 60 % 60 + " min";
  }

  private static Optional<Long> parse(String text, Map<String, Long> units) {
    Matcher form = FORM.matcher(text);
    if (!form.matches() || !units.containsKey(form.group(2))) {
      return Optional.empty();
    }
    long unit = units.get(form.group(2));
    return Optional.of(Math.min(Long.parseLong(form.group(1)), Long.MAX_VALUE / 2 / unit) * unit);
  }
}
