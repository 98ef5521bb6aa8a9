package tidemark.node.base.config;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Which tables are replicated: those that a pattern includes and none excludes. A pattern is a
 * qualified name without quotes, in which {@code *} stands for any text and {@code ?} for any one
 * character. What it says of a parent holds for the partitions and children below.
 *
 * @param accepted among other things, it decides which of the tables are unsupported
 */
public record TableSelection(List<String> include, List<String> exclude, Accepted accepted) {
  /** Two selections with the same patterns are equal, and no {@code include} means every table. */
  public TableSelection {
    include = include.isEmpty() ? List.of("*") : include.stream().distinct().sorted().toList();
    exclude = exclude.stream().distinct().sorted().toList();
    accepted = Objects.requireNonNullElse(accepted, Accepted.NOTHING);
  }

  public TableSelection(List<String> include, List<String> exclude) {
    this(include, exclude, Accepted.NOTHING);
  }

  /** The entries of {@code accept} that the source's descriptions of tables go by. */
  public List<String> acceptedOfTables() {
    return Stream.of(Accepted.Kind.PARTIAL, Accepted.Kind.TYPE)
        .flatMap(kind -> accepted.subjects(kind).stream().map(kind::entry))
        .toList();
  }

  /** The patterns without wildcards. Each names one table, which is expected to exist. */
  public List<String> names() {
    return Stream.concat(include.stream(), exclude.stream())
        .filter(pattern -> !pattern.contains("*") && !pattern.contains("?"))
        .toList();
  }

  /** Whether the patterns select this qualified name, whatever they say of the table's parents. */
  public boolean selects(String name) {
    return include.stream().anyMatch(pattern -> matches(pattern, name))
        && exclude.stream().noneMatch(pattern -> matches(pattern, name));
  }

  private static boolean matches(String pattern, String name) {
    return name.matches(
        "(?s)" + Pattern.quote(pattern).replace("*", "\\E.*\\Q").replace("?", "\\E.\\Q"));
  }

  /** The patterns as SQL's {@code LIKE} takes them. */
  public static List<String> asLike(List<String> patterns) {
    return patterns.stream()
        .map(
            pattern -> pattern.replaceAll("[\\\\%_]", "\\\\$0").replace('*', '%').replace('?', '_'))
        .toList();
  }

  @Override
  public String toString() {
    return "include = " + include + " and exclude = " + exclude;
  }
}
