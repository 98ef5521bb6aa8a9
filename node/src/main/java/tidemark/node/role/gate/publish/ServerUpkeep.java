package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tidemark.core.ProblemException;
import tidemark.core.switchover.LsnEra;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ReadOnlyDefault;
import tidemark.node.io.replica.ServerDifferences;
import tidemark.node.io.replica.ServerDifferences.Difference;
import tidemark.node.io.replica.view.FreedColumns;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Keeps one copy or head like the source, on the gate's session there. It gives the database the
 * source's settings, and fails that session for a difference that the operator has not accepted. It
 * also lifts overdue {@linkplain FreedColumns covers}.
 */
final class ServerUpkeep {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final LeaderTerm term;
  private final Session session;
  private final Accepted accepted;
  private final ServerDifferences server;
  private DatabaseSettings carried = DatabaseSettings.UNKNOWN;
  private long checkedNanos;

  /** Does it once, so before the session opens the server or publishes there. */
  ServerUpkeep(LeaderTerm term, Site site, DatabaseUri uri, Session session) throws SQLException {
    this.term = term;
    this.session = session;
    accepted = term.config().accepted();
    server = new ServerDifferences(accepted, site, uri, session);
    session.execute("SELECT tidemark_data.turn_jit_off()");
    if (term.setup().lsnEra() > 0) {
      session.call(
          "UPDATE tidemark.lsn_offset SET bytes = ?", LsnEra.offset(term.setup().lsnEra()).bits());
    }
    // Among several heads, clients find the active one as the one that is writable.
    if (site.heads().isEmpty() || site.heads().equals(List.of(uri))) {
      session.execute(ReadOnlyDefault.SET);
    }
    run();
  }

  /** Call it outside a transaction. Returns whether it was due. */
  boolean runIfDue() throws SQLException {
    boolean isDue = System.nanoTime() - checkedNanos > INTERVAL_NANOS;
    if (isDue) {
      run();
      new FreedColumns(session).liftOverdue();
    }
    return isDue;
  }

  private void run() throws SQLException {
    List<Difference> found = new ArrayList<>(server.own());
    DatabaseSettings wanted = term.sourceSettings().get();
    if (!wanted.equals(carried)) {
      for (Map.Entry<String, String> each : wanted.statementsFor(session, accepted).entrySet()) {
        try {
          session.execute(each.getValue());
        } catch (SQLException e) {
          if (!DatabaseSettings.isRefusal(e)) {
            throw e;
          }
          found.add(server.refusedSetting(each.getKey(), e));
        }
      }
      carried = wanted;
    }
    if (!found.isEmpty()) {
      throw new ProblemException(ServerDifferences.refusals(found, accepted));
    }
    checkedNanos = System.nanoTime();
  }
}
