package tidemark.node.io.replica.versions.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.SqlText;

/**
 * What a partition's bound says of its rows, for the planner's constraint exclusion. Each condition
 * has the form {@code (outside) IS NOT TRUE}, which no index takes for its own, and which lowers
 * the estimate for a partition without statistics only a little.
 */
final class PartitionCondition {
  /** These sort alike on every server. */
  private static final Set<Integer> ORDERED =
      Set.of(
          TypeOid.INT2,
          TypeOid.INT4,
          TypeOid.INT8,
          TypeOid.NUMERIC,
          TypeOid.DATE,
          TypeOid.TIMESTAMP,
          TypeOid.TIMESTAMPTZ,
          TypeOid.UUID);

  private static final Set<Integer> TEXT = Set.of(TypeOid.TEXT, TypeOid.VARCHAR);

  /** The planner proves nothing from a longer list. */
  private static final int MOST_VALUES = 100;

  private static final Pattern RANGE =
      Pattern.compile("^FOR VALUES FROM \\((.*)\\) TO \\((.*)\\)$");
  private static final Pattern LIST = Pattern.compile("^FOR VALUES IN \\((.*)\\)$");
  private static final Pattern VALUE = Pattern.compile("([^ ,]+)");

  /** No encoding or setting changes what these characters mean. */
  private static final Pattern PLAIN = Pattern.compile("[ -~&&[^\\\\]]*");

  /**
   * No row's value is below {@code low}, or compares with {@code high} by the operator {@code
   * beyond}. The values are not quoted.
   */
  record Range(String low, String beyond, String high) {}

  private PartitionCondition() {}

  /** Conditions that all hold. There are none for a default or hash partition. */
  static List<String> of(Table.Column key, String bound) {
    return outside(key, bound).stream()
        .map(test -> "(%s %s) IS NOT TRUE".formatted(Sql.name(key.name()), test))
        .toList();
  }

  /** Empty unless the bound has two ends, in an order that no locale changes. */
  static Optional<Range> rangeOf(Table.Column key, String bound) {
    List<String> tests = outside(key, bound);
    if (tests.size() != 2 || !ORDERED.contains(key.typeOid())) {
      return Optional.empty();
    }
    String[] below = tests.get(0).replace("'", "").split(" ", 2);
    String[] beyond = tests.get(1).replace("'", "").split(" ", 2);
    return Optional.of(new Range(below[1], beyond[0], beyond[1]));
  }

  private static List<String> outside(Table.Column key, String bound) {
    List<String> outside = new ArrayList<>();
    if (PLAIN.matcher(bound).matches()) {
      if (ORDERED.contains(key.typeOid())) {
        SqlText.find(RANGE, bound)
            .forEach(ends -> outside.addAll(beyond(values(ends.get(0)), values(ends.get(1)))));
      }
      if (ORDERED.contains(key.typeOid()) || TEXT.contains(key.typeOid())) {
        SqlText.find(LIST, bound).forEach(list -> outside.addAll(otherThan(values(list.get(0)))));
      }
    }
    return outside;
  }

  private static List<String> beyond(List<String> from, List<String> to) {
    return List.of("< " + from.get(0), (to.size() == 1 ? ">= " : "> ") + to.get(0)).stream()
        .filter(test -> !test.endsWith("VALUE"))
        .toList();
  }

  private static List<String> otherThan(List<String> listed) {
    List<String> values = listed.stream().filter(value -> !value.equals("NULL")).toList();
    if (values.isEmpty() || values.size() > MOST_VALUES) {
      return List.of();
    }
    return values.size() == 1
        ? List.of("< " + values.get(0), "> " + values.get(0))
        : List.of("NOT IN (" + String.join(", ", values) + ")");
  }

  private static List<String> values(String list) {
    return SqlText.find(VALUE, list).map(found -> found.get(0)).toList();
  }
}
