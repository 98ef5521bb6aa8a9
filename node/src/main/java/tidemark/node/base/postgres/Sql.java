package tidemark.node.base.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;

/** SQL text: quoting, and templates kept as resources beside the class that uses them. */
public final class Sql {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z_]+)}");

  /**
   * A cache, bounded by the jar's SQL files. A schema change uses a dozen of them for each table.
   */
  private static final Map<String, String> RESOURCES = new ConcurrentHashMap<>();

  /** Starts a transaction all of whose statements see one snapshot. */
  public static final String BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  private Sql() {}

  public static String name(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  public static String name(Table table) {
    return name(table.schema()) + "." + name(table.name());
  }

  public static String name(ParentTable parent) {
    return name(parent.schema()) + "." + name(parent.name());
  }

  /** An identifier without its quotes, if it has any. */
  public static String unquoted(String identifier) {
    return identifier.startsWith("\"")
        ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
        : identifier;
  }

  public static String columns(Table table) {
    return table.columns().stream().map(c -> name(c.name())).collect(Collectors.joining(", "));
  }

  /** Joins lists with commas. Any of them may be empty, as the columns of a table can be. */
  public static String list(String... lists) {
    return Stream.of(lists).filter(list -> !list.isEmpty()).collect(Collectors.joining(", "));
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /**
   * Starts a transaction in the snapshot that another session has exported under this name. It is
   * not read-only, since it may have to make a {@link RestrictedTableReader}.
   */
  public static String beginIn(String snapshot) {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT " + literal(snapshot);
  }

  /** The text of a resource that has no placeholders. */
  public static String load(Class<?> owner, String resource) {
    return RESOURCES.computeIfAbsent(
        owner.getPackageName() + "/" + resource, key -> read(owner, resource));
  }

  /** The resources, one after another. */
  public static String loadAll(Class<?> owner, String... resources) {
    return Stream.of(resources).map(each -> load(owner, each)).collect(Collectors.joining());
  }

  private static String read(Class<?> owner, String resource) {
    try (InputStream in = owner.getResourceAsStream(resource)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Fills each {@code {placeholder}} in one pass, so that no value is mistaken for a placeholder.
   */
  public static String template(Class<?> owner, String resource, Map<String, String> values) {
    return fill(load(owner, resource), values::get);
  }

  /** Like {@link #template}, for a string instead of a resource. */
  public static String fill(String template, UnaryOperator<String> values) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(found -> Matcher.quoteReplacement(values.apply(found.group(1))));
  }
}
