package tidemark.node.base.config;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;
import tidemark.core.Problem;

/** One table of a TOML file. Mistakes are collected, each with its line, rather than thrown. */
public final class TomlSection {
  /** What all sections of one file share. {@code manual} is the page that explains its keys. */
  private record File(String name, String manual, List<Problem> problems) {}

  private final File file;
  private final TomlTable table;
  private final OptionalInt line;
  private final Set<String> known = new TreeSet<>();
  private final Map<String, List<TomlSection>> children = new LinkedHashMap<>();

  private TomlSection(File file, TomlTable table, OptionalInt line) {
    this.file = file;
    this.table = table;
    this.line = line;
  }

  /** The top of a file. Fails at once if it is not TOML. */
  public static TomlSection parse(String name, String text, String manual) {
    TomlParseResult toml = Toml.parse(text);
    if (toml.hasErrors()) {
      // Report only the position: the parser's message may quote a password.
      TomlPosition place = toml.errors().get(0).position();
      throw new ConfigException(
          "%s, line %d: this is not valid TOML".formatted(name, place.line()),
          "The mistake is near column %d.".formatted(place.column()),
          "Text needs double quotes, and a key may be given only once.");
    }
    return new TomlSection(new File(name, manual, new ArrayList<>()), toml, OptionalInt.empty());
  }

  /** The key's value, if it has one that {@code parser} takes without an exception. */
  public <T> Optional<T> get(String key, Function<Object, T> parser) {
    known.add(key);
    try {
      return Optional.ofNullable(table.get(List.of(key))).map(parser);
    } catch (IllegalArgumentException e) {
      reportProblem(key, "the value of \"%s\" is not valid".formatted(key), e.getMessage());
      return Optional.empty();
    }
  }

  public boolean has(String key) {
    return table.contains(List.of(key));
  }

  public Set<String> keys() {
    return new TreeSet<>(table.keySet());
  }

  /** The subsection with this key, or an empty one if there is none. */
  public TomlSection section(String key) {
    return children.computeIfAbsent(key, this::readSection).get(0);
  }

  private List<TomlSection> readSection(String key) {
    TomlTable inner =
        get(key, value -> cast(value, TomlTable.class, "a [section]"))
            .orElseGet(() -> Toml.parse(""));
    return List.of(new TomlSection(file, inner, lineOf(key)));
  }

  /** Those that are written as {@code [[key]]}. */
  public List<TomlSection> sections(String key) {
    return children.computeIfAbsent(
        key, unused -> get(key, value -> readSections(key, value)).orElse(List.of()));
  }

  private List<TomlSection> readSections(String key, Object value) {
    String form = "written as [[" + key + "]]";
    TomlArray array = cast(value, TomlArray.class, form);
    List<TomlSection> sections = new ArrayList<>();
    for (int i = 0; i < array.size(); i++) {
      OptionalInt start = OptionalInt.of(array.inputPositionOf(i).line());
      sections.add(new TomlSection(file, cast(array.get(i), TomlTable.class, form), start));
    }
    return sections;
  }

  /** Notes a mistake, at the key's line or, if the key is missing, at this section's. */
  public void reportProblem(String key, String message, String detail) {
    OptionalInt at = lineOf(key);
    String place = at.isEmpty() ? file.name() : file.name() + ", line " + at.getAsInt();
    reportProblem(new Problem(place + ": " + message, detail, "See " + file.manual() + "."));
  }

  /** Notes a mistake that is on no line. */
  void reportProblem(Problem problem) {
    file.problems().add(problem);
  }

  /** Throws all collected mistakes. Any key that has not been read by now counts as unknown. */
  public void finish() {
    refuseUnknownKeys();
    if (!file.problems().isEmpty()) {
      throw new ConfigException(file.problems());
    }
  }

  private void refuseUnknownKeys() {
    for (String key : keys()) {
      if (!known.contains(key)) {
        reportProblem(
            key,
            "unknown key \"%s\"".formatted(key),
            "Known here: " + String.join(", ", known) + ".");
      }
    }
    children.values().forEach(sections -> sections.forEach(TomlSection::refuseUnknownKeys));
  }

  private OptionalInt lineOf(String key) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    return position == null ? line : OptionalInt.of(position.line());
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

  static List<String> texts(Object value) {
    return list(value).stream().map(TomlSection::text).toList();
  }

  static Function<Object, Integer> number(int least, int most) {
    return value -> {
      if (value instanceof Long number && number >= least && number <= most) {
        return number.intValue();
      }
      throw new IllegalArgumentException(
          "The value must be a number from %d to %d.".formatted(least, most));
    };
  }

  private static <T> T cast(Object value, Class<T> type, String expected) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException("The value must be " + expected + ".");
    }
    return type.cast(value);
  }
}
