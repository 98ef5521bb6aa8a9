package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.ReservedWords;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.ddl.ReaderEviction;

/**
 * Keeps the source's definitions on one server, for one session of a gate. The thread that
 * publishes there makes those that come with a commit. Another {@linkplain #watch watches} for all
 * else, and does whatever takes work for each object.
 */
public final class DefinitionFollower {
  private static final long POLL_MILLIS = 500;
  private static final int POLLS_PER_SWEEP = 10;
  private static final String STATE = Sql.load(DefinitionFollower.class, "state.sql");

  /** A gate that freezes in the transaction must not keep its successor waiting. */
  private static final String BEGIN =
      "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '4s'; SET LOCAL tidemark.stops_at_ddl = off; ";

  /** A statement that may raise the consistent LSN. It is empty if it has changed no row. */
  @FunctionalInterface
  public interface Publication<T> {
    Optional<T> run() throws SQLException;
  }

  /**
   * The row of {@code state.sql}.
   *
   * @param circumstances changes with the roles, and with what may have kept an object out
   */
  private record State(Lsn lsn, String circumstances, boolean isDue, boolean hasSpent) {}

  private final ReaderEviction eviction;
  private final String lock;
  private Optional<WantedObjects> wanted = Optional.empty();

  /**
   * @param lock a query that holds off schema changes, and says whether the server is still this
   *     gate's
   */
  private DefinitionFollower(ReaderEviction eviction, String lock) {
    this.eviction = eviction;
    this.lock = lock;
  }

  /** From now on the session can pass a commit with DDL only through {@link #publish}. */
  public static DefinitionFollower ofSingleServer(
      Session publisher, ReaderEviction eviction, long queues, int gateTerm) throws SQLException {
    publisher.execute("SET tidemark.stops_at_ddl = on");
    return new DefinitionFollower(
        eviction,
        "SELECT queues = %d AND (SELECT gate_term FROM tidemark.consistent ORDER BY writer DESC LIMIT 1) <= %d FROM tidemark_data.setup FOR NO KEY UPDATE"
            .formatted(queues, gateTerm));
  }

  /** Runs the statement. If it has stopped at DDL, it is run again together with that. */
  public <T> Optional<T> publish(Session server, Publication<T> statement) throws SQLException {
    Optional<T> outcome = statement.run();
    return outcome.isPresent() ? outcome : follow(server, statement);
  }

  /** Comes before readers are let in, who then find all objects of a server that has been filled. */
  public void followFilling(Session server) throws SQLException {
    String filling = "(SELECT concat(id, ' ', attempt) FROM tidemark_data.setup)";
    if (server.queryBoolean(
        "SELECT filling <> " + filling + " FROM tidemark_data.followed_filling")) {
      follow(server, Optional::empty);
      server.execute("UPDATE tidemark_data.followed_filling SET filling = " + filling);
    }
  }

  /** Follows new readings and roles, until it is interrupted. */
  public void watch(Session server, String place, NotCarried notCarried)
      throws SQLException, InterruptedException {
    String circumstances = "";
    for (long poll = 0; ; poll++) {
      State state = stateOf(server);
      boolean hasNews = takeUpReading(server, state.lsn());
      if (!state.circumstances().equals(circumstances)) {
        follow(server, () -> server.first("SELECT tidemark_data.reconsider(true)", row -> true));
        circumstances = state.circumstances();
      } else if (hasNews || state.isDue() || (state.hasSpent() && poll % POLLS_PER_SWEEP == 0)) {
        follow(server, Optional::empty);
      }
      server.call(
          "UPDATE tidemark.replaced_views SET noticed = clock_timestamp() WHERE noticed = 'infinity' AND since <= ?",
          state.lsn().bits());
      notCarried.lookAt(server, place);
      Thread.sleep(POLL_MILLIS);
    }
  }

  private static State stateOf(Session server) throws SQLException {
    return server
        .first(
            STATE,
            row ->
                new State(
                    new Lsn(row.getLong(1)),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4)))
        .orElseThrow();
  }

  /** Returns whether the server has to be told anything. Publishing goes on meanwhile. */
  private boolean takeUpReading(Session server, Lsn lsn) throws SQLException {
    if (new StoredDefinitions(server).lsnOfReadingFor(lsn).equals(wanted(server).reading())) {
      return false;
    }
    WantedObjects next = load(server, lsn);
    synchronized (this) {
      next.compareWith(wanted.orElseThrow());
      wanted = Optional.of(next);
      return next.hasUnsent();
    }
  }

  private synchronized WantedObjects wanted(Session server) throws SQLException {
    if (wanted.isEmpty()) {
      WantedObjects first = load(server, lsnOf(server));
      first.compareWith(server);
      wanted = Optional.of(first);
    }
    return wanted.get();
  }

  private static WantedObjects load(Session server, Lsn lsn) throws SQLException {
    return new WantedObjects(new StoredDefinitions(server), ReservedWords.of(List.of(server)), lsn);
  }

  /** {@code tidemark.lsn()} would not see the one that this transaction has published. */
  private static Lsn lsnOf(Session server) throws SQLException {
    return new Lsn(server.number("SELECT coalesce((SELECT lsn FROM tidemark.consistent ORDER BY writer DESC LIMIT 1), 0)"));
  }

  private synchronized <T> Optional<T> follow(Session server, Publication<T> statement)
      throws SQLException {
    WantedObjects objects = wanted(server);
    while (true) {
      Scope evicting = eviction.clearWayFor(server);
      try (evicting) {
        server.execute(BEGIN);
        boolean isOurs = server.queryBoolean(lock);
        Optional<T> outcome = isOurs ? statement.run() : Optional.empty();
        if (!isOurs) {
          server.execute("ROLLBACK");
          return outcome;
        }
        boolean isFinished = make(server, objects);
        server.execute("COMMIT");
        objects.committed();
        eviction.succeeded();
        if (isFinished) {
          return outcome;
        }
      } catch (SQLException e) {
        if (!Database.isLockWait(e)) {
          throw e;
        }
        server.execute("ROLLBACK");
        eviction.blocked();
      }
    }
  }

  /** Returns false if the lock table has no room for the rest. */
  private static boolean make(Session server, WantedObjects objects) throws SQLException {
    server.execute(ReaderEviction.SHORT_LOCK_TIMEOUT);
    Lsn lsn = lsnOf(server);
    objects.advance(new StoredDefinitions(server), lsn);
    objects.send(server);
    return server.queryBoolean(
        "SELECT tidemark_data.follow(?, ?)", lsn.bits(), LockBudget.placeholders(server));
  }
}
