package tidemark.node.config;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;
import tidemark.core.Problem;

/** One table of a TOML file. Mistakes are collected, each with its line, rather than thrown. */
final class Section {
  private final String file;
  private final TomlTable table;
  private final List<Problem> problems;
  private final Set<String> known = new TreeSet<>();

  Section(String file, TomlTable table, List<Problem> problems) {
    this.file = file;
    this.table = table;
    this.problems = problems;
  }

  /** The key's value, if it has one that {@code parser} takes without an exception. */
  <T> Optional<T> get(String key, Function<Object, T> parser) {
    known.add(key);
    try {
      return Optional.ofNullable(table.get(List.of(key))).map(parser);
    } catch (IllegalArgumentException e) {
      complain(key, "the value of \"%s\" is not valid".formatted(key), e.getMessage());
      return Optional.empty();
    }
  }

  boolean has(String key) {
    return table.contains(List.of(key));
  }

  Section section(String key) {
    TomlTable inner =
        get(key, value -> cast(value, TomlTable.class, "a [section]"))
            .orElseGet(() -> Toml.parse(""));
    return new Section(file, inner, problems);
  }

  Set<String> keys() {
    return new TreeSet<>(table.keySet());
  }

  /** To be called after the last {@link #get}. */
  void refuseUnknownKeys() {
    for (String key : keys()) {
      if (!known.contains(key)) {
        complain(key, "unknown key \"%s\"".formatted(key), "Known here: " + known + ".");
      }
    }
  }

  void complain(String key, String message, String detail) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    String place = position == null ? file : file + ", line " + position.line();
    problems.add(new Problem(place + ": " + message, detail, "See docs/reference.md."));
  }

  static String text(Object value) {
    return cast(value, String.class, "text in quotes");
  }

  static boolean flag(Object value) {
    return cast(value, Boolean.class, "true or false");
  }

  static List<Object> list(Object value) {
    return cast(value, TomlArray.class, "a [list]").toList();
  }

  static Function<Object, Integer> number(int least, int most) {
    return value -> {
      if (value instanceof Long number && number >= least && number <= most) {
        return number.intValue();
      }
      throw new IllegalArgumentException(
          "It must be a number from %d to %d.".formatted(least, most));
    };
  }

  private static <T> T cast(Object value, Class<T> type, String expected) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException("It must be " + expected + ".");
    }
    return type.cast(value);
  }
}
