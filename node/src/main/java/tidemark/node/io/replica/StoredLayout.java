package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.VersionedFormat;
import tidemark.node.base.postgres.NotUpgradedException;
import tidemark.node.base.postgres.Session;

/**
 * The format of a copy or head.
 *
 * @param record the table that says who owns the database; copies and heads have different ones
 * @param isBeingUpgraded whether an upgrade to that format has begun, and has not finished
 */
public record StoredLayout(String database, String record, int format, boolean isBeingUpgraded) {
  private static final String HEAD = "head";

  /** Empty if the database is neither. Fails if this release cannot read its format. */
  public static Optional<StoredLayout> of(Session session) throws SQLException {
    for (String record : List.of("setup", HEAD)) {
      if (session.hasRelation("tidemark_data." + record)) {
        return read(session, record);
      }
    }
    return Optional.empty();
  }

  static Optional<StoredLayout> read(Session session, String record) throws SQLException {
    Optional<StoredLayout> found =
        session.first(
            // Not to_regclass(), so that both are read in one snapshot.
            "SELECT current_database(), format, EXISTS (SELECT FROM pg_class WHERE relname = 'upgrade'"
                + " AND relnamespace = 'tidemark_data'::regnamespace) FROM tidemark_data."
                + record,
            row -> new StoredLayout(row.getString(1), record, row.getInt(2), row.getBoolean(3)));
    Optional<Problem> refusal =
        found.flatMap(it -> VersionedFormat.LAYOUT.refusal(it.subject(), it.format));
    if (refusal.isPresent()) {
      throw new ProblemException(List.of(refusal.get()));
    }
    return found;
  }

  public boolean isHead() {
    return record.equals(HEAD);
  }

  public boolean isOutdated() {
    return isBeingUpgraded || format < VersionedFormat.LAYOUT.written();
  }

  NotUpgradedException report() {
    return NotUpgradedException.report(subject());
  }

  private String subject() {
    return "the database " + database;
  }
}
