package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import tidemark.core.Problem;
import tidemark.node.base.postgres.Session;

/** The source's objects that a server's readers do not get. */
public final class NotCarried {
  private static final int MOST_NAMED = 3;

  private final Map<String, Optional<Problem>> byPlace = new ConcurrentSkipListMap<>();

  void lookAt(Session server, String place) throws SQLException {
    byPlace.put(place, on(server, place));
  }

  /** For the status. */
  public List<String> warnings() {
    return byPlace.values().stream()
        .flatMap(Optional::stream)
        .map(problem -> problem.message() + " (see tidemark.not_carried): " + problem.detail())
        .toList();
  }

  /** Empty if there are none. */
  public static Optional<Problem> on(Session server, String place) throws SQLException {
    List<String> all =
        server.texts(
            "SELECT format('%s %s: %s', kind, name, reason) FROM tidemark.not_carried ORDER BY kind, name");
    if (all.isEmpty()) {
      return Optional.empty();
    }
    int named = Math.min(MOST_NAMED, all.size());
    return Optional.of(
        new Problem(
            "%d of the source's definitions cannot be carried to %s".formatted(all.size(), place),
            String.join("; ", all.subList(0, named)) + (named < all.size() ? "; ..." : ""),
            "Readers get an error for those. The view tidemark.not_carried there lists them."));
  }
}
