package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.UnconvertedText;

/**
 * Has the source print its definitions, within a bound in bytes. Any user can write a comment of a
 * gigabyte, so the source itself holds back what is too long.
 *
 * <p>A statement that cannot be carried is replaced by one that fails. So it is reported, and what
 * needs it is left out.
 */
record DefinitionPrinter(Session source, long maxBytes) {
  /** The bounds for one statement. The next is tried if the whole is too large. */
  private static final List<Integer> LONGEST_STATEMENT = List.of(4 << 20, 64 << 10, 4 << 10);

  private static final String PROGRAM_LIMIT_EXCEEDED = "54000";

  /** Empty if even the short statements are too many. */
  Optional<ObjectNode> print() throws SQLException {
    for (int longest : LONGEST_STATEMENT) {
      try {
        Optional<ObjectNode> body = print(longest);
        if (body.isPresent()) {
          return Optional.of(body.get().put("shortened", longest < LONGEST_STATEMENT.get(0)));
        }
      } catch (SQLException e) {
        if (!PROGRAM_LIMIT_EXCEEDED.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<ObjectNode> print(int longest) throws SQLException {
    String tooLong = Sql.literal(failing("it is longer than %d kB".formatted(longest >> 10)));
    String all =
        Sql.template(
            DefinitionPrinter.class,
            "definitions.sql",
            Map.of("longest", Integer.toString(longest), "too_long", tooLong));
    String json = UnconvertedText.readJson(source, bounded(all, maxBytes, "''"));
    if (json.isEmpty()) {
      return Optional.empty();
    }
    long bytes = json.length();
    ObjectNode body = Json.read(json, ObjectNode.class);
    for (JsonNode each : body.get("statements")) {
      ObjectNode statement = (ObjectNode) each;
      JsonNode query = statement.remove("query");
      if (!query.isNull()) {
        String asJson =
            "SELECT coalesce(to_json((%s)), 'null')"
                .formatted(bounded(query.asText(), longest, tooLong));
        String sql = UnconvertedText.readJson(source, asJson);
        statement.put("sql", Json.read(sql, String.class));
        bytes += sql.length();
      }
      if (bytes > maxBytes) {
        return Optional.empty();
      } else if (statement.path("sql").asText().indexOf(Table.SUBSTITUTE) >= 0) {
        statement.put("sql", failing("it has a byte with no UTF-8 form"));
      }
    }
    return Optional.of(body);
  }

  private static String bounded(String query, long bytes, String otherwise) {
    return "SELECT CASE WHEN octet_length(text) > %d THEN %s ELSE text END FROM (SELECT (%s) OFFSET 0) printed(text)"
        .formatted(bytes, otherwise, query);
  }

  private static String failing(String reason) {
    return "DO " + Sql.literal("BEGIN RAISE %s; END".formatted(Sql.literal(reason)));
  }
}
