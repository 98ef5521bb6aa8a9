package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOG = LoggerFactory.getLogger(UndoneSwitchover.class);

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

  /** Such a server has the record of a finished promotion, which would pass for today's. */
  public static void refusePromotionOf(Config config, List<DatabaseUri> servers) {
    for (Copy copy : config.copies()) {
      if (servers.contains(copy.uri()) && isFormerSource(config, copy)) {
        throw new ProblemException(
            "%s has been restored to a time when it was the source".formatted(copy.uri()),
            "The database is no replica, and lacks the commits since the last switchover.",
            "Promote another site, or put an empty database in its place and let it sync. If nothing else is left, use it as it is: it takes writes.");
      }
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
    if (config.source() instanceof DatabaseUri primary
        && hasEarlierSlotObjects(session, setup.id(), setup.slot().attempt())) {
      Source.of(config).released(scope, setup.slot());
      if (SwitchoverRecord.on(Database.source(primary).open(scope, "check")).isPresent()) {
        close(scope, copy);
      }
    }
  }

  /**
   * The same for a start that is refused, as it is if the data directory is old or lost too. The
   * primary's record and objects then stand for the setup.
   */
  static void closeFormerSources(Config config) {
    if (!(config.source() instanceof DatabaseUri uri)) {
      return;
    }
    for (Copy copy : config.copies()) {
      try (Scope scope = new Scope()) {
        Session primary = Database.source(uri).open(scope, "check");
        Optional<SwitchoverRecord> last =
            SwitchoverRecord.on(primary)
                .filter(it -> it.phase().isAtLeast(SwitchoverPhase.REVERSED))
                .filter(it -> it.after().source().equals(uri.location()));
        if (last.isEmpty()) {
          return;
        }
        Session session = Database.replica(copy.uri()).open(scope, "check");
        for (SourceObjects.Found ours : SourceObjects.find(primary)) {
          if (hasEarlierSlotObjects(session, ours.replicator(), last.get().after().attempt())) {
            close(scope, copy);
          }
        }
      } catch (SQLException e) {
        LOG.debug("a server does not answer, which the refusal says", e);
      }
    }
  }

  private static void close(Scope scope, Copy copy) throws SQLException {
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

  private static boolean hasEarlierSlotObjects(Session session, String replicator, int attempt)
      throws SQLException {
    return SourceObjects.find(session).stream()
        .filter(found -> found.replicator().equals(replicator))
        .mapToInt(found -> new Source.Slot("", found.name()).attempt())
        .max()
        .stream()
        .anyMatch(its -> its < attempt);
  }
}
