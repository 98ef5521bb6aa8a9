package tidemark.node.command.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.terminal.ProgressBar;
import tidemark.node.bootstrap.setup.ClonedReplicaCheck;
import tidemark.node.bootstrap.setup.FullResync;
import tidemark.node.bootstrap.setup.FullResyncRequest;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.SourcePositionCheck;
import tidemark.node.command.topology.FirstSite;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;
import tidemark.node.role.LocalNodes;
import tidemark.node.status.ClosedTables;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.StatusText;

/** The command's side of {@link FullResync}: it makes the request, and waits for the resync. */
final class FullResyncRun {
  private static final Duration LOOK = Duration.ofSeconds(3);
  private static final int LOOKS_AT_CLOSED_TABLE = 3;
  private static final long POLL_MILLIS = 250;

  private final Config found;
  private final Optional<FirstSite> newFirstSite;

  /** As it is once the request has been made. */
  private final Config config;

  /** A {@code run} that is restarted meanwhile has a new port. */
  private final Supplier<Optional<Config>> replicator;

  /** Present once stopped nodes run in this process. */
  private volatile Optional<Config> runsHere = Optional.empty();

  /** The last floor of the request that was compared with the source's WAL. */
  private volatile Lsn checkedFloor = Lsn.ZERO;

  private volatile List<String> pendingSites = List.of();

  FullResyncRun(Config found, Supplier<Optional<Config>> replicator) {
    this.found = found;
    newFirstSite = FirstSite.toReplace(found);
    config = newFirstSite.map(first -> first.applyTo(found)).orElse(found);
    this.replicator = () -> runsHere.or(replicator);
  }

  void request(ConfirmationPrompt confirmation) throws Exception {
    if (!(config.source() instanceof DatabaseUri)) {
      throw new ConfigException("only a PostgreSQL source can be resynced", "", "");
    }
    Optional<Status> status = status();
    Lsn queued = SourcePositionCheck.queued(status);
    if (status.filter(now -> now.state() == Status.State.PAUSED).isPresent()) {
      throw new ProblemException("the replica is paused", "", "Run \"tidemark resume\" first.");
    }
    Database replica = Database.replica(config.replica());
    try (Scope scope = new Scope()) {
      Session first = replica.open(scope, "resync");
      Optional<Problem> promoted = PromotedCheck.problem(first, config.replica());
      if (promoted.isPresent()) {
        throw new ProblemException(List.of(promoted.get()));
      } else if (new Installation(first).stored().isEmpty()) {
        throw new ProblemException(
            "nothing has been copied to " + config.replica() + " yet",
            "",
            "Start Tidemark. If that database is new, list a fully synced copy as the first of its shard.");
      }
      new ClonedReplicaCheck(config, Source.of(config)).checkUnlessFed(new Installation(first));
      new FullResync(config).check(first, queued);
      String sourceRun = sourceRun(scope);
      Lsn sourceLimit =
          new FullResync(config).commitLimit(Setup.on(new Installation(first))).orElse(Lsn.ZERO);
      if (status().isEmpty() && isPauseNoted(scope, first)) {
        throw new ProblemException(
            "the replica is paused", "", "Start Tidemark, and run \"tidemark resume\" first.");
      }
      if (newFirstSite.isPresent()) {
        System.err.printf(
            "Site %s has been promoted, and is not touched. Site %s becomes the first.%n",
            found.sites().get(0).name(), config.sites().get(0).name());
      }
      confirmation.ask(
          "Replace all the replica's rows with the source's? Readers are refused until that is done, and the replica needs room for both.",
          "nothing was changed");
      if (newFirstSite.isPresent()) {
        newFirstSite.get().record(found, status.isPresent());
      }
      FullResyncRequest.makeByOperator(first, queued, sourceRun, sourceLimit);
    } catch (SQLException e) {
      throw new ProblemException(List.of(replica.cannotUse(e)));
    }
  }

  private String sourceRun(Scope scope) {
    Source source = Source.of(config);
    try {
      return source.started(scope);
    } catch (SQLException e) {
      throw new ProblemException(List.of(source.cannotUse(e)));
    }
  }

  /** The source's note is all that tells of a pause while Tidemark is stopped. */
  private boolean isPauseNoted(Scope scope, Session first) throws SQLException {
    Optional<Setup> setup = Setup.on(new Installation(first));
    if (setup.isEmpty()) {
      return false;
    }
    try {
      Source source = Source.of(config);
      Optional<SourceNotes> notes = source.notes(scope, setup.get().slot());
      if (notes.isEmpty() || notes.get().pause().isEmpty()) {
        return false;
      }
      Lsn released = source.released(scope, setup.get().slot());
      return config.copies().stream().noneMatch(copy -> isKnownToBeBelow(scope, copy, released));
    } catch (IOException | SQLException | ProblemException e) {
      return false; // A resync is the remedy for a lost slot, and damaged objects on the source.
    }
  }

  /** Tidemark may then be unable to start, and so to be resumed. */
  private static boolean isKnownToBeBelow(Scope scope, Copy copy, Lsn released) {
    try {
      return !Installation.open(scope, copy.uri(), "resync").applied().covers(released);
    } catch (SQLException | ProblemException e) {
      return false;
    }
  }

