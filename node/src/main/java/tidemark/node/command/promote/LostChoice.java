package tidemark.node.command.promote;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.promotion.PromotionPhase;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Changes a decision that names a copy which is gone. Only the operator can know that this copy
 * takes no writes. Until a server has been rewound, the promotion decides again. From then on the
 * final LSN stands, and a peer takes the lost copy's place.
 */
public final class LostChoice {
  private static final String NOTE =
      "A copy that had been chosen before was given up. What it has taken as writes is lost. Keep"
          + " it off.";

  private final ReachableServers reachable;
  private final PromotionDecision old;
  private final PromotionInputs begun;

  private LostChoice(ReachableServers reachable, PromotionDecision old) throws SQLException {
    this.reachable = reachable;
    this.old = old;
    begun = reachable.stored("basis", PromotionInputs.class).get(0);
  }

  /** Does nothing if the promotion can go on as it was decided. It may be cut off and repeated. */
  public static void takeBack(List<DatabaseUri> servers, ProgressListener listener)
      throws Exception {
    try (Scope scope = new Scope()) {
      ReachableServers reachable = new ReachableServers(scope, servers, listener);
      List<PromotionDecision> decisions = reachable.stored("decision", PromotionDecision.class);
      List<PromotionDecision> lost = new ArrayList<>();
      for (PromotionDecision decision : decisions) {
        if (ChosenServers.find(reachable, decision).isEmpty()) {
          lost.add(decision);
        }
      }
      if (lost.size() != 1) {
        return;
      }
      LostChoice choice = new LostChoice(reachable, lost.get(0));
      if (reachable.phases().stream().anyMatch(phase -> !phase.isBefore(PromotionPhase.REWOUND))) {
        choice.choosePeers(decisions);
      } else if (decisions.size() == 1) {
        choice.forget();
      }
    }
  }

  private void forget() throws SQLException {
    reachable.check(reachable.best(begun.gate()), begun.gate());
    for (SiteServer server : reachable.servers()) {
      if (!server.phase().isBefore(PromotionPhase.FENCED)) {
        server
            .session()
            .call(
                "UPDATE tidemark.promotion SET decision = NULL, final_lsn = NULL, basis = ?",
                withoutContents(List.of(NOTE)));
      }
    }
  }

  /** What was copied from a stopped source went to the chosen copy. */
  private String withoutContents(List<String> notes) {
    return Json.write(PromotionInputs.ofLostSource(begun.gate(), notes, 0));
  }

  /** {@code stored} may have the result already, from an attempt that was cut off. */
  private void choosePeers(List<PromotionDecision> stored) throws SQLException {
    Map<Integer, SiteServer> shards = new TreeMap<>();
    Map<String, PromotedRole> roles = new HashMap<>();
    Optional<SiteServer> primary = Optional.empty();
    for (SiteServer server : reachable.servers()) {
      if (server.phase().isBefore(PromotionPhase.DECIDED)) {
        server.fence(begun);
      }
      PromotedRole role = old.roles().get(server.token());
      if (role != null) {
        shards.put(server.shard().number(), server);
        roles.put(server.token(), role);
        primary = role == PromotedRole.WHOLE ? Optional.of(server) : primary;
      }
    }
    Set<String> lost = Sets.difference(old.roles().keySet(), roles.keySet()).immutableCopy();
    List<SiteServer> peers = new ArrayList<>();
    for (int shard = 0; shard < old.roles().size(); shard++) {
      if (!shards.containsKey(shard)) {
        SiteServer peer = peerOf(shard);
        peers.add(peer);
        shards.put(shard, peer);
        roles.put(
            peer.token(),
            roles.containsValue(PromotedRole.WHOLE) ? PromotedRole.SHARD : PromotedRole.WHOLE);
      }
    }
    List<SiteServer> chosen = List.copyOf(shards.values());
    reachable.checkOneHistory(chosen);
    Optional<SiteServer> gatherer =
        primary.isPresent() && hasPlan(primary.get()) ? primary : Optional.empty();
    if (primary.isEmpty()) {
      GatheringRoom.on(peers.get(0), chosen).require();
    } else if (gatherer.isPresent() && peers.size() > 1) {
      throw refusal("The rows that are yet to be gathered were on several copies that are gone.");
    }
    List<String> notes = new ArrayList<>(old.notes());
    notes.add(NOTE);
    PromotionDecision next = new PromotionDecision(old.finalLsn(), old.micros(), roles, notes);
    if (!List.of(old, next).containsAll(stored)) {
      return; // The promotion says that they have been promoted apart.
    }
    for (SiteServer server : reachable.servers()) {
      Session session = server.session();
      session.execute("BEGIN");
      server.record(next);
      if (primary.isEmpty()) {
        session.call("UPDATE tidemark.promotion SET basis = ?", withoutContents(List.of()));
      } else if (gatherer.equals(Optional.of(server))) {
        session.call(
            "UPDATE tidemark.gathering SET shard = ? WHERE shard = ?",
            peers.get(0).token(),
            lost.iterator().next());
      }
      session.execute("COMMIT");
    }
  }

  private static boolean hasPlan(SiteServer server) throws SQLException {
    return !server.phase().isBefore(PromotionPhase.PLANNED);
  }

  /** The other shards may have changed their parts of a closed table, so it must have none. */
  private SiteServer peerOf(int shard) throws SQLException {
    Lsn end = old.finalLsn();
    for (SiteServer copy : reachable.servers()) {
      if (!copy.isHead()
          && copy.shard().number() == shard
          && copy.phase().isBefore(PromotionPhase.REWOUND)
          && copy.contents()
              .filter(has -> has.resolved().lsn().covers(end) && end.covers(has.collected()))
              .isPresent()
          && copy.closed(end).isEmpty()) {
        return copy;
      }
    }
    throw refusal(
        "Other shards have been taken back to %s, and no copy of shard %d has all its tables as they were there."
            .formatted(end, shard));
  }

  private static ProblemException refusal(String detail) {
    return new ProblemException(
        "the promotion cannot choose other copies",
        detail,
        "Bring back the copy that is missing, or promote another site.");
  }
}
