package tidemark.lab.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;
import tidemark.core.Problem;

/**
 * One table of a TOML file. A bad value is noted and replaced by its default, so that reading goes
 * on and finds the other mistakes too. Whatever key nobody asked for is unknown.
 */
final class Section {
  private static final double LARGEST = 1e9;

  private final String origin;
  private final TomlTable table;
  private final int line;
  private final List<Problem> problems;
  private final Set<String> known = new TreeSet<>();
  private final List<Section> children = new ArrayList<>();

  Section(String origin, TomlTable table, int line, List<Problem> problems) {
    this.origin = origin;
    this.table = table;
    this.line = line;
    this.problems = problems;
  }

  double number(String key, double otherwise) {
    double value = value(key, Number.class, "a number", otherwise).doubleValue();
    return require(key, value >= 0 && value <= LARGEST, "from 0 to a billion") ? value : otherwise;
  }

  double positive(String key, double otherwise) {
    double value = number(key, otherwise);
    return require(key, value > 0, "above zero") ? value : 1;
  }

  double share(String key, double otherwise) {
    double value = number(key, otherwise);
    return require(key, value <= 1, "from 0 to 1") ? value : otherwise;
  }

  long integer(String key, long otherwise) {
    return value(key, Long.class, "a whole number", otherwise);
  }

  long count(String key, long otherwise) {
    long value = integer(key, otherwise);
    return require(key, value >= 0 && value <= LARGEST, "from 0 to a billion") ? value : otherwise;
  }

  boolean flag(String key, boolean otherwise) {
    return value(key, Boolean.class, "true or false", otherwise);
  }

  String text(String key, String otherwise) {
    return value(key, String.class, "a string", otherwise);
  }

  <E extends Enum<E>> E choice(String key, E otherwise) {
    String word = text(key, otherwise.name());
    E[] choices = otherwise.getDeclaringClass().getEnumConstants();
    for (E choice : choices) {
      if (choice.name().equalsIgnoreCase(word)) {
        return choice;
      }
    }
    require(key, false, "one of " + Arrays.toString(choices).toLowerCase(Locale.ROOT));
    return otherwise;
  }

  /** A number, or {@code [min, max]}. */
  Span span(String key, Span otherwise) {
    if (!table.isArray(List.of(key))) {
      double value = number(key, otherwise.min());
      return table.contains(List.of(key)) ? new Span(value, value) : otherwise;
    }
    List<Number> ends = list(key, Number.class, "[min, max]");
    Span span =
        ends.size() == 2 ? new Span(ends.get(0).doubleValue(), ends.get(1).doubleValue()) : null;
    boolean sound =
        span != null && span.min() >= 0 && span.min() <= span.max() && span.max() <= LARGEST;
    return require(key, sound, "a number or [min, max]") ? span : otherwise;
  }

  List<String> texts(String key, List<String> otherwise) {
    List<String> texts = list(key, String.class, "a list of strings");
    return texts.isEmpty() ? otherwise : texts;
  }

  Section section(String key) {
    return child(value(key, TomlTable.class, "a table", Toml.parse("")), lineOf(key));
  }

  List<Section> sections(String key) {
    List<Section> sections = new ArrayList<>();
    for (TomlTable each : list(key, TomlTable.class, "written as [[" + key + "]]")) {
      TomlPosition position = table.getArray(List.of(key)).inputPositionOf(sections.size());
      sections.add(child(each, position.line()));
    }
    return sections;
  }

  boolean empty() {
    return table.isEmpty();
  }

  /** Notes a problem unless the value is sound, and returns whether it is. */
  boolean require(String key, boolean sound, String wanted) {
    if (!sound) {
      problems.add(new Problem("%s: \"%s\" must be %s".formatted(where(key), key, wanted), "", ""));
    }
    return sound;
  }

  void rejectUnknownKeys() {
    for (String key : new TreeSet<>(table.keySet())) {
      if (!known.contains(key)) {
        String hint = "Known here: " + String.join(", ", known) + ".";
        problems.add(new Problem("%s: unknown key \"%s\"".formatted(where(key), key), "", hint));
      }
    }
    children.forEach(Section::rejectUnknownKeys);
  }

  private Section child(TomlTable inner, int innerLine) {
    Section child = new Section(origin, inner, innerLine, problems);
    children.add(child);
    return child;
  }

  private <T> List<T> list(String key, Class<T> type, String wanted) {
    TomlArray array = value(key, TomlArray.class, wanted, Toml.parse("").getArrayOrEmpty("none"));
    List<Object> items = array.toList();
    return require(key, items.stream().allMatch(type::isInstance), wanted)
        ? items.stream().map(type::cast).toList()
        : List.of();
  }

  private <T> T value(String key, Class<T> type, String wanted, T otherwise) {
    known.add(key);
    Object value = table.get(List.of(key));
    return value != null && require(key, type.isInstance(value), wanted)
        ? type.cast(value)
        : otherwise;
  }

  private int lineOf(String key) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    return position == null ? line : position.line();
  }

  private String where(String key) {
    return origin + ", line " + lineOf(key);
  }
}
