package tidemark.node.status;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.switchover.LsnEra;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Quantity;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.base.terminal.ProgressBar;

/**
 * Waits until a site's readers see an LSN. It queries the site as a reader does, and never the
 * gate, so a server that must refuse readers (rule 7 in ARCHITECTURE.md) does not count, however
 * far it has applied.
 */
public final class LsnWaiter {
  private static final String NO_SUCH_SCHEMA = "3F000";
  private static final long ASK_MILLIS = 10;
  private static final long RETRY_MILLIS = 200;
  private static final long STATUS_MILLIS = 1000;
  private static final long DRAW_NANOS = Duration.ofMillis(100).toNanos();
  private static final int CLOSED_EXPLAINED = 3;
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(5);

  /**
   * SQLSTATEs of temporary failures, such as a refusal by rule 7, or Tidemark not being installed
   * yet.
   */
  private static final Set<String> TEMPORARY_ERRORS =
      Set.of("40001", NO_SUCH_SCHEMA, "42883", "42P01", "53300");

  private static final String UNCONFIRMED =
      "The replica has reached the LSN, but Tidemark has yet to confirm that it follows the source.";

  private final Site site;
  private final Supplier<Optional<Config>> replicator;
  private final Signal changed = new Signal();
  private final AtomicReference<Optional<Lsn>> seen = new AtomicReference<>(Optional.empty());
  private volatile String refusal = "The replica has not answered.";
  private volatile Optional<DatabaseUri> answering = Optional.empty();
  private volatile Optional<Status> status = Optional.empty();

  private LsnWaiter(Site site, Supplier<Optional<Config>> replicator) {
    this.site = site;
    this.replicator = replicator;
  }

  /** The {@code replicator}, once it can be found, is asked for the reason if the wait is long. */
  public static LsnWaiter at(Site site, Supplier<Optional<Config>> replicator) {
    return new LsnWaiter(site, replicator);
  }

  /** Returns the consistent LSN that covers the target, or nothing if the time runs out. */
  public Optional<Lsn> await(Lsn target, Optional<Duration> limit) throws Exception {
    long began = System.nanoTime();
    try (Scope scope = new Scope();
        ProgressBar bar = new ProgressBar()) {
      site.readerEndpoints().forEach(uri -> scope.spawn("asking", () -> keepAsking(scope, uri)));
      scope.spawn("status", this::keepPollingStatus);
      for (Optional<Lsn> first = Optional.empty(); ; changed.await(DRAW_NANOS)) {
        Optional<Lsn> now = seen.get();
        long waited = System.nanoTime() - began;
        first = first.or(() -> now);
        if (now.filter(lsn -> lsn.covers(target)).isPresent()) {
          return now;
        } else if (scope.hasEnded()) {
          scope.join();
        } else if (limit.filter(time -> waited > time.toNanos()).isPresent()) {
          return Optional.empty();
        } else if (waited > 5 * DRAW_NANOS) {
          bar.update(fraction(first, now, target), explain(target));
        }
      }
    }
  }

  /**
   * After {@link #await}: waits for word that the source is the one that is followed, and so that
   * the LSN was one of its history.
   */
  public void requireFollowedSource(Optional<Duration> limit) {
    Database database = Database.replica(answering.orElseThrow());
    long began = System.nanoTime();
    for (boolean hasSaidSo = false; ; hasSaidSo = true) {
      try (Scope scope = new Scope()) {
        Session session = database.open(scope, "wait").withNetworkTimeout(Duration.ofMinutes(1));
        // A replica that has yet to be upgraded lacks it.
        if (session.queryBoolean("SELECT to_regproc('tidemark.is_wait_confirmed') IS NOT NULL")) {
          session.call("CALL tidemark.wait_for_lsn('0/0', '2 s')");
        }
        return;
      } catch (SQLException e) {
        if (!"57014".equals(e.getSQLState())) {
          throw unconfirmed(Database.firstLine(e));
        } else if (limit.filter(time -> System.nanoTime() - began > time.toNanos()).isPresent()) {
          throw unconfirmed(UNCONFIRMED);
        } else if (!hasSaidSo) {
          System.err.println(UNCONFIRMED);
        }
      }
    }
  }

  private static ProblemException unconfirmed(String reason) {
    return new ProblemException("the wait cannot be confirmed", reason, "See \"tidemark status\".");
  }

