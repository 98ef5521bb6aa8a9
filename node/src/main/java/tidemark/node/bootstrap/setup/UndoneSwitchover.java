package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import tidemark.core.ProblemException;
import tidemark.core.switchover.SwitchoverPhase;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.ReplicaOwner;
import tidemark.node.io.replica.SwitchoverRecord;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.io.source.objects.SourceStop;

/** Finds a database that a restore has taken back to the place that it had before a switchover. */
public record UndoneSwitchover(Config config, Setup setup) {
  /** A replica's tables are views, so a resync from it would leave the copies with none. */
  void refuseSourceThatIsAReplica(Scope scope) throws SQLException {
    if (!(config.source() instanceof DatabaseUri uri)) {
      return;
    }
    Session source = Database.source(uri).open(scope, "check");
    if (ReplicaOwner.is(source, setup.id())
        && (!PromotedCheck.isPromoted(source)
            || SwitchoverRecord.on(source)
                .filter(it -> it.phase().isAtLeast(SwitchoverPhase.OPEN))
                .isEmpty())) {
      throw new ProblemException(
          "the source is a replica of this Tidemark",
          "%s has been restored to a time before the switchover that made it the source, so it has no tables to copy."
              .formatted(uri),
          "Recover it to a later time, or give it up: tidemark promote --source-lost");
    }
  }

  /** Whether a site's server is back in a time when it was the source. A node has to close it. */
  static boolean isFormerSource(Config config, Copy copy) {
    try (Scope scope = new Scope()) {
      Session session = Database.replica(copy.uri()).open(scope, "check");
      if (SourceObjects.find(session).isEmpty()) {
        return false;
      }
      return PromotedCheck.isPromoted(session)
          ? SwitchoverRecord.isSuperseded(session, copy.uri(), config)
          : !session.hasRelation("tidemark_data.setup")
              && SwitchoverRecord.lastDecided(config).isPresent();
    } catch (SQLException e) {
      return false;
    }
  }

  /**
   * Closes a copy that is the old source again, and then fails. It would answer with old rows, and
   * take writes beside the primary. If the primary is gone or has been restored too, that copy may
   * be meant to take its place, and is left open.
   */
  public void closeFormerSource(Scope scope, Copy copy, Session session)
      throws IOException, SQLException {
    if (!(config.source() instanceof DatabaseUri primary) || !hasEarlierSlotObjects(session)) {
      return;
    }
    Source.of(config).released(scope, setup.slot());
    if (SwitchoverRecord.on(Database.source(primary).open(scope, "check")).isEmpty()) {
      return;
    }
    SourceStop stop = SourceStop.connect(scope, copy.uri(), "close");
    stop.close(unused -> {});
    stop.session()
        .call(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = ?",
            stop.database());
    throw new ProblemException(
        "%s has come back from the time when it was the source, and has been closed"
            .formatted(copy.uri()),
        "The database lacks the commits since the switchover, and took writes beside the primary.",
        "Put an empty database in its place. To save its rows first, stop Tidemark, keep the clients away, and run this in another database there: "
            + SourceStop.reopening(stop.database()));
  }

  private boolean hasEarlierSlotObjects(Session session) throws SQLException {
    return SourceObjects.find(session).stream()
        .filter(found -> found.replicator().equals(setup.id()))
        .mapToInt(found -> new Source.Slot("", found.name()).attempt())
        .max()
        .stream()
        .anyMatch(attempt -> attempt < setup.slot().attempt());
  }
}
