package tidemark.lab.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.tomlj.TomlArray;
import tidemark.node.base.config.TomlSection;

/**
 * Reads the values of a workload file. An invalid value is recorded and replaced by its default, so
 * that reading goes on and finds the other mistakes too.
 */
record WorkloadValues(TomlSection section) {
  private static final double LARGEST = 1e9;

  double number(String key, double otherwise) {
    double value = value(key, Number.class, "a number").orElse(otherwise).doubleValue();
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
    return value(key, Long.class, "a whole number").orElse(otherwise);
  }

  long count(String key, long otherwise) {
    long value = integer(key, otherwise);
    return require(key, value >= 0 && value <= LARGEST, "from 0 to a billion") ? value : otherwise;
  }

  boolean flag(String key, boolean otherwise) {
    return value(key, Boolean.class, "true or false").orElse(otherwise);
  }

  String text(String key, String otherwise) {
    return value(key, String.class, "a string").orElse(otherwise);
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
  NumberRange span(String key, NumberRange otherwise) {
    if (section.get(key, value -> value).filter(TomlArray.class::isInstance).isEmpty()) {
      double value = number(key, otherwise.min());
      return section.has(key) ? new NumberRange(value, value) : otherwise;
    }
    List<Number> ends = list(key, Number.class, "[min, max]");
    NumberRange span =
        ends.size() == 2
            ? new NumberRange(ends.get(0).doubleValue(), ends.get(1).doubleValue())
            : null;
    boolean sound =
        span != null && span.min() >= 0 && span.min() <= span.max() && span.max() <= LARGEST;
    return require(key, sound, "a number or [min, max]") ? span : otherwise;
  }

  List<String> texts(String key, List<String> otherwise) {
    List<String> texts = list(key, String.class, "a list of strings");
    return texts.isEmpty() ? otherwise : texts;
  }

  WorkloadValues section(String key) {
    return new WorkloadValues(section.section(key));
  }

  List<WorkloadValues> sections(String key) {
    return section.sections(key).stream().map(WorkloadValues::new).toList();
  }

  boolean empty() {
    return section.keys().isEmpty();
  }

  /** Notes a problem unless the value is sound, and returns whether it is. */
  boolean require(String key, boolean sound, String wanted) {
    if (!sound) {
      section.reportProblem(key, "\"%s\" must be %s".formatted(key, wanted), "");
    }
    return sound;
  }

  private <T> List<T> list(String key, Class<T> type, String wanted) {
    List<Object> items =
        value(key, TomlArray.class, wanted).map(TomlArray::toList).orElse(List.of());
    return require(key, items.stream().allMatch(type::isInstance), wanted)
        ? items.stream().map(type::cast).toList()
        : List.of();
  }

  private <T> Optional<T> value(String key, Class<T> type, String wanted) {
    return section
        .get(key, value -> value)
        .filter(value -> require(key, type.isInstance(value), wanted))
        .map(type::cast);
  }
}
