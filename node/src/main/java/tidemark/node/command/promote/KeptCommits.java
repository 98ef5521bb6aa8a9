package tidemark.node.command.promote;

import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.keeper.KeeperQuorum;
import tidemark.core.keeper.KeeperReport;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.keeper.KeeperClient;
import tidemark.node.io.keeper.KeeperNames;
import tidemark.node.io.keeper.TailProgress;
import tidemark.node.io.replica.Installation;
import tidemark.node.role.LocalNodes;
import tidemark.node.status.PauseClient;
import tidemark.node.status.TailClient;

/**
 * The keepers' part in a promotion without the source: it fences them, has the tail queued, and
 * says whether every acknowledged commit is there. If not, it fails while the site is still a
 * replica, unless the operator has accepted that. Without keepers it does nothing.
 */
final class KeptCommits {
  static final String ALL_THERE =
      "Every commit that the source has acknowledged is there, as far as keepers can know. They cannot vouch for a session that turned synchronous_commit off itself or had its wait cancelled, for a setting that was weakened while they could not see it, or for what the source lost in an earlier failover.";

  private static final String NOT_ALL_THERE = "WARNING: acknowledged commits may be missing: ";
  private static final long POLL_MILLIS = 50;

  /** A keeper that has just started has yet to hear from its disk's witnesses. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration START_TIMEOUT = Duration.ofSeconds(40);

  /** After a blackout the queues have to recover first, which shows no progress. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(3);

  /** Queues that take nothing for this long are not just slow. */
  private static final Duration FULL_QUEUES = Duration.ofSeconds(2);

  private final PromotionRequest request;
  private final ProgressListener listener;
  private final boolean isOn;
  private final Set<Problem> doubts = new LinkedHashSet<>();
  private Optional<TailProgress> tail = Optional.empty();

  KeptCommits(PromotionRequest request, ProgressListener listener) {
    this.request = request;
    this.listener = listener;
    isOn = request.sourceLost() && request.config().filter(it -> it.keepWal().isOn()).isPresent();
  }

  /** The promotion's own commits would hang on such a server, and then its clients'. */
  static void requireNoneAwaited(ReachableServers site) throws SQLException {
    for (SiteServer server : site.servers()) {
      Optional<Problem> awaited = KeeperNames.awaitedOn(server.session(), server.uri());
      if (awaited.isPresent()) {
        throw new ProblemException(List.of(awaited.get()));
      }
    }
  }

  /** What the operator has to agree to; empty without keepers. */
  Optional<String> consequence() {
    return Optional.of(
            "The keepers will be fenced for good. If the source still runs, its commits then hang.")
        .filter(unused -> isOn);
  }

  /** For a promotion that cannot use the queues. Returns the notes for its report. */
  List<String> withoutQueues() {
    if (isOn) {
      doubts.add(new Problem("the keepers' WAL cannot be applied without the queues", "", ""));
    }
    return verdict("Nothing was changed.");
  }

  /** For a dry run. Keepers that are stopped count as lost, although a promotion may run them. */
  List<String> forecast() throws InterruptedException {
    if (isOn) {
      KeeperClient keepers = new KeeperClient(request.config().orElseThrow());
      doubts.addAll(keepers.ask(some -> false).doubts());
    }
    return doubts.isEmpty() ? consequence().stream().toList() : verdict("");
  }

  /** Fences the keepers of the running replicator, and returns once the queues have their WAL. */
  void queueTail(LocalNodes.Started nodes, ReachableServers site, ReplicationDrain drain)
      throws SQLException, InterruptedException {
    if (!isOn) {
      return;
    }
    Config config = nodes.config();
    Installation copy = new Installation(site.best().shards().get(0).session());
    String system = Setup.on(copy).orElseThrow().slot().system();
    Predicate<KeeperQuorum> isEnough = some -> some.of(system).doubts().isEmpty();
    KeeperClient keepers = new KeeperClient(config);
    // Before the fence, since a refusal should leave a source that still runs as it is.
    List<Problem> early = awaitQuorum(keepers, nodes, isEnough).of(system).doubts();
    if (!early.isEmpty() && !isLossAccepted()) {
      throw refusal(early, "Nothing was changed.");
    }
    KeeperQuorum fenced = keepers.fence(isEnough).of(system).fenced();
    listener.say(
        "fenced %d of %d keepers, whose WAL ends at %s"
            .formatted(fenced.reports().size(), fenced.keepers().size(), fenced.end()));
    doubts.addAll(fenced.doubts());
    tail = awaitTail(config, fenced, drain);
    if (tail.isEmpty()) {
      doubts.add(
          new Problem(
              "capture has not queued the keepers' WAL",
              "",
              "See the nodes' logs, and run this command again."));
    } else if (!tail.get().doubt().isEmpty() || !tail.get().read().covers(fenced.end())) {
      doubts.add(
          new Problem(
              "the keepers' WAL up to %s has been queued only up to %s"
                  .formatted(fenced.end(), tail.get().queued()),
              tail.get().doubt(),
              ""));
    }
    // A source that still runs may have been told meanwhile to wait for them no more.
    for (KeeperReport now : keepers.ask(some -> !some.reports().isEmpty()).reports()) {
      if (fenced.reports().stream()
          .anyMatch(then -> then.name().equals(now.name()) && !then.rule().equals(now.rule()))) {
        doubts.addAll(KeeperQuorum.weaknesses(fenced.keepers(), now.rule()));
      }
    }
  }

