package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tidemark.core.ProblemException;
import tidemark.core.switchover.LsnEra;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.ReadOnlyDefault;
import tidemark.node.io.replica.RestoreExemption;
import tidemark.node.io.replica.ServerDifferences;
import tidemark.node.io.replica.ServerDifferences.Difference;
import tidemark.node.io.replica.versions.view.FreedColumns;
import tidemark.node.role.gate.term.LeaderTerm;

/**
 * Keeps one copy or head like the source, on the gate's session there. It gives the database the
 * source's settings, and fails that session for a difference that the operator has not accepted. It
 * also lifts overdue {@linkplain FreedColumns covers}.
 */
public final class ServerUpkeep {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final Supplier<DatabaseSettings> sourceSettings;
  private final Session session;
  private final Accepted accepted;
  private final boolean hasReaders;
  private final ServerDifferences server;
  private DatabaseSettings carried = DatabaseSettings.UNKNOWN;
  private long checkedNanos;

  /** Does it once, so before the session opens the server or publishes there. */
  ServerUpkeep(LeaderTerm term, Site site, DatabaseUri uri, Session session) throws SQLException {
    this(term.config(), term.setup(), term.sourceSettings(), site, uri, session);
  }

  private ServerUpkeep(
      Config config,
      Setup setup,
      Supplier<DatabaseSettings> sourceSettings,
      Site site,
      DatabaseUri uri,
      Session session)
      throws SQLException {
    this.sourceSettings = sourceSettings;
    this.session = session;
    accepted = config.accepted();
    hasReaders = site.heads().isEmpty() || site.heads().contains(uri);
    server = new ServerDifferences(accepted, site, uri, session);
    RestoredPrivileges.renew(session, uri);
    session.execute("SELECT tidemark_data.turn_jit_off()");
    if (setup.lsnEra() > 0) {
      session.call(
          "UPDATE tidemark.lsn_offset SET bytes = ?", LsnEra.offset(setup.lsnEra()).bits());
    }
    // Among several heads, clients find the active one as the one that is writable.
    if (site.heads().isEmpty() || site.heads().equals(List.of(uri))) {
      session.execute(ReadOnlyDefault.SET);
    }
    run();
  }

  /** For a site's only head, when it is reopened without a gate. */
  public static void runOnce(
      Config config, Setup setup, DatabaseSettings settings, Site site, Session head)
      throws SQLException {
    new ServerUpkeep(config, setup, () -> settings, site, site.heads().get(0), head).runIfDue();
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
    if (hasReaders) {
      session.execute(RestoreExemption.SET);
    }
    List<Difference> found = new ArrayList<>(server.own());
    DatabaseSettings wanted = sourceSettings.get().withoutLowIsolation();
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
