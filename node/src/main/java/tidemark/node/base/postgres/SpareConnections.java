package tidemark.node.base.postgres;

import java.sql.SQLException;

/** How many further sessions a command may open on a server. */
public final class SpareConnections {
  private static final String HALF_OF_THE_FREE =
      "SELECT (current_setting('max_connections')::int - sum(numbackends)) / 2 FROM pg_stat_database";

  private SpareConnections() {}

  /** At least one, and otherwise at most half of those that are free. */
  public static int upTo(long wanted, Session session) throws SQLException {
    return (int) Math.max(1, Math.min(wanted, session.number(HALF_OF_THE_FREE)));
  }
}
