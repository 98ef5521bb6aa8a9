package tidemark.node.io.source.physical;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.node.base.config.Decoding;
import tidemark.node.base.postgres.Session;

/** What {@code tidemark check} says about the choice of decoder. */
public final class PhysicalDecodingAdvice {
  private static final String OTHER_DATABASES =
      "SELECT datname FROM pg_database WHERE NOT datistemplate AND datname <> current_database() ORDER BY 1 LIMIT 10";

  private static final Problem EXPERIMENTAL =
      new Problem(
          "physical decoding is experimental",
          "Its audit checks only a sample of the rows, and only after they have been published.",
          "Run \"tidemark verify\" regularly, or set decoding = \"logical\".");

  private PhysicalDecodingAdvice() {}

  /** Changes nothing, and streams no WAL. */
  public static List<Problem> warnings(Session session, Decoding chosen) throws SQLException {
    if (chosen != Decoding.PHYSICAL) {
      return List.of();
    }
    Optional<String> obstacle = obstacle(session);
    return obstacle.isPresent()
        ? List.of(unusable(obstacle.get()))
        : List.of(EXPERIMENTAL, everyDatabase(session));
  }

  private static Optional<String> obstacle(Session session) throws SQLException {
    try {
      CatalogReader.checkServer(session);
      SlotAdvancer.checkPossible(session);
      return Optional.empty();
    } catch (UndecodableWalException e) {
      return Optional.of(e.detail());
    }
  }

  private static Problem unusable(String obstacle) {
    return new Problem(
        "physical decoding cannot be used with this source, so its walsender will decode",
        "The reason: " + obstacle,
        "Remove the cause, or set decoding = \"logical\".");
  }

  private static Problem everyDatabase(Session session) throws SQLException {
    List<String> others = session.texts(OTHER_DATABASES);
    return new Problem(
        "with physical decoding, capture receives the WAL of every database of the source's server",
        "That includes excluded tables, the roles' password hashes%s. Tidemark neither stores nor logs it."
            .formatted(
                others.isEmpty() ? "" : ", and these databases: " + String.join(", ", others)),
        "Protect the capture nodes and their connections as you would a standby, or set decoding = \"logical\".");
  }
}
