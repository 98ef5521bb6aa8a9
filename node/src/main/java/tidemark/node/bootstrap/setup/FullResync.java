package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.ReceivedWalExtent;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;

/**
 * {@code tidemark resync --all}: repeats the initial sync into the existing databases, with a new
 * slot and new queues. It is the way to recover when the WAL can no longer be followed.
 *
 * <p>The command leaves a {@link FullResyncRequest} on the first copy. The capture leader sees it,
 * and removes the {@link Setup} from ZooKeeper. Every role then restarts and waits for a new {@code
 * Setup}, which {@link ClusterBootstrap} creates as it did the first. Each step can be repeated.
 */
public final class FullResync {
  private static final Logger LOG = LoggerFactory.getLogger(FullResync.class);
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(5);

  private final Config config;
  private final Source source;

  public FullResync(Config config) {
    this.config = config;
    source = Source.of(config);
  }

  /**
   * Changes nothing, and fails if the tables could not be copied now.
   *
   * @param queued readers may have seen this LSN, whatever the copies say
   */
  public void check(Session first, Lsn queued) throws SQLException {
    checked(first, Optional.empty(), queued);
  }

  /** Fails if the source answers, and a resync would move the consistent LSN backward. */
  public void checkFloor(Lsn floor) {
    try (Scope scope = new Scope()) {
      checkNotBehind(source.positionProbe(scope, "").read().flushed(), floor);
    } catch (IOException | SQLException e) {
      // The resync waits for the source, and checks this itself.
    }
  }

  /**
   * The source's note of commits for a set-up, which falls only in a restore. Empty if it cannot be
   * read: a resync is the remedy for damaged objects too.
   */
  public Optional<Lsn> commitLimit(Optional<Setup> setup) {
    try (Scope scope = new Scope()) {
      Optional<SourceNotes> notes =
          setup.isEmpty() ? Optional.empty() : source.notes(scope, setup.get().slot());
      return notes.isEmpty()
          ? Optional.empty()
          : Optional.of(
              notes
                  .get()
                  .read(SourceNotes.Note.COMMIT_LIMIT)
                  .max(setup.get().plans().get(0).since()));
    } catch (SQLException | ProblemException e) {
      return Optional.empty();
    }
  }

  /** Whether the source has not restarted since capture accepted it, and so is past the queues. */
  public boolean isSourceAdmitted(ZooKeeperSession zooKeeper) throws Exception {
    Optional<Setup> present = Setup.read(zooKeeper);
    Optional<VerifiedSourceRecord> verified = VerifiedSourceRecord.read(zooKeeper);
    try (Scope scope = new Scope()) {
      return present.isPresent()
          && verified.isPresent()
          && source
              .wal(scope, present.get().slot())
              .incarnation()
              .equals(verified.get().incarnation());
    }
  }

  /** Discards the current {@link Setup}, if a full resync has been requested and is possible. */
  public void discardSetup(
      Session first, Lsn queued, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    // Read in this order. A request is fulfilled before its new Setup is stored, so the Setup read
    // here cannot be the result of the pending request.
    Optional<Setup> present = Setup.read(zooKeeper);
    if (present.isPresent()) {
      dropFulfilledRequests(present);
    }
    if (present.isPresent() && FullResyncRequest.on(first).isPresent()) {
      Lsn floor =
          VerifiedSourceRecord.read(zooKeeper)
              .map(record -> record.knownCommit().commit().lsn().max(record.copied()))
              .orElse(Lsn.ZERO)
              .max(queued);
      // First, so that a command that waits for the resync learns why it does not begin.
      new FullResyncRequest(false, floor, Optional.empty()).save(first);
      checked(first, present, floor).save(first);
      LOG.info(
          "discarding slot {} and the queues, to resync all tables", present.get().slot().name());
      new QueueSuccession(zooKeeper, leadership).discard(present.get());
    }
  }

  /**
   * Discards a {@link Setup} that has come back with an old disk, from before a resync that the
   * first copy has finished. {@link ClusterBootstrap} then makes new queues for that copy's slot.
   */
  public void discardOutdatedSetup(Session first, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    // Read in this order. A resync discards the earlier Setup before a copy gets the later one.
    Optional<Setup> later = Setup.on(new Installation(first));
    Optional<Setup> present = Setup.read(zooKeeper);
    if (later.isPresent()
        && present.isPresent()
        && later.get().id().equals(present.get().id())
        && later.get().slot().attempt() > present.get().slot().attempt()
        && !StoredDirection.outdates(zooKeeper, present.get())
        && hasLostSlot(present.get())) {
      LOG.warn("the queues are older than the last resync, so they are rebuilt from the source");
      new QueueSuccession(zooKeeper, leadership).discard(present.get());
    }
  }

  void dropFulfilledRequests(Optional<Setup> present) {
    for (Copy copy : ClusterBootstrap.firstCopies(config)) {
      try (Scope scope = new Scope()) {
        dropFulfilledRequest(copy, Installation.open(scope, copy.uri(), "check"), present);
      } catch (SQLException e) {
        // No resync begins without this copy.
      }
    }
  }

  /**
   * A backup that was taken during a resync has its request. The set-up that followed tells, until
   * a rebuild gives the copy that one too.
   */
  public void dropFulfilledRequest(Copy copy, Installation installation, Optional<Setup> present)
      throws SQLException {
    Session session = installation.session();
    if (installation.stored().isEmpty() || !FullResyncRequest.isInherited(session)) {
      return;
    }
    Optional<Setup> replaced =
        Stream.of(
                Setup.on(installation),
                FullResyncRequest.on(session).flatMap(FullResyncRequest::previous))
            .flatMap(Optional::stream)
            .max(Comparator.comparingInt(setup -> setup.slot().attempt()));
    if (replaced.isPresent() && hasSuccessor(replaced.get(), present)) {
      FullResyncRequest.dropInherited(session);
      LOG.warn(
          "copy {} has come back with the request for a resync that has been done already; dropping it",
          copy.name());
    }
  }

