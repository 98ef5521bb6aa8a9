package tidemark.lab.rig;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * Asks a site's heads for the consistent LSN, many times in a row. It keeps its sessions for some
 * of those times, since starting a backend costs a server far more than the question does.
 */
final class LsnWatch implements AutoCloseable {
  /** A session lacks the settings that the database has been given since it began. */
  private static final int QUESTIONS_PER_SESSION = 25;

  /** As long as the driver waits when it connects to a server that is frozen. */
  private static final int TIMEOUT_MILLIS = 5000;

  private final List<ReconnectingConnection> sessions;
  private int questions;

  LsnWatch(List<Database> heads) {
    sessions = heads.stream().map(head -> new ReconnectingConnection(head::connect)).toList();
  }

  /** Whether the first head that answers has got there. */
  boolean sees(Lsn lsn) {
    if (++questions % QUESTIONS_PER_SESSION == 0) {
      close();
    }
    return sessions.stream()
        .flatMap(session -> ask(session).stream())
        .findFirst()
        .filter(seen -> seen.covers(lsn))
        .isPresent();
  }

  private static Optional<Lsn> ask(ReconnectingConnection session) {
    try {
      Connection connection = session.get();
      connection.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
      return Optional.of(Database.consistentLsn(connection));
    } catch (SQLException refused) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    sessions.forEach(ReconnectingConnection::drop);
  }
}
