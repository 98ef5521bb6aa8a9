package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.node.Json;

/** An element of one of the lists that {@code definitions.sql} prints, still as JSON. */
record ReplayedItem(String list, JsonNode fields) {
  private static final Map<String, FormerNames.Kind> RENAMED_BACK =
      Map.of(
          "RELATION", FormerNames.Kind.TABLE,
          "TYPE", FormerNames.Kind.TYPE,
          "ROUTINE", FormerNames.Kind.ROUTINE);

  private static final List<String> RIGHTS_AND_CODE =
      List.of(
          "FUNCTION",
          "OWNER",
          "CODE",
          "PROTECTION",
          "POLICY",
          "LATE_OWNER",
          "REVOCATION",
          "GRANT",
          "SECURITY_DEFINER");

  int owner() {
    return fields.get("owner").asInt();
  }

  boolean isStatement(String stage) {
    return list.equals("statements") && fields.get("stage").asText().equals(stage);
  }

  boolean isPrivilege() {
    return isStatement("REVOCATION")
        || (isStatement("GRANT") && fields.get("subject").asText().startsWith("a grant on "));
  }

  ReplayedItem withSql(String sql) {
    return new ReplayedItem(list, fields.<ObjectNode>deepCopy().put("sql", sql));
  }

  /** A report has only the roles of its own objects, so none is ever taken away. */
  boolean makesRole() {
    return isStatement("FOUNDATION") && fields.get("subject").asText().startsWith("role ");
  }

  static List<ReplayedItem> allOf(ObjectNode body) {
    List<ReplayedItem> found = new ArrayList<>();
    for (String list : DefinitionReader.LISTS) {
      if (body.get(list) instanceof ArrayNode array) {
        DefinitionReader.removeDropped(array);
        array.forEach(fields -> found.add(new ReplayedItem(list, fields)));
      }
    }
    return Collections.unmodifiableList(found);
  }

  static Stream<JsonNode> in(String list, Collection<ReplayedItem> items) {
    return items.stream().filter(item -> item.list().equals(list)).map(ReplayedItem::fields);
  }

  static Set<String> rightsAndCode(Collection<ReplayedItem> items) {
    return items.stream()
        .filter(item -> RIGHTS_AND_CODE.stream().anyMatch(item::isStatement))
        .map(item -> item.fields().get("sql").asText())
        .collect(Collectors.toSet());
  }

  static boolean isRenamed(Collection<ReplayedItem> before, Collection<ReplayedItem> after) {
    boolean hasParents =
        in("relations", after).anyMatch(relation -> !relation.get("parents").isEmpty());
    return named(before)
        .flatMap(then -> named(after).filter(now -> then.isRenamedIn(now, hasParents)))
        .isPresent();
  }

  /** Empty for a schema, and for a range type, which has two names. */
  static Optional<FormerNames.Named> named(Collection<ReplayedItem> items) {
    List<JsonNode> names = in("names", items).toList();
    if (names.size() != 1) {
      return Optional.empty();
    }
    JsonNode name = names.get(0);
    List<String> parts = SqlText.parts(name.get("name").asText());
    return Optional.ofNullable(RENAMED_BACK.get(name.get("kind").asText()))
        .filter(kind -> parts.size() == 2)
        .map(
            kind ->
                new FormerNames.Named(
                    kind,
                    parts.get(0),
                    parts.get(1),
                    name.path("arguments").asText(),
                    columnsIn(items)));
  }

  private static Map<Integer, String> columnsIn(Collection<ReplayedItem> items) {
    return in("relations", items)
        .map(relation -> Json.read(Json.write(relation.get("columns")), Definitions.Column[].class))
        .flatMap(Stream::of)
        .collect(
            Collectors.toMap(
                Definitions.Column::number, Definitions.Column::unquoted, (one, other) -> one));
  }
}