  /**
   * Returns the LSN of the resync once readers see it. Stopped nodes are run in this process
   * meanwhile, if they are all on this machine. Otherwise the result is empty, and the resync
   * happens when they start.
   */
  Optional<Lsn> await() throws Exception {
    try (Scope scope = new Scope()) {
      if (status().isEmpty()) {
        if (!LocalNodes.areAllHere(config)) {
          return Optional.empty();
        }
        LocalNodes.Started local = LocalNodes.start(scope, config);
        runsHere = local.names().isEmpty() ? Optional.empty() : Optional.of(local.config());
        local
            .names()
            .forEach(name -> System.err.println("running the stopped node " + name + " meanwhile"));
      }
      scope.runInterruptibly("resync", this::awaitCopies);
      Lsn start =
          fulfilled()
              .orElseThrow(() -> new IOException("the replica has just become unreachable"))
              .start();
      scope.runInterruptibly("resync", () -> awaitFirstSite(start));
      scope.runInterruptibly(
          "resync", () -> pendingSites = SiteWait.pending(config.sites(), replicator, start));
      return Optional.of(start);
    }
  }

  /** After {@link #await}: the sites that stand still, and do not show the resync yet. */
  List<String> pendingSites() {
    return pendingSites;
  }

  /** Fails if the site waits for a table that the sync has left closed, and that stays so. */
  private void awaitFirstSite(Lsn start) throws Exception {
    Site site = config.sites().get(0);
    LsnWaiter waiter = LsnWaiter.at(site, replicator);
    for (int stuck = 0; waiter.await(start, Optional.of(LOOK)).isEmpty(); ) {
      Optional<ClosedTables> closed =
          status()
              .flatMap(all -> all.site(site.name()))
              .map(Status.Site::closed)
              .filter(it -> site.waitsForClosedTables())
              .filter(
                  it ->
                      it.tables().stream()
                          .anyMatch(each -> each.awaited() && each.needsOperator()));
      stuck = closed.isPresent() ? stuck + 1 : 0;
      if (stuck == LOOKS_AT_CLOSED_TABLE) {
        throw new ProblemException(
            "the tables have been copied, but site %s waits for some that are closed"
                .formatted(site.name()),
            String.join("\n", closed.get().details(StatusText.USUAL_ROWS)),
            "Fix or exclude those. The site then opens, without another resync.");
      }
    }
  }

  private void awaitCopies() throws InterruptedException {
    try (ProgressBar bar = new ProgressBar()) {
      while (fulfilled()
          .filter(setup -> config.copies().stream().noneMatch(copy -> lacks(copy, setup)))
          .isEmpty()) {
        Optional<Status> now = status();
        if (now.filter(it -> it.state() == Status.State.PAUSED).isPresent()) {
          withdrawForPause();
        }
        bar.update(
            now.map(Status::copying).map(copying -> copying.percent() / 100.0).orElse(0.0),
            now.map(Status::summary)
                .orElse("Tidemark is not running. The resync continues when Tidemark starts."));
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  /** Nodes that were stopped may know of a pause that the source no longer tells of. */
  private void withdrawForPause() {
    try (Scope scope = new Scope()) {
      if (FullResyncRequest.withdraw(Database.replica(config.replica()).open(scope, "resync"))) {
        throw new ProblemException(
            "the replica is paused",
            "The request has been withdrawn, and nothing was changed.",
            "With Tidemark running, run \"tidemark resume\" first.");
      }
    } catch (SQLException e) {
      // The next look tries again.
    }
  }

  private Optional<Status> status() throws InterruptedException {
    Optional<Config> now = replicator.get().filter(again -> !again.members().isEmpty());
    return now.isPresent() ? StatusClient.ask(now.get()) : Optional.empty();
  }

  /** The new {@link Setup}, once the first shard's first copy has it. */
  private Optional<Setup> fulfilled() {
    try (Scope scope = new Scope()) {
      Installation first = Installation.open(scope, config.replica(), "resync");
      Optional<FullResyncRequest> pending = FullResyncRequest.on(first.session());
      if (pending.isPresent() && !checkedFloor.covers(pending.get().floor())) {
        // Nodes that were stopped have added what their queues know.
        checkedFloor = pending.get().floor();
        new FullResync(config).checkFloor(checkedFloor);
      }
      if (FullResyncRequest.wasDropped(first.session())) {
        throw new ProblemException(
            "the request has been dropped, and no resync was done",
            "The server of %s has restarted, so the request could have come back with a backup."
                .formatted(config.replica()),
            "Run \"tidemark resync --all\" again.");
      }
      return pending.isPresent() ? Optional.empty() : Setup.on(first);
    } catch (SQLException e) {
      return Optional.empty(); // The status says so.
    }
  }

  /** Whether the copy still lacks the new setup. A copy that is down is not waited for. */
  private static boolean lacks(Copy copy, Setup setup) {
    try (Scope scope = new Scope()) {
      Installation each = Installation.open(scope, copy.uri(), "resync");
      return each.stored().isPresent()
          && Setup.on(each).filter(own -> own.queues() == setup.queues()).isEmpty();
    } catch (SQLException e) {
      return false;
    }
  }
}