  /** Waits for the keepers that this command has started, and then a little for a quorum. */
  private static KeeperQuorum awaitQuorum(
      KeeperClient keepers, LocalNodes.Started nodes, Predicate<KeeperQuorum> isEnough)
      throws InterruptedException {
    List<String> started =
        KeeperNames.nodes(nodes.config()).stream()
            .map(NodeConfig::name)
            .filter(nodes.names()::contains)
            .map(node -> KeeperNames.of(nodes.config(), node))
            .toList();
    long began = System.nanoTime();
    for (long upNanos = began; ; Thread.sleep(POLL_MILLIS)) {
      KeeperQuorum quorum = keepers.ask(isEnough);
      long now = System.nanoTime();
      if (!quorum.answering().containsAll(started) && now - began < START_TIMEOUT.toNanos()) {
        upNanos = now;
      } else if (isEnough.test(quorum)
          || quorum.reports().stream().allMatch(KeeperReport::current)
          || now - upNanos > WITNESS_TIMEOUT.toNanos()) {
        return quorum;
      }
    }
  }

  /** Empty if capture makes no progress. */
  private Optional<TailProgress> awaitTail(
      Config config, KeeperQuorum fenced, ReplicationDrain drain)
      throws SQLException, InterruptedException {
    Message.TailRequest asked =
        new Message.TailRequest(new SecureRandom().nextLong(), fenced.answering());
    long furthest = 0;
    boolean hasResumed = false;
    for (long movedNanos = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      TailProgress now = TailClient.ask(config, asked).orElse(TailProgress.STARTING);
      // Capture begins again if a keeper fails it, which is no progress.
      long sum = now.read().bits() + now.queued().bits();
      if (now.done()) {
        return Optional.of(now);
      } else if (sum > furthest) {
        furthest = sum;
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > STALL_TIMEOUT.toNanos()) {
        return Optional.empty();
      }
      if (now.throttled() && !hasResumed) {
        PauseClient.resumeForPromotion(config, "");
        hasResumed = true;
      } else if (now.throttled()
          && System.nanoTime() - movedNanos > FULL_QUEUES.toNanos()
          && !drain.makeRoom(request.choice())) {
        return Optional.of(
            new TailProgress(true, fenced.end(), fenced.end(), false, "", List.of()));
      }
    }
  }

  /** Present once the tail is queued. Nothing can follow it. */
  Optional<Lsn> endOfQueues() {
    return tail.map(TailProgress::queued);
  }

  /** For a site that is to be promoted at this LSN. Returns the notes for the report. */
  List<String> at(Lsn end) {
    if (!isOn) {
      return List.of();
    }
    List<String> notes = new ArrayList<>(tail.map(TailProgress::notes).orElse(List.of()));
    boolean isShort = tail.filter(it -> !end.covers(it.queued())).isPresent();
    if (isShort && !request.choice().atLastWhole()) {
      doubts.add(
          new Problem(
              "the site has the keepers' WAL only up to " + end, "", "Run this command again."));
    }
    List<String> verdict = verdict("The keepers are fenced, and the site is still a replica.");
    if (!doubts.isEmpty()) {
      notes.addAll(0, verdict);
    } else if (isShort) {
      notes.add(0, NOT_ALL_THERE + "--at-last-whole has left out those above %s.".formatted(end));
    } else if (!request.choice().without().isEmpty()) {
      notes.add(0, NOT_ALL_THERE + "those in the tables that --without-table has left out.");
    } else {
      notes.add(0, ALL_THERE);
    }
    return notes;
  }

  private List<String> verdict(String state) {
    if (!doubts.isEmpty() && !isLossAccepted()) {
      throw refusal(doubts, state);
    }
    return doubts.stream()
        .map(doubt -> (NOT_ALL_THERE + doubt.message() + ". " + doubt.detail()).strip())
        .toList();
  }

  private boolean isLossAccepted() {
    return request.config().orElseThrow().accepted().has(Accepted.Kind.LOST_COMMITS);
  }

  private static ProblemException refusal(Collection<Problem> reasons, String state) {
    Problem summary =
        new Problem(
            "commits that the source has acknowledged may be missing",
            state,
            "To promote all the same, add: --accept " + Accepted.Kind.LOST_COMMITS.entry());
    return new ProblemException(Stream.concat(reasons.stream(), Stream.of(summary)).toList());
  }
}
