package tidemark.node.command.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.schema.ClosureReason;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Site;
import tidemark.node.status.ClosedTables;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.Wholeness;

/** Waits until the readers of every site see a resync, for as long as that site makes progress. */
final class SiteWait {
  private static final Duration LOOK = Duration.ofSeconds(3);
  private static final long POLL_MILLIS = 250;
  private static final int LOOKS_WITHOUT_PROGRESS = 3;
  private static final Set<Status.State> MOVING =
      Set.of(Status.State.FOLLOWING, Status.State.DEGRADED, Status.State.BEHIND);

  private SiteWait() {}

  /** For a resync of all tables, which leaves out those that no site can have. */
  static List<String> pending(List<Site> sites, Supplier<Optional<Config>> replicator, Lsn lsn)
      throws Exception {
    return await(
        sites,
        replicator,
        lsn,
        table -> table.cause().equalsIgnoreCase(ClosureReason.Cause.REPLICA_FAILED.name()));
  }

  static List<String> pending(
      List<Site> sites, Supplier<Optional<Config>> replicator, Lsn lsn, List<String> tables)
      throws Exception {
    return await(sites, replicator, lsn, table -> tables.contains(table.name()));
  }

  /**
   * Returns the sites that stand still below the LSN, other than those that have been promoted.
   * Fails if one has reached it, and needs an operator for a requested table.
   */
  private static List<String> await(
      List<Site> sites,
      Supplier<Optional<Config>> replicator,
      Lsn lsn,
      Predicate<ClosedTables.Table> isRequested)
      throws Exception {
    List<Problem> failures = new ArrayList<>();
    List<String> pending = new ArrayList<>();
    for (Site site : sites) {
      LsnWaiter waiter = LsnWaiter.at(site, replicator);
      Optional<Lsn> reached = waiter.await(lsn, Optional.of(LOOK));
      for (int still = 0; reached.isEmpty(); reached = waiter.await(lsn, Optional.of(LOOK))) {
        Status.State state = stateOf(site, replicator.get());
        still = MOVING.contains(state) ? 0 : still + 1;
        if (state == Status.State.PROMOTED) {
          break;
        } else if (still == LOOKS_WITHOUT_PROGRESS) {
          pending.add(site.name());
          break;
        }
      }
      if (reached.isPresent()
          && waiter.closedSince(reached.get()) instanceof Wholeness.Closed closed) {
        closed.tables().tables().stream()
            .filter(isRequested)
            .filter(ClosedTables.Table::needsOperator)
            .forEach(
                table ->
                    failures.add(
                        new Problem(
                            "cannot resync %s at site %s".formatted(table.name(), site.name()),
                            table.reason(),
                            table.fix())));
      }
    }
    if (!failures.isEmpty()) {
      throw new ProblemException(failures);
    }
    return pending;
  }

  /** Like {@link #pending}, but a site that waits for a resync does not count as standing still. */
  static List<String> pendingAfterResyncs(
      List<Site> sites, Supplier<Optional<Config>> replicator, Lsn lsn) throws Exception {
    List<String> pending = pending(sites, replicator, lsn);
    while (!pending.isEmpty() && awaitResyncs(sites, replicator)) {
      pending = pending(sites, replicator, lsn);
    }
    return pending;
  }

  /** Waits while a site has a closed table that opens by itself. Returns whether one had. */
  static boolean awaitResyncs(List<Site> sites, Supplier<Optional<Config>> replicator)
      throws InterruptedException {
    boolean hasWaited = false;
    for (Site site : sites) {
      while (statusOf(site, replicator.get()).filter(SiteWait::isResyncing).isPresent()) {
        if (!hasWaited) {
          System.err.println("waiting for a resync; see \"tidemark status\"");
        }
        hasWaited = true;
        Thread.sleep(POLL_MILLIS);
      }
    }
    return hasWaited;
  }

  /** Not if anything else holds the site, since the resync would then never arrive. */
  private static boolean isResyncing(Status.Site site) {
    if (site.closed() == null) {
      return false;
    }
    List<ClosedTables.Table> tables = site.closed().tables();
    return !tables.stream().allMatch(ClosedTables.Table::needsOperator)
        && (MOVING.contains(site.state())
            || (site.waitingFor() != null
                && site.waitingFor().cause() == Status.Cause.CLOSED_TABLE
                && tables.stream().noneMatch(each -> each.awaited() && each.needsOperator())));
  }

  /** What follows "Done". */
  static String exception(List<String> pending) {
    return pending.isEmpty()
        ? "."
        : ", except at site %s; see \"tidemark status\".".formatted(String.join(", ", pending));
  }

  private static Status.State stateOf(Site site, Optional<Config> config)
      throws InterruptedException {
    return statusOf(site, config).map(Status.Site::state).orElse(Status.State.DOWN);
  }

  private static Optional<Status.Site> statusOf(Site site, Optional<Config> config)
      throws InterruptedException {
    Optional<Status> status = config.isEmpty() ? Optional.empty() : StatusClient.ask(config.get());
    return status.flatMap(all -> all.site(site.name()));
  }
}
