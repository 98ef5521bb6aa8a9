package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.source.objects.SourceObjects.Found;

/**
 * What {@code destroy} removes from a source: one replicator's objects, and also the grants if no
 * other installation remains.
 */
public final class SourceCleanup {
  /** A walsender outlives its reader for a moment. */
  private static final int MAX_POLLS = 20;

  private static final long POLL_MILLIS = 100;

  private final Session session;
  private final boolean closed;
  private final List<Found> ours;
  private final List<Found> others;
  private final List<String> delegations;

  /** What all installations of the database share, if none is to stay. */
  private final List<String> shared;

  private SourceCleanup(
      Session session, Optional<String> closedDatabase, Predicate<Found> chosen, boolean keepGrants)
      throws SQLException {
    this.session = session;
    closed = closedDatabase.isPresent();
    List<Found> all = closed ? slotsOf(session, closedDatabase.get()) : SourceObjects.find(session);
    ours = all.stream().filter(chosen).toList();
    others = all.stream().filter(chosen.negate()).toList();
    delegations =
        closed || keepGrants || !others.isEmpty() ? List.of() : DelegatedInstall.usable(session);
    shared =
        closed || ours.isEmpty() || !others.isEmpty()
            ? List.of()
            : session.texts(
                "SELECT 'function ' || oid::regproc FROM pg_proc WHERE pronamespace = to_regnamespace('tidemark_cutoff')"
                    + " UNION ALL SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname = 'tidemark_cutoff'");
  }

  /**
   * Changes nothing. Fails unless the chosen installations are of one replicator, which has
   * stopped.
   */
  public static SourceCleanup plan(Session session, Predicate<Found> chosen, boolean keepGrants)
      throws SQLException, InterruptedException {
    Optional<Problem> stop = SourceUpgrade.olderStop(session);
    if (stop.isPresent()) {
      throw new ProblemException(List.of(stop.get()));
    }
    return plan(session, Optional.empty(), chosen, keepGrants);
  }

  /** The same for a source that is closed, and stays so. Only its slots can be reached. */
  public static SourceCleanup plan(SourceStop closed, Predicate<Found> chosen)
      throws SQLException, InterruptedException {
    return plan(closed.session(), Optional.of(closed.database()), chosen, true);
  }

  private static SourceCleanup plan(
      Session session, Optional<String> closedDatabase, Predicate<Found> chosen, boolean keepGrants)
      throws SQLException, InterruptedException {
    for (int look = 1; ; look++) {
      SourceCleanup cleanup = new SourceCleanup(session, closedDatabase, chosen, keepGrants);
      if (cleanup.ours.stream().map(Found::replicator).distinct().count() > 1) {
        throw new ConfigException(
            "the source has several replicators that could be meant",
            String.join("; ", describe(cleanup.ours)) + ".",
            "Name one with --slot.");
      }
      List<Found> inUse = cleanup.ours.stream().filter(Found::inUse).toList();
      if (inUse.isEmpty()) {
        return cleanup;
      } else if (look == MAX_POLLS) {
        throw new ProblemException(
            "Tidemark is running",
            "Something is reading slot " + inUse.get(0).name() + ".",
            "Stop it first.");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** All that will go, in words. */
  public List<String> objects() {
    List<String> objects = new ArrayList<>();
    ours.forEach(found -> objects.addAll(found.objects()));
    objects.addAll(shared);
    delegations.forEach(
        schema -> objects.add("schema " + schema + ", with the functions of \"tidemark grants\""));
    return objects;
  }

  /** The installations that will stay. */
  public List<String> others() {
    return describe(others);
  }

  public boolean leavesNoInstallation() {
    return !closed && others.isEmpty();
  }

  public void execute() throws SQLException {
    for (Found found : ours) {
      if (closed) {
        session.call("SELECT pg_drop_replication_slot(?)", found.name());
      } else {
        SourceRemoval.remove(session, found.name());
      }
    }
    for (String schema : delegations) {
      DelegatedInstall.uninstall(session, schema);
    }
  }

  private static List<Found> slotsOf(Session session, String database) throws SQLException {
    return session.list(
        """
        SELECT slot_name, split_part(slot_name, '_', 2),
          active OR 'tidemark ' || ? || slot_name IN (SELECT application_name FROM pg_stat_replication)
        FROM pg_replication_slots WHERE database = ? AND slot_name ~ '^tidemark_[0-9a-f]{12}_[0-9]+$' ORDER BY 1
        """,
        row ->
            new Found(
                row.getString(1),
                row.getString(2),
                "",
                row.getBoolean(3),
                List.of("replication slot " + row.getString(1))),
        WalReaders.physicalReader(""),
        database);
  }

  private static List<String> describe(List<Found> installations) {
    return installations.stream()
        .map(found -> found.name() + (found.replica().isEmpty() ? "" : ", for " + found.replica()))
        .toList();
  }
}
