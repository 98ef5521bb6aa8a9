package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import tidemark.core.ProblemException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;

/**
 * A head that has been restored from a dump, as {@code pg_upgrade} also does. A dump lacks what
 * keeps a head from sending a shard conditions that mean something else there, so what the restore
 * has parsed or computed meanwhile may be wrong. A head has no rows, and is made again instead.
 */
final class RestoredHead {
  /**
   * {@code head.sql} makes {@code guard} later, and a restore goes by the names of the schemas.
   * OIDs wrap around.
   */
  private static final String IS_RESTORED =
      """
      SELECT ('tidemark.guard'::regproc::oid::int8 - 'tidemark_data.set_isolation_level'::regproc::oid::int8)
        & 4294967295 > 2147483647
      """;

  private RestoredHead() {}

  static void refuse(Session session, DatabaseUri uri) throws SQLException {
    if (session.queryBoolean(IS_RESTORED)) {
      throw new ProblemException(
          "the head at " + uri + " has been restored from a dump",
          "Its views and functions could answer wrongly, so it is not opened.",
          "Give it an empty database, and make your own objects and grants there again.");
    }
  }
}
