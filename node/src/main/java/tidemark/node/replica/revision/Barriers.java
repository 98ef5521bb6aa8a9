package tidemark.node.replica.revision;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.apply.Stage;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.revision.Revision;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Notices;
import tidemark.node.config.Config;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.layout.Difference;
import tidemark.node.replica.layout.Fragments;
import tidemark.node.replica.layout.Layout;
import tidemark.node.replica.quarantine.QuarantineTable;
import tidemark.node.task.Scope;

/**
 * One node's dealings with a copy's barriers. All channels of the copy are between the same two
 * barriers at any time, so its lanes share one catalog.
 */
public final class Barriers {
  private static final Logger LOG = LoggerFactory.getLogger(Barriers.class);

  private static final int TABLES_NAMED = 3;

  private static final String MEETING = Sql.load(Barriers.class, "meeting.sql");

  public static final String ARRIVE =
      "INSERT INTO tidemark_data.arrival SELECT * FROM unnest(?::int4[], ?::int8[]) ON CONFLICT (channel) DO UPDATE SET barrier = excluded.barrier";

  /** Stands in the table of arrivals, like a channel, once a barrier's revision has been made. */
  private static final int EVERYONE = -1;

  /**
   * The source's catalog, in the forms that each batch needs.
   *
   * @param quarantined for some tables, the commit from which their changes are skipped
   */
  public record Current(
      long number,
      Catalog catalog,
      Map<Integer, Table> tables,
      Map<Integer, String> applyFunctions,
      Map<Integer, Lsn> quarantined) {
    /** Worked out when it is first needed: most tables are not written between two revisions. */
    public String applyFunction(Table table) {
      return applyFunctions.computeIfAbsent(
          table.id(), id -> new Layout(tables.get(id)).routines().apply());
    }
  }

  private final boolean behindHead;
  private final Eviction eviction;
  private volatile Current current = new Current(-1, Catalog.EMPTY, Map.of(), Map.of(), Map.of());

  /** The last barrier that is known to be over. */
  private volatile long passed;

  /** The barrier whose revision one of this node's lanes is making right now; 0 if none. */
  private volatile long inProgress;

  /**
   * What the status calls the revision that is being made. The end of a transaction keeps the name
   * of the one before it.
   */
  private volatile String named = "the end of its transaction";

  private volatile Optional<String> making = Optional.empty();

  public Barriers(Config config, Copy copy) {
    behindHead = copy.behindHead();
    eviction = new Eviction(Database.replica(copy.uri()), config.apply().evictAfter());
  }

  public Current current() {
    return current;
  }

  /** The revision that this node has begun, and not yet got through. */
  public Optional<String> making() {
    return making;
  }

  /** Called whenever a channel may have come to stand beyond a barrier that we have not seen. */
  public synchronized void refresh(Session session) throws SQLException {
    Optional<Revisions.Entry> newer = new Revisions(session).latestAfter(current.number());
    Map<Integer, Lsn> quarantined = new HashMap<>();
    for (QuarantinedRelation each : new QuarantineTable(session).inForce()) {
      quarantined.put(each.id(), each.since().lsn());
    }
    if (newer.isPresent()) {
      Catalog catalog = newer.get().source();
      current =
          new Current(
              newer.get().number(),
              catalog,
              catalog.tablesById(),
              new ConcurrentHashMap<>(),
              quarantined);
    } else {
      Current old = current;
      current =
          new Current(old.number(), old.catalog(), old.tables(), old.applyFunctions(), quarantined);
    }
  }

  public Stage.Meeting meeting(Session session, long barrier) throws SQLException {
    if (barrier == inProgress) {
      return Stage.Meeting.GATHERING; // Nothing to do but wait, and no need to ask the server.
    }
    Stage.Meeting meeting = barrier == passed ? Stage.Meeting.OVER : lookUp(session, barrier);
    if (meeting == Stage.Meeting.OVER && barrier != passed) {
      refresh(session);
      passed = barrier;
      making = Optional.empty();
    }
    return meeting;
  }

  private static Stage.Meeting lookUp(Session session, long barrier) throws SQLException {
    return Stage.Meeting.valueOf(session.text(MEETING, barrier));
  }

  /** Runs in the transaction of a worker that has proved that it is no zombie. */
  public void revise(Session session, Stage.Revise step) throws SQLException {
    session.execute(
        Eviction.SHORT_SPELL + "; SET LOCAL client_min_messages = error; " + Revisions.EXCLUSIVELY);
    if (lookUp(session, step.barrier()) != Stage.Meeting.COMPLETE) {
      return; // One server that holds several shards' channels gets the revision on each first one.
    }
    Revision revision = (Revision) Notices.CODEC.read(step.revision());
    if (!(revision instanceof Revision.End)) {
      named = name(revision);
    }
    making = Optional.of(named);
    int silence = session.connection().getNetworkTimeout();
    session.impatient(Duration.ZERO); // Rewriting a table takes as long as it takes.
    Scope evicting = eviction.clearWayFor(session);
    inProgress = step.barrier();
    try (evicting) {
      if (!migrate(session, revision, step.commit())) {
        return; // The meeting goes on, so the worker asks for the revision again.
      }
    } finally {
      inProgress = 0;
      if (!session.connection().isClosed()) {
        session.impatient(Duration.ofMillis(silence));
      }
    }
    if (revision instanceof Revision.Open
        && !new Revisions(session).latest().source().isCopyingAny()) {
      session.execute(Fragments.DELETE_UNSPENT);
    }
    session.call(ARRIVE, new int[] {EVERYONE}, new long[] {step.barrier()});
    if (revision instanceof Revision.End) {
      eviction.succeeded();
    }
    LOG.debug("followed {} at {}", revision.command(), step.commit());
  }

  private String name(Revision revision) {
    List<Integer> ids =
        revision instanceof Revision.Ddl ddl
            ? ddl.examined()
            : revision instanceof Revision.Truncate truncate ? truncate.tables() : List.of();
    List<String> tables =
        ids.stream()
            .map(current.tables()::get)
            .filter(Objects::nonNull)
            .map(Table::qualifiedName)
            .limit(TABLES_NAMED)
            .toList();
    return (revision.command() + " " + String.join(", ", tables)).strip();
  }

  private boolean migrate(Session session, Revision revision, Lsn commit) throws SQLException {
    CopyMigrator migrator = new CopyMigrator(session, behindHead);
    try {
      return migrator.follow(revision, commit);
    } catch (SQLException e) {
      throw explain(session, e, migrator.attempted());
    }
  }

  private SQLException explain(Session session, SQLException failure, Difference difference)
      throws SQLException {
    if (Database.isAway(failure)) {
      return failure;
    }
    session.execute("ROLLBACK");
    if (Database.isLockWait(failure)) {
      eviction.blocked(session, difference);
      return failure;
    }
    making = Optional.empty();
    return cannotFollow(named, failure);
  }

  /** For a failure that closing tables does not get around, such as a full disk. */
  public static SQLException cannotFollow(String command, SQLException failure) {
    Problem problem =
        new Problem(
            "a schema change (" + command + ") fails on the replica",
            Database.firstLine(failure),
            "Fix this error on the replica. Tidemark then goes on by itself.");
    return new SQLException(problem.toString(), failure.getSQLState(), failure);
  }
}
