package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.node.Json;

/** Writes a cluster file from settings with dotted names, such as {@code queue.cap}. */
final class ClusterFile {
  private static final Pattern LITERAL = Pattern.compile("true|false|-?[0-9]+|\\[.*]|\".*\"");
  private static final Pattern BARE_KEY = Pattern.compile("[A-Za-z0-9_-]+");

  private ClusterFile() {}

  /** {@code own} wins over {@code settings}. */
  static void write(Path file, Map<String, String> settings, Map<String, String> own) {
    Map<String, String> all = new LinkedHashMap<>(settings);
    all.putAll(own);
    try {
      Files.writeString(file, text(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String text(Map<String, String> settings) {
    Map<String, StringBuilder> tables = new LinkedHashMap<>();
    tables.put("", new StringBuilder());
    settings.forEach(
        (name, value) -> {
          int dot =
              name.indexOf('.', name.matches("(nodes|sites)\\..*") ? name.indexOf('.') + 1 : 0);
          String table = name.substring(0, Math.max(0, dot));
          String key = name.substring(dot + 1);
          tables
              .computeIfAbsent(table, unused -> new StringBuilder("\n[" + table + "]\n"))
              .append(BARE_KEY.matcher(key).matches() ? key : Json.write(key))
              .append(" = ")
              .append(LITERAL.matcher(value).matches() ? value : Json.write(value))
              .append('\n');
        });
    return String.join("", tables.values());
  }
}
