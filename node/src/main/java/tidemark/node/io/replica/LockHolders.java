package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Remembers who holds up one piece of work. Work waits for a lock with a short timeout and tries
 * again, so one look that finds nobody may have come between two tries.
 */
public final class LockHolders {
  private static final String BLOCKERS = Sql.load(LockHolders.class, "blockers.sql");
  private static final int LOOKS_TO_FORGET = 4;

  private int looksLeft;

  /** Says who blocks this server process now, if anyone does. */
  public static Optional<String> of(Session session, int pid) throws SQLException {
    List<String> holders = session.texts(BLOCKERS, pid, pid);
    return holders.isEmpty()
        ? Optional.empty()
        : Optional.of("blocked by a lock held by " + String.join(", ", holders));
  }

  /** Records a look, and returns whether its finding is to replace the last one. */
  public synchronized boolean isNews(boolean blocked) {
    looksLeft = blocked ? LOOKS_TO_FORGET : Math.max(0, looksLeft - 1);
    return blocked || looksLeft == 0;
  }
}
