package tidemark.core.schema;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.Problem;

/** Finds the columns that the replica keeps wholly or partly as text, to tell the operator. */
public final class TextColumns {
  private static final int NAMES_SHOWN = 5;

  private static final String KEPT = " is kept as text: ";

  private static final String BUILT_IN =
      "a built-in type" + KEPT + "the values are meaningful only on the source";

  private TextColumns() {}

  /** One warning for each type that is the cause. */
  public static List<Problem> warnings(Catalog catalog) {
    Map<Integer, String> causes = new HashMap<>();
    for (UserType type : catalog.types()) {
      String reason = type.keptAsText();
      Optional<String> cause =
          reason.isEmpty()
              ? type.parts().stream().filter(causes::containsKey).map(causes::get).findFirst()
              : Optional.of("type " + type.name() + KEPT + reason);
      cause.ifPresent(found -> causes.put(type.id(), found));
    }
    Map<String, List<String>> columns = new TreeMap<>();
    for (Table table : catalog.tables()) {
      for (Table.Column column : table.columns()) {
        if (causes.containsKey(column.typeOid()) || column.isKeptAsText()) {
          columns
              .computeIfAbsent(
                  causes.getOrDefault(column.typeOid(), BUILT_IN), cause -> new ArrayList<>())
              .add(table.qualifiedName() + "." + column.name());
        }
      }
    }
    return columns.entrySet().stream()
        .map(each -> warning(each.getKey(), each.getValue()))
        .toList();
  }

  /** Whether this text begins with the message of one of the {@link #warnings}. */
  public static boolean isWarning(String text) {
    return text.startsWith(BUILT_IN) || (text.startsWith("type ") && text.contains(KEPT));
  }

  private static Problem warning(String cause, List<String> columns) {
    int shown = Math.min(columns.size(), NAMES_SHOWN);
    String more = columns.size() > shown ? " and " + (columns.size() - shown) + " more" : "";
    return new Problem(
        cause,
        "Columns: %s%s.".formatted(String.join(", ", columns.subList(0, shown)), more),
        "The values read the same, but compare and sort as text, also after a promotion.");
  }
}
