package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;

/**
 * The words that the replica's release does not take for a name. A source of another release may
 * print a name unquoted that is one of them, and {@code system_user} would then mean a function.
 * PostgreSQL prints its own key words in capitals, so such a name can be told from them.
 */
public record ReservedWords(Set<String> words) {
  /** The fields of the definitions that are no SQL, by their list. */
  private static final Set<String> PLAIN_TEXT =
      Set.of(
          "authors.role",
          "names.role",
          "constraints.name",
          "statements.subject",
          "bindings.options");

  public static ReservedWords of(List<Session> servers) throws SQLException {
    Set<String> words = new HashSet<>();
    for (Session server : servers) {
      words.addAll(server.texts(DefinitionReader.RESERVED_WORDS));
    }
    return new ReservedWords(words);
  }

  /** The definitions, with quotes around the names that need them only here. */
  public String quoteIn(String definitions) {
    ObjectNode body = Json.read(definitions, ObjectNode.class);
    Set<String> newer = unknownTo(body);
    if (newer.isEmpty()) {
      return definitions;
    }
    for (Map.Entry<String, JsonNode> list : body.properties()) {
      if (list.getValue().isArray()) {
        quote(list.getKey(), list.getValue(), newer);
      }
    }
    return Json.write(body);
  }

  /** Those that the source of these definitions does not have. */
  Set<String> unknownTo(ObjectNode body) {
    Set<String> newer = new HashSet<>(words);
    body.path("server").path("reserved_words").forEach(word -> newer.remove(word.asText()));
    return newer;
  }

  static void quote(String list, JsonNode items, Set<String> newer) {
    for (JsonNode item : items) {
      for (Map.Entry<String, JsonNode> field : List.copyOf(item.properties())) {
        if (field.getValue().isArray()) {
          quote(field.getKey(), field.getValue(), newer);
        } else if (field.getValue().isTextual()
            && !PLAIN_TEXT.contains(list + "." + field.getKey())) {
          ((ObjectNode) item).put(field.getKey(), SqlText.quote(field.getValue().asText(), newer));
        }
      }
    }
  }
}