  /** Describes how far the site is, and what it is waiting for. */
  public String explain(Lsn target) {
    Optional<Status.Wait> wait =
        status.map(
            known ->
                known.site(site.name()).map(Status.Site::waitingFor).orElse(known.waitingFor()));
    String position =
        seen.get()
            .map(
                lsn ->
                    "At %s, %s to go."
                        .formatted(
                            lsn, Quantity.showBytes(Math.max(0, target.bits() - lsn.bits()))))
            .orElse(wait.isPresent() ? "" : refusal);
    List<String> parts =
        new ArrayList<>(List.of(position, wait.map(StatusSummary::reason).orElse("")));
    status
        .flatMap(this::closedIn)
        .ifPresent(closed -> parts.addAll(closed.details(CLOSED_EXPLAINED)));
    return String.join(" ", parts).strip();
  }

  /**
   * The tables that are closed at an LSN that readers have seen, or at a later one. The gate learns
   * of an LSN a moment after the readers do, so it is polled until it has. Without a gate, its last
   * report to the replica is used.
   */
  public Wholeness closedSince(Lsn reached) throws InterruptedException {
    Optional<Config> config = replicator.get();
    for (long began = System.nanoTime(); config.isPresent(); Thread.sleep(ASK_MILLIS)) {
      Optional<Status.Site> known =
          StatusClient.ask(config.get()).flatMap(all -> all.site(site.name()));
      if (known
          .map(Status.Site::consistentLsn)
          .map(Lsn::parse)
          .filter(lsn -> lsn.covers(reached))
          .isPresent()) {
        return Wholeness.of(known.map(Status.Site::closed));
      } else if (known.isEmpty() || System.nanoTime() - began > NETWORK_TIMEOUT.toNanos()) {
        break;
      }
    }
    try (Scope scope = new Scope()) {
      return StatusTable.wholeness(scope, answering.orElseThrow(), reached);
    } catch (SQLException e) {
      return Database.isDenied(e) ? new Wholeness.Hidden() : new Wholeness.Unknown();
    }
  }

  private Optional<ClosedTables> closedIn(Status known) {
    return known.sites().isEmpty()
        ? Optional.ofNullable(known.closed())
        : known.site(site.name()).map(Status.Site::closed);
  }

  private double fraction(Optional<Lsn> first, Optional<Lsn> now, Lsn target) {
    if (first.isEmpty() || now.isEmpty()) {
      return status.map(Status::copying).map(copying -> copying.percent() / 100.0).orElse(0.0);
    }
    long start = first.get().bits();
    return (double) (now.get().bits() - start) / (double) (target.bits() - start);
  }

  private void keepPollingStatus() throws InterruptedException {
    for (long pause = STATUS_MILLIS / 4; ; pause = STATUS_MILLIS) {
      Thread.sleep(pause);
      Optional<Config> config = replicator.get();
      if (config.isPresent()) {
        status = Optional.of(StatusClient.report(config.get()).status());
      }
    }
  }

  private void keepAsking(Scope parent, DatabaseUri uri) throws InterruptedException {
    Database database = Database.replica(uri);
    AtomicReference<Scope> current = new AtomicReference<>(new Scope());
    parent.own(() -> current.get().close());
    for (; ; Thread.sleep(RETRY_MILLIS)) {
      current.getAndSet(new Scope()).close();
      try {
        keepAsking(database.open(current.get(), "wait").withNetworkTimeout(NETWORK_TIMEOUT), uri);
      } catch (SQLException e) {
        if (!Database.isUnavailable(e)
            && !TEMPORARY_ERRORS.contains(Objects.toString(e.getSQLState()))) {
          throw new ConfigException(List.of(database.cannotUse(e)));
        }
        refusal =
            NO_SUCH_SCHEMA.equals(e.getSQLState())
                ? "The initial sync has yet to begin."
                : Database.firstLine(e).replaceFirst("^[A-Z]+: ", "Not yet: ");
      }
    }
  }

  private void keepAsking(Session session, DatabaseUri uri)
      throws SQLException, InterruptedException {
    for (; ; Thread.sleep(ASK_MILLIS)) {
      Lsn lsn = LsnEra.position(session.lsn("SELECT tidemark.consistent_lsn()::text"));
      answering = Optional.of(uri);
      Optional<Lsn> before = seen.getAndUpdate(known -> Optional.of(known.orElse(lsn).max(lsn)));
      if (!before.equals(seen.get())) {
        changed.raise();
      }
    }
  }
}
