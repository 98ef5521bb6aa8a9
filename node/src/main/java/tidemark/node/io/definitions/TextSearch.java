package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.Problem;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The text search configurations and dictionaries that a source has altered or made.
 *
 * @param digests by kind and name
 */
public record TextSearch(Map<String, String> digests) {
  public static final TextSearch UNALTERED = new TextSearch(Map.of());

  static final String QUERY = Sql.load(TextSearch.class, "text-search.sql");

  public static TextSearch ofSource(Session source) throws SQLException {
    return new TextSearch(read(source, "is_altered"));
  }

  /** Empty unless the server has one of them otherwise. One that it lacks answers nothing. */
  public Optional<Problem> differenceOn(Session server, String place) throws SQLException {
    List<String> unlike =
        read(server, "true").entrySet().stream()
            .filter(
                own -> !digests.getOrDefault(own.getKey(), own.getValue()).equals(own.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return unlike.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                place + " searches text otherwise than the source",
                "These differ: %s.".formatted(String.join(", ", unlike)),
                "Alter them there as on the source, and rebuild the indexes that use them."));
  }

  private static Map<String, String> read(Session session, String condition) throws SQLException {
    Map<String, String> digests = new TreeMap<>();
    session.list(
        "SELECT lower(word) || ' ' || name, digest FROM (%s) own WHERE %s"
            .formatted(QUERY, condition),
        row -> digests.put(row.getString(1), row.getString(2)));
    return digests;
  }
}
