package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.DatabaseSettings;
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
public record DefinitionPrinter(Session source, long maxBytes) {
  /** How much a query can print. The less, the sooner it starts. */
  public enum Extent {
    /** The query has no row unless all the objects are such; see {@code is-plain.sql}. */
    PLAIN_TABLES,
    OBJECTS,
    /** Also what belongs to no object. */
    WITH_REST
  }

  private static final Pattern RARE = Pattern.compile("(?s)-- BEGIN RARE.*?-- END RARE");

  /** The bounds for one statement. The next is tried if the whole is too large. */
  private static final List<Integer> LONGEST_STATEMENT = List.of(4 << 20, 64 << 10, 4 << 10);

  private static final Pattern FAILING = Pattern.compile("^DO 'BEGIN RAISE ''(.*)''; END'$");

  private static final String PROGRAM_LIMIT_EXCEEDED = "54000";

  /** For all objects, each step is best taken once and kept. */
  private static final Map<String, String> EVERYTHING =
      Map.of(
          "partial", "false",
          "chosen", "IS NOT NULL",
          "kept", "MATERIALIZED",
          "probed", "");

  /** For a few, each is looked up when it is needed. */
  private static final Map<String, String> SOME =
      Map.of(
          "partial", "true",
          "chosen", "= ANY ($1)",
          "kept", "NOT MATERIALIZED",
          "probed", "OFFSET 0");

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
    String tooLong = tooLong(longest);
    String all = query(longest, EVERYTHING, Extent.WITH_REST);
    String json = UnconvertedText.readJson(source, bounded(all, maxBytes, "''"));
    if (json.isEmpty()) {
      return Optional.empty();
    }
    long bytes = json.length();
    ObjectNode body = DefinitionTree.of(json);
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
      }
      failIfGarbled(statement);
    }
    return Optional.of(body);
  }

  /** The query for the objects in the array {@code $1}. */
  public static String queryForSome(Extent extent) {
    return query(LONGEST_STATEMENT.get(0), SOME, extent);
  }

  /** The definitions in a report of the event trigger, in the form of a reading. */
  static ObjectNode bodyOf(SchemaChange.Redefined report) {
    String json = report.body().replace(String.valueOf(Table.SUBSTITUTE), "\\u001a");
    ObjectNode body = DefinitionTree.of(json);
    Iterator<String> printed = report.printed().iterator();
    for (JsonNode each : body.path("statements")) {
      ObjectNode statement = (ObjectNode) each;
      if (!statement.remove("query").isNull()) {
        statement.put("sql", Strings.emptyToNull(printed.next()));
      }
      failIfGarbled(statement);
    }
    return body;
  }

  private static String query(int longest, Map<String, String> scope, Extent extent) {
    boolean withRest = extent == Extent.WITH_REST;
    Map<String, String> values = new HashMap<>(scope);
    values.put("with_rest", Boolean.toString(withRest));
    Map<String, String> carried = Map.of("carried_settings", DatabaseSettings.NAMES);
    values.put("rest", withRest ? Sql.template(DefinitionPrinter.class, "rest.sql", carried) : "");
    values.put(
        "bindings",
        Sql.load(DefinitionPrinter.class, "bindings.sql")
            + (withRest
                ? "\n"
                    + Sql.template(
                        DefinitionPrinter.class,
                        "rest-bindings.sql",
                        Map.of("text_search", TextSearch.QUERY))
                : ""));
    values.put("longest", Integer.toString(longest));
    values.put("too_long", tooLong(longest));
    String template = Sql.load(DefinitionPrinter.class, "definitions.sql");
    if (extent == Extent.PLAIN_TABLES) {
      values.put("condition", Sql.load(DefinitionPrinter.class, "is-plain.sql"));
      return Sql.fill(RARE.matcher(template).replaceAll(""), values::get);
    }
    values.put("condition", "true");
    return Sql.fill(template, values::get);
  }

  private static String tooLong(int longest) {
    return Sql.literal(failing("it is longer than %d kB".formatted(longest >> 10)));
  }

  private static void failIfGarbled(ObjectNode statement) {
    if (statement.path("sql").asText().indexOf(Table.SUBSTITUTE) >= 0) {
      statement.put("sql", failing("it has a byte with no UTF-8 form"));
    }
  }

  private static String bounded(String query, long bytes, String otherwise) {
    return "SELECT CASE WHEN octet_length(text) > %d THEN %s ELSE text END FROM (SELECT (%s) OFFSET 0) printed(text)"
        .formatted(bytes, otherwise, query);
  }

  /** Why a statement has been replaced by one that fails, if it has. */
  public static Optional<String> reasonOfFailing(String sql) {
    return FAILING.matcher(sql).results().map(found -> found.group(1)).findFirst();
  }

  static String failing(String reason) {
    return "DO " + Sql.literal("BEGIN RAISE %s; END".formatted(Sql.literal(reason)));
  }
}
