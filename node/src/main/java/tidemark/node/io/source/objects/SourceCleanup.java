package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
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
  private final List<Found> ours;
  private final List<Found> others;
  private final List<String> delegations;
  private final Optional<SourceStop> stop;

  private SourceCleanup(Session session, Predicate<Found> chosen, boolean keepGrants)
      throws SQLException {
    this.session = session;
    List<Found> all = SourceObjects.find(session);
    ours = all.stream().filter(chosen).toList();
    others = all.stream().filter(chosen.negate()).toList();
    delegations = keepGrants || !others.isEmpty() ? List.of() : DelegatedInstall.usable(session);
    stop =
        SourceStop.find(session)
            .filter(
                found ->
                    others.stream()
                        .noneMatch(other -> other.replicator().equals(found.note().replicator())));
  }

  /**
   * Changes nothing. Fails unless the chosen installations are of one replicator, which has
   * stopped.
   */
  public static SourceCleanup plan(Session session, Predicate<Found> chosen, boolean keepGrants)
      throws SQLException, InterruptedException {
    for (int look = 1; ; look++) {
      SourceCleanup cleanup = new SourceCleanup(session, chosen, keepGrants);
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
    delegations.forEach(
        schema -> objects.add("schema " + schema + ", with the functions of \"tidemark grants\""));
    stop.ifPresent(
        found ->
            objects.add(
                "schema "
                    + found.schema()
                    + ", with the triggers that refuse a superuser's writes"));
    return objects;
  }

  /** The installations that will stay. */
  public List<String> others() {
    return describe(others);
  }

  /** Whether a planned promotion of this replicator has stopped the source, and fenced nothing. */
  public boolean hasProvisionalStop(String replicator) throws SQLException {
    return stop.filter(found -> found.note().replicator().equals(replicator)).isPresent()
        && SourceStop.isProvisional(session);
  }

  /** To be said before the stop's note goes, which is the only record of how the source was. */
  public Optional<String> warning() throws SQLException {
    return stop.isPresent() ? stop.get().warning(session) : Optional.empty();
  }

  public void execute() throws SQLException {
    if (stop.isPresent()) {
      stop.get().remove(session);
    }
    for (Found found : ours) {
      SourceObjects.remove(session, found.name());
    }
    for (String schema : delegations) {
      DelegatedInstall.uninstall(session, schema);
    }
  }

  private static List<String> describe(List<Found> installations) {
    return installations.stream()
        .map(found -> found.name() + (found.replica().isEmpty() ? "" : ", for " + found.replica()))
        .toList();
  }
}