  /** A first copy gets the next set-up while the resync may yet be repeated, and proves nothing. */
  private boolean hasSuccessor(Setup replaced, Optional<Setup> present) {
    List<Setup> known = new ArrayList<>(present.stream().toList());
    for (Copy copy : config.copies()) {
      try (Scope scope = new Scope()) {
        if (!ClusterBootstrap.firstCopies(config).contains(copy)) {
          Setup.on(Installation.open(scope, copy.uri(), "check")).ifPresent(known::add);
        }
      } catch (SQLException | ProblemException e) {
        // The admissions keep it when it returns.
      }
    }
    return known.stream()
        .anyMatch(
            it -> it.id().equals(replaced.id()) && it.slot().attempt() > replaced.slot().attempt());
  }

  private boolean hasLostSlot(Setup setup) throws IOException, SQLException {
    try (Scope scope = new Scope()) {
      source.released(scope, setup.slot());
      return false;
    } catch (ConfigException anotherSource) {
      throw anotherSource.asRetryable();
    } catch (ProblemException lost) {
      return true;
    }
  }

  /**
   * Checks that a resync is possible, and returns the request with all that the copies know.
   * Nothing is discarded before this has passed: if the source is gone, an old state is better than
   * none.
   */
  FullResyncRequest checked(Session first, Optional<Setup> present, Lsn queued)
      throws SQLException {
    Optional<Problem> promoted = PromotedCheck.problem(first, config.replica());
    if (promoted.isPresent()) {
      throw new ProblemException(List.of(promoted.get()));
    }
    FullResyncRequest request = buildRequest(present, queued);
    try (Scope scope = new Scope()) {
      if (request.previous().isPresent()) {
        source.tableResyncSource(
            scope, request.previous().get().slot()); // Refuses another database.
        new UndoneSwitchover(config, request.previous().get()).refuseSourceThatIsAReplica(scope);
      }
      List<Problem> problems = new ArrayList<>(source.inspect(scope, true).problems());
      request.previous().ifPresent(setup -> problems.addAll(setup.conflictsWith(config)));
      if (!problems.isEmpty()) {
        throw new ProblemException(problems);
      }
      checkNotBehind(source.positionProbe(scope, "").read().flushed(), request.floor());
      return request;
    } catch (ConfigException e) {
      throw e.asRetryable();
    } catch (IOException | SQLException e) {
      throw new ProblemException(List.of(source.cannotUse(e)));
    }
  }

  /**
   * A shard that is being filled refuses its head's connections. Readers should get 40001 rather
   * than a connection error, so the heads of the first site are closed beforehand.
   */
  void closeHeads(Setup previous) {
    String script =
        Sql.template(
            FullResync.class, "close-head.sql", Map.of("queues", Long.toString(previous.queues())));
    for (DatabaseUri head : config.sites().get(0).heads()) {
      try (Scope scope = new Scope()) {
        Session session =
            new Database("head", head).open(scope, "setup").withNetworkTimeout(HEAD_TIMEOUT);
        session.execute(script);
        Installation.awaitPresentReaders(session);
      } catch (SQLException e) {
        // No answer can be wrong: a shard that has been filled anew refuses this head's LSN.
        LOG.info("could not close the head at {}: {}", head, Database.firstLine(e));
      }
    }
  }

  private FullResyncRequest buildRequest(Optional<Setup> present, Lsn queued) {
    Lsn floor = queued;
    boolean byOperator = false;
    Optional<Setup> previous = present;
    for (Copy copy : config.copies()) {
      Database database = Database.replica(copy.uri());
      try (Scope scope = new Scope()) {
        Session session = database.open(scope, "check");
        Optional<Installation.Stored> stored = new Installation(session).stored();
        if (ClusterBootstrap.firstCopies(config).contains(copy)) {
          new Installation(session).checkNotAnotherShard(copy);
        }
        Optional<FullResyncRequest> request = FullResyncRequest.on(session);
        previous =
            previous
                .or(() -> request.flatMap(FullResyncRequest::previous))
                .or(() -> stored.flatMap(Setup::in));
        floor = floor.max(request.map(FullResyncRequest::floor).orElse(Lsn.ZERO));
        byOperator |=
            ClusterBootstrap.firstCopies(config).contains(copy)
                && request.filter(FullResyncRequest::byOperator).isPresent();
        if (stored.isPresent()) {
          floor =
              floor.max(
                  ReceivedWalExtent.read(session, stored.get().id())
                      .map(ReceivedWalExtent::furthest)
                      .orElse(Lsn.ZERO));
        }
      } catch (SQLException e) {
        if (ClusterBootstrap.firstCopies(config).contains(copy)) {
          throw new ProblemException(List.of(database.cannotUse(e)));
        }
        // Any other copy is rebuilt from its shard's first copy when it returns.
      }
    }
    return new FullResyncRequest(byOperator, floor, previous);
  }

  /** A source that was restored from a backup can be behind the LSN that readers have seen. */
  static void checkNotBehind(Lsn source, Lsn floor) {
    if (!source.covers(floor)) {
      throw new ProblemException(
          "the source's WAL ends below the replica's position",
          "The source is at %s and the replica has reached %s, so a resync would move the consistent LSN backward."
              .formatted(source, floor),
          "Repeat this on the source until its result is above the replica's position, and try again:"
              + " SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal();");
    }
  }
}
