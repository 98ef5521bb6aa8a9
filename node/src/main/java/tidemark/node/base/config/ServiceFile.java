package tidemark.node.base.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** libpq's {@code pg_service.conf}: sets of keywords, each under a name in brackets. */
final class ServiceFile {
  private ServiceFile() {}

  /** The service's keywords, from the first file that defines it. */
  static Map<String, String> entry(String service, List<Path> files) {
    for (Path file : files) {
      List<String> lines = lines(file);
      int heading = lines.indexOf("[" + service + "]");
      if (heading >= 0) {
        return entry(file, lines, heading);
      }
    }
    throw new IllegalArgumentException("The service is defined in none of " + files + ".");
  }

  private static Map<String, String> entry(Path file, List<String> lines, int heading) {
    Map<String, String> keywords = new HashMap<>();
    for (int i = heading + 1; i < lines.size() && !lines.get(i).startsWith("["); i++) {
      String[] pair = lines.get(i).split("=", 2);
      if (lines.get(i).isEmpty() || lines.get(i).startsWith("#")) {
        continue;
      } else if (pair.length < 2) {
        throw new IllegalArgumentException("%s, line %d, is not key=value.".formatted(file, i + 1));
      }
      keywords.putIfAbsent(pair[0], pair[1]);
    }
    return keywords;
  }

  private static List<String> lines(Path file) {
    try {
      return Files.exists(file)
          ? Files.readAllLines(file).stream().map(String::strip).toList()
          : List.of();
    } catch (IOException e) {
      throw new IllegalArgumentException("The service file cannot be read: " + e + ".");
    }
  }
}
