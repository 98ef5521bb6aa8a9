package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.apply.StagedChanges;
import tidemark.core.replan.CopyStanding;
import tidemark.core.routing.RoutingPlan;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/**
 * A copy's side of a replan. The copy joins the new queues in one transaction, whenever a gate
 * finds it where the last ones ended. So one that is away just then loses nothing.
 */
public record ReplannedCopy(Copy copy, Installation installation) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplannedCopy.class);

  private static final String UNCOMMITTED =
      "FROM tidemark_data.tag_range WHERE state IN ('OPEN', 'STOPPED', 'DEAD')";

  private static final String EARLY_WRITES =
      "SELECT coalesce(sum(1 + (SELECT count(*) FROM tidemark_data.slice WHERE tag BETWEEN first_tag AND last_tag)), 0) "
          + UNCOMMITTED;

  /** Comes before a gate decides whether the copy has to be rebuilt. */
  public static void joinIfDue(Scope parent, Copy copy, Setup setup) throws SQLException {
    if (setup.predecessor() != null) {
      try (Scope scope = parent.own(new Scope())) {
        Installation installation = Installation.open(scope, copy.uri(), "setup");
        installation.session().withNetworkTimeout(Replica.NETWORK_TIMEOUT);
        new ReplannedCopy(copy, installation).join(setup);
      }
    }
  }

  /** Empty unless the copy is built, and follows these queues. */
  public Optional<CopyStanding> standingIn(long queues) throws SQLException {
    return !follows(queues, "")
        ? Optional.empty()
        : Optional.of(
            new CopyStanding(
                copy.name(),
                copy.site(),
                copy.shard().number(),
                installation.applied(),
                installation.taken(),
                installation.session().number(EARLY_WRITES)));
  }

  private boolean follows(long queues, String lock) throws SQLException {
    return installation.session().hasRelation("tidemark_data.setup")
        && installation
            .session()
            .queryBoolean(
                "SELECT true FROM tidemark_data.setup WHERE queues = ? AND place = ?" + lock,
                queues,
                copy.place());
  }

  /**
   * Does nothing, and returns false, unless the copy stands exactly where the last queues ended.
   */
  boolean join(Setup setup) throws SQLException {
    if (setup.predecessor() == null || !follows(setup.predecessor().queues(), "")) {
      return false;
    }
    Session session = installation.session();
    long old = setup.predecessor().queues();
    // A gate that is lost amid this must not keep its successor waiting.
    session.execute("BEGIN; SET LOCAL idle_in_transaction_session_timeout = '10s'");
    Optional<Installation.Stored> stored =
        follows(old, " FOR UPDATE") ? installation.stored() : Optional.empty();
    if (stored.isEmpty()
        || standingIn(old).filter(it -> it.isExactlyAt(setup.start())).isEmpty()
        || !keepsItsRows(stored.get(), setup)) {
      session.execute("ROLLBACK");
      return false;
    }
    // Their locks on the channels' rows must go. Ours then keep them from committing any more.
    installation.endWorkers();
    session.execute("SELECT FROM tidemark_data.channel FOR UPDATE");
    revokeEarlyWrites(setup);
    installation.attachInTransaction(stored.get(), Json.write(setup), setup.queues());
    session.execute(
        Sql.template(
                ReplannedCopy.class,
                "rechannel.sql",
                Map.of(
                    "lsn", Long.toString(setup.start().bits()),
                    "micros", Long.toString(setup.predecessor().micros()),
                    "channels", copy.shard().channels(setup.channels()).toString(),
                    "missed_streams", Long.toString(StagedChanges.missedStream(0))))
            + "; COMMIT");
    LOG.info("copy {} has taken up the new plan at {}", copy.name(), setup.start());
    return true;
  }

  /** The replan has checked that, unless the copy's site was not in the configuration then. */
  private boolean keepsItsRows(Installation.Stored stored, Setup setup) {
    int shards = copy.shard().count();
    if (shards == 1) {
      return true;
    }
    RoutingPlan old = Setup.in(stored).orElseThrow().plan();
    return setup.catalog().tables().stream()
        .allMatch(table -> old.placesAlike(setup.plan(), table, shards));
  }

  /**
   * The workers have revoked them all, by key. But the copy may have lost that in a crash, or a
   * last chunk was still on its way. Only then are tables scanned.
   */
  private void revokeEarlyWrites(Setup setup) throws SQLException {
    Session session = installation.session();
    for (int id :
        session.list("SELECT DISTINCT unnest(tables) " + UNCOMMITTED, row -> row.getInt(1))) {
      session.withNetworkTimeout(Duration.ZERO);
      session.execute(TaggedRows.revokeAll(setup.catalog().table(id).orElseThrow()));
    }
  }
}
