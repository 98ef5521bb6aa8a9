package tidemark.node.io.source.physical;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.handover.CheckedReleases;
import tidemark.core.handover.DecoderStatus;
import tidemark.node.base.config.Decoding;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Which decoder capture will use, as {@code tidemark check} finds by trying. It is written as JSON.
 *
 * @param decoder {@code physical} or {@code logical}
 */
public record DecoderChoice(String decoder, String reason) {
  private static final String OTHER_DATABASES =
      "SELECT datname FROM pg_database WHERE NOT datistemplate AND datname <> current_database() ORDER BY 1 LIMIT 10";

  /** Changes nothing. {@code tables} are the OIDs of those that are replicated. */
  public static DecoderChoice find(
      Database source, Session session, Decoding chosen, List<Integer> tables) throws SQLException {
    if (chosen == Decoding.LOGICAL) {
      return new DecoderChoice(DecoderStatus.LOGICAL, "The setting \"decoding\" asks for it.");
    }
    boolean auto = chosen == Decoding.AUTO;
    Optional<String> obstacle = PhysicalRequirements.obstacle(source, session, chosen);
    if (obstacle.isEmpty()) {
      obstacle =
          PhysicalRequirements.walsenderObstacle(session)
              .or(() -> PhysicalRequirements.streamObstacle(source));
    }
    if (obstacle.isPresent()) {
      return new DecoderChoice(DecoderStatus.LOGICAL, obstacle.get());
    }
    int release = PhysicalRequirements.release(session);
    String trial =
        !auto || CheckedReleases.includes(release)
            ? ""
            : " PostgreSQL %s is newer than this Tidemark, so both decoders have to agree on its first commits."
                .formatted(CheckedReleases.nameOf(release));
    return PhysicalRequirements.tableObstacle(session, tables)
        .map(
            table ->
                auto
                    ? new DecoderChoice(DecoderStatus.LOGICAL, table)
                    : new DecoderChoice(
                        DecoderStatus.PHYSICAL, table + " The walsender takes over at such rows."))
        .orElse(
            new DecoderChoice(
                DecoderStatus.PHYSICAL,
                "The source streams its WAL to Tidemark's role, and every type can be printed."
                    + trial));
  }

  public List<Problem> warnings(Session session, Decoding chosen) throws SQLException {
    if (decoder.equals(DecoderStatus.PHYSICAL)) {
      return List.of(everyDatabase(session));
    }
    return chosen == Decoding.LOGICAL
        ? List.of()
        : List.of(
            new Problem(
                "physical decoding cannot be used with this source, so its walsender will decode",
                "The reason: " + reason,
                "Remove the cause, or set decoding = \"logical\"."));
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
