package tidemark.node.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;

/** SQL text: quoting, and templates kept as resources beside the class that uses them. */
public final class Sql {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z_]+)}");

  private Sql() {}

  public static String name(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  public static String name(Table table) {
    return name(table.schema()) + "." + name(table.name());
  }

  public static String columns(Table table) {
    return table.columns().stream().map(c -> name(c.name())).collect(Collectors.joining(", "));
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Fills each {@code {placeholder}} in one pass, so that no value is taken for another. */
  public static String template(Class<?> owner, String resource, Map<String, String> values) {
    try (InputStream in = owner.getResourceAsStream(resource)) {
      return PLACEHOLDER
          .matcher(new String(in.readAllBytes(), UTF_8))
          .replaceAll(found -> Matcher.quoteReplacement(values.get(found.group(1))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
