package tidemark.node.command.promote;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.core.routing.Shard;
import tidemark.node.bootstrap.load.FormerStateRestorer;
import tidemark.node.bootstrap.setup.FullResyncRequest;
import tidemark.node.io.replica.ddl.FormerState;

/**
 * The way out for a site that is being filled anew: every copy that has a {@link FormerState} goes
 * back to it.
 */
final class FormerStates {
  private final ReachableServers reachable;
  private final Map<SiteServer, FormerState.Range> former = new LinkedHashMap<>();
  private final Map<SiteServer, FormerState.Range> present = new LinkedHashMap<>();
  private final Set<SiteServer> resyncing = new HashSet<>();

  /** The copies of a waiting site whose shard has no state without a closed table but theirs. */
  private final Set<SiteServer> onlyWhole = new HashSet<>();

  /** Reads the former states that the copies have now. No promotion may have been decided. */
  FormerStates(ReachableServers reachable) throws SQLException {
    this.reachable = reachable;
    for (SiteServer server : reachable.servers()) {
      if (!server.isHead()) {
        new FormerState(server.session()).range().ifPresent(range -> former.put(server, range));
        server
            .contents()
            .map(contents -> new FormerState.Range(contents.collected(), contents.resolved().lsn()))
            .ifPresent(range -> present.put(server, range));
        // Until a request names the set-up that it replaces, the queues are still there.
        if (FullResyncRequest.on(server.session())
            .flatMap(FullResyncRequest::previous)
            .isPresent()) {
          resyncing.add(server);
        }
      }
    }
    findOnlyWhole();
  }

  /** A present state with a closed table is still better than none. */
  private void findOnlyWhole() throws SQLException {
    for (SiteServer copy : former.keySet()) {
      if (new FormerState(copy.session()).isOnlyWholeState() && !hasWholePeer(copy)) {
        onlyWhole.add(copy);
      }
    }
    try {
      if (!onlyWhole.isEmpty()) {
        lsn();
      }
    } catch (ProblemException cannotGoBack) {
      onlyWhole.clear();
    }
  }

  private boolean hasWholePeer(SiteServer copy) throws SQLException {
    for (SiteServer peer : present.keySet()) {
      if (peer.shard().equals(copy.shard())
          && !isLeftBehind(peer, copy)
          && new FormerState(peer.session()).isPresentStateWhole()) {
        return true;
      }
    }
    return false;
  }

  /** A peer of earlier queues never reaches the gate of the copy's, so no promotion takes it. */
  private boolean isLeftBehind(SiteServer peer, SiteServer copy) throws SQLException {
    return present.containsKey(copy)
        && !present.get(peer).resolved().covers(present.get(copy).lowest())
        && queues(peer) != queues(copy);
  }

  private static long queues(SiteServer copy) throws SQLException {
    return copy.session().number("SELECT coalesce(queues, 0) FROM tidemark_data.setup");
  }

  /**
   * A resync of all tables leaves a shard's other copies as they are. But they may be behind what
   * was published, and have no queues to catch up from.
   */
  boolean areNeeded() {
    return former.keySet().stream().anyMatch(this::isNeeded);
  }

  private boolean isNeeded(SiteServer copy) {
    return !hasState(copy.shard())
        || onlyWhole.contains(copy)
        || (resyncing.contains(copy) && !present.containsKey(copy));
  }

  private boolean hasState(Shard shard) {
    return present.keySet().stream().anyMatch(copy -> copy.shard().equals(shard));
  }

  /** One copy of each shard, in order. */
  List<SiteServer> shards() {
    Map<Integer, SiteServer> shards = new TreeMap<>();
    present.keySet().forEach(copy -> shards.put(copy.shard().number(), copy));
    former.keySet().forEach(copy -> shards.put(copy.shard().number(), copy));
    return List.copyOf(shards.values());
  }

  /** If so, the queues that these states followed are gone. */
  boolean isResyncOfAll() {
    return former.keySet().stream().anyMatch(resyncing::contains);
  }

  /** The LSN that the site would go back to. Fails if it could not be promoted there. */
  Lsn lsn() throws SQLException {
    return endings().received().lsn();
  }

  /** For each shard, how far the state that it would go back to reaches. */
  List<ReplacedHeadCheck.Reach> reaches() throws SQLException {
    List<ReplacedHeadCheck.Reach> reaches = new ArrayList<>();
    for (SiteServer copy : endings().shards()) {
      Lsn last =
          former.containsKey(copy)
              ? new FormerState(copy.session()).lastCommit()
              : copy.lastCommit();
      reaches.add(new ReplacedHeadCheck.Reach(copy.shard(), stateOf(copy).resolved(), last));
    }
    return reaches;
  }

  /** Fails if that state lacks a table which the operator has not given up. It changes nothing. */
  void check(PromotionChoice choice) throws SQLException {
    Endings endings = endings();
    List<SiteServer> goingBack = endings.shards().stream().filter(former::containsKey).toList();
    try {
      for (SiteServer copy : goingBack) {
        copy.session().execute("BEGIN");
        new FormerState(copy.session()).restoreBookkeeping();
      }
      UnknownPartitions.check(endings.shards().get(0), endings.choose(choice).lsn(), choice);
    } finally {
      for (SiteServer copy : goingBack) {
        copy.session().execute("ROLLBACK");
      }
    }
  }

  private FormerState.Range stateOf(SiteServer copy) {
    return former.getOrDefault(copy, present.get(copy));
  }

  private Endings endings() throws SQLException {
    Map<Shard, SiteServer> copies = new LinkedHashMap<>();
    for (SiteServer copy : Sets.union(present.keySet(), former.keySet())) {
      copies.merge(
          copy.shard(),
          copy,
          (a, b) -> stateOf(a).resolved().covers(stateOf(b).resolved()) ? a : b);
    }
    Map<Shard, FormerState.Range> furthest = Maps.transformValues(copies, this::stateOf);
    int shards = furthest.keySet().iterator().next().count();
    List<SiteServer> heads = reachable.servers().stream().filter(SiteServer::isHead).toList();
    if (furthest.size() < shards || (shards > 1 && heads.isEmpty())) {
      throw refusal("A head, or every copy of some shard, has no state or does not answer.");
    }
    Lsn reached =
        furthest.values().stream().map(FormerState.Range::resolved).reduce(Lsn.MAX, Lsn::min);
    Lsn needed =
        furthest.values().stream().map(FormerState.Range::lowest).reduce(Lsn.ZERO, Lsn::max);
    for (SiteServer head : heads) {
      needed = needed.max(head.published().lsn());
    }
    if (!reached.covers(needed)) {
      throw refusal(
          "That state reaches only %s, and the site has been at %s.".formatted(reached, needed));
    }
    return new Endings(List.copyOf(copies.values()), needed, new TimedLsn(reached, 0));
  }

  private ProblemException refusal(String detail) {
    List<Problem> problems = new ArrayList<>(reachable.absent());
    problems.add(
        new Problem(
            "the site is being filled anew, and cannot go back to its state from before",
            detail,
            "Bring back the servers that are missing, or let the sync finish."));
    return new ProblemException(problems);
  }

  /**
   * For servers that are fenced. The copies without a state come last, so that the rest is still
   * {@linkplain #areNeeded needed} after an interruption. Among those, the furthest copy is first.
   */
  void restore() throws SQLException {
    List<SiteServer> copies = new ArrayList<>(former.keySet());
    copies.sort(
        Comparator.comparing(this::isNeeded)
            .thenComparing(copy -> former.get(copy).resolved(), Comparator.reverseOrder()));
    for (SiteServer copy : copies) {
      copy.session().withNetworkTimeout(Duration.ZERO);
      copy.begin("going back to the state from before the sync", true);
      new FormerStateRestorer(copy.session(), copy.isBehindHead()).run();
      copy.endWatch();
    }
  }
}
