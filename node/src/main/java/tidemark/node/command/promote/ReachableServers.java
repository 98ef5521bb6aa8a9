package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.election.HeadEpoch;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.promotion.PromotionPhase;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.StoredAdmissions;
import tidemark.node.command.promote.SiteServer.CopyContents;
import tidemark.node.io.replica.Installation;

/** The servers of a site that answer, and the best state that they can give together. */
final class ReachableServers {
  private static final long CLOCK_SKEW_MICROS = 5_000_000;

  private static final String RESTARTED =
      "The replica has been restarted since Tidemark last checked it. If it was restored"
          + " from an older disk, readers have seen more than it holds.";

  /**
   * The best state that the servers can give.
   *
   * @param shards the copy to use for each shard
   * @param primary the one of those that becomes the promoted database
   * @param work changes as long as apply makes progress
   * @param caveats reasons why a higher LSN may have been published
   */
  record Best(
      TimedLsn resolved,
      List<SiteServer> shards,
      SiteServer primary,
      long work,
      List<String> caveats) {}

  private final List<SiteServer> servers = new ArrayList<>();
  private final List<Problem> absent = new ArrayList<>();

  private final List<DatabaseUri> tried;

  /** The number of the shard that gathers the others. It stays the one that was first announced. */
  private OptionalInt gatherer = OptionalInt.empty();

  ReachableServers(Scope scope, List<DatabaseUri> uris, ProgressListener listener)
      throws Exception {
    tried = new ArrayList<>(uris);
    Map<DatabaseUri, SiteServer> found = new ConcurrentHashMap<>();
    Map<DatabaseUri, Problem> failed = new ConcurrentHashMap<>();
    List<Task> tasks = new ArrayList<>();
    for (DatabaseUri uri : uris) {
      tasks.add(
          () -> {
            try {
              SiteServer.open(scope, uri, listener).ifPresent(server -> found.put(uri, server));
            } catch (SQLException e) {
              failed.put(uri, Database.replica(uri).cannotUse(e));
            }
          });
    }
    scope.runAll("connect", tasks.size(), tasks);
    for (DatabaseUri uri : uris) {
      if (found.containsKey(uri)) {
        servers.add(found.get(uri));
      } else {
        absent.add(failed.getOrDefault(uri, new Problem(uri + " is not a replica", "", "")));
      }
    }
    if (servers.isEmpty()) {
      throw failed.isEmpty() ? new ConfigException(absent) : new ProblemException(absent);
    }
    // Heads are fenced first, so that their readers are refused rather than disconnected.
    servers.sort(Comparator.comparing(server -> !server.isHead()));
  }

  List<SiteServer> servers() {
    return servers;
  }

  List<Problem> absent() {
    return absent;
  }

  /** The servers that were given. {@link ReplacedHeadCheck} adds other copies that are silent. */
  List<DatabaseUri> tried() {
    return tried;
  }

  List<PromotionPhase> phases() throws SQLException {
    List<PromotionPhase> phases = new ArrayList<>();
    for (SiteServer server : servers) {
      phases.add(server.phase());
    }
    return phases;
  }

  /** The distinct values that the servers have in a column of {@code tidemark.promotion}. */
  <T> List<T> stored(String column, Class<T> type) throws SQLException {
    List<T> found = new ArrayList<>();
    for (SiteServer server : servers) {
      server.stored(column, type).filter(value -> !found.contains(value)).ifPresent(found::add);
    }
    return found;
  }

  void checkBelongTo(String replicator) throws SQLException {
    for (Map.Entry<SiteServer, CopyContents> copy : contents().entrySet()) {
      if (!copy.getValue().replicator().equals(replicator)) {
        throw new ConfigException(
            "the replica %s belongs to another replicator".formatted(copy.getKey().uri()),
            "That database belongs to %s, and not to %s."
                .formatted(copy.getValue().replicator(), replicator),
            "Check --config, --data-dir and the URIs. Nothing was changed.");
      }
    }
  }

  Best best() throws SQLException {
    return best(Lsn.ZERO);
  }

  /**
   * Fails if some shard has no complete copy left.
   *
   * @param floor like what has been published, it is not given up for a table that is whole
   */
  Best best(Lsn floor) throws SQLException {
    Map<SiteServer, SiteServer.Published> heads = published();
    Map<SiteServer, CopyContents> copies = contents();
    if (absent.isEmpty() && heads.size() == servers.size()) {
      throw lacking(
          "the head %s knows no copies".formatted(servers.get(0).uri()),
          "Name the head that was last active with --replica, or give the cluster file with --config.");
    }
    int count = copies.keySet().stream().mapToInt(c -> c.shard().count()).max().orElse(1);
    List<SiteServer> furthest =
        IntStream.range(0, count).mapToObj(shard -> furthest(copies, shard, count)).toList();
    Lsn needed = heads.values().stream().map(SiteServer.Published::lsn).reduce(floor, Lsn::max);
    CopyChoice choice = CopyChoice.among(copies, furthest, needed);
    List<SiteServer> shards = choice.shards();
    TimedLsn resolved = choice.resolved();
    long fence =
        HeadEpoch.latest(
            copies.get(shards.get(0)).fence(),
            copies.values().stream().map(CopyContents::fence).toList());
    // A spare head may have missed the change to new queues, and have an epoch of the old.
    Optional<SiteServer> head =
        heads.keySet().stream()
            .max(
                Comparator.comparing(
                        (SiteServer each) ->
                            HeadEpoch.areComparable(heads.get(each).epoch(), fence)
                                ? heads.get(each).epoch()
                                : -1)
                    .thenComparing(each -> heads.get(each).lsn()));

    List<String> caveats = new ArrayList<>();
    if (!shards.get(0).isBehindHead()) {
      if (!copies.get(shards.get(0)).proved()) {
        caveats.add(RESTARTED);
      }
    } else if (head.filter(each -> HeadEpoch.isAtLeast(heads.get(each).epoch(), fence)).isEmpty()) {
      caveats.add("The last active head did not answer, so what it had published is not known.");
    }
    long work = copies.values().stream().mapToLong(CopyContents::work).sum();
    if (gatherer.isEmpty()) {
      gatherer =
          OptionalInt.of(count == 1 ? 0 : shards.indexOf(GatheringRoom.best(shards).server()));
    }
    return new Best(resolved, shards, shards.get(gatherer.getAsInt()), work, caveats);
  }

  /**
   * The progress of the copies that are below the gate, and have fewer closed tables than that
   * state, or can go back to a whole one.
   */
  List<CopyContents> behindWithMoreTables(Best best, Lsn gate) throws SQLException {
    List<CopyContents> behind = new ArrayList<>();
    Map<SiteServer, CopyContents> copies = contents();
    Set<SiteServer> lacking = CopyChoice.lackingWholeState(copies, best.resolved());
    for (Map.Entry<SiteServer, CopyContents> copy : copies.entrySet()) {
      Lsn own = copy.getValue().resolved().lsn();
      SiteServer chosen = best.shards().get(copy.getKey().shard().number());
      if (!own.covers(gate)
          && !copy.getKey().equals(chosen)
          && (copy.getKey().closed(own).size() < chosen.closed(best.resolved().lsn()).size()
              || (lacking.contains(chosen) && !lacking.contains(copy.getKey())))) {
        behind.add(copy.getValue());
      }
    }
    return behind;
  }

  /**
   * Reasons why readers may have seen more than the servers that answer can tell. For servers that
   * are not fenced yet.
   */
  List<String> doubts(Best best) throws SQLException {
    List<String> doubts = new ArrayList<>(best.caveats());
    boolean hasHead = false;
    boolean hasServed = false;
    for (SiteServer server : servers) {
      hasHead |= server.isHead();
      hasServed |= server.isHead() && server.hasServedSinceItsStart();
    }
    if (hasHead && !hasServed) {
      doubts.add(RESTARTED);
    }
    if (hasHead && absent.size() > 1) {
      doubts.add(
          "Several servers did not answer. If a head and its copies are among them, readers may have seen more than is promoted.");
    }
    return doubts;
  }

  /** Fails if that state lies below what readers have seen, or below {@code floor}. */
  void check(Best best, Lsn floor) throws SQLException {
    checkOneHistory(best.shards());
    Lsn needed = floor.max(lowestState(best));
    // Until it is fenced the site keeps running, and may have published more since "best" was
    // found.
    if (!best.resolved().lsn().covers(needed) && !best(floor).resolved().lsn().covers(needed)) {
      throw lacking(
          "the copies that answer reach only %s, and the site has been at %s"
              .formatted(best.resolved().lsn(), needed),
          "Bring back a copy that is up to date, or the queues, from which these can catch up.");
    }
  }

  /** After a restore of the source, one LSN can mean different commits on different shards. */
  void checkOneHistory(List<SiteServer> shards) throws SQLException {
    for (SiteServer earlier : shards) {
      for (SiteServer later : shards) {
        if (!earlier.equals(later)
            && StoredAdmissions.areOfTwoHistories(earlier.session(), later.session())) {
          throw lacking(
              "%s holds WAL that the source has lost, and %s follows the restored source"
                  .formatted(earlier.uri(), later.uri()),
              "Together they would show parts of transactions. Promote another site, or other copies of these shards.");
        }
      }
    }
  }

  /** The site cannot go back below this: readers have seen it, or older versions are gone. */
  private Lsn lowestState(Best best) throws SQLException {
    Lsn lowest = Lsn.ZERO;
    for (SiteServer.Published head : published().values()) {
      lowest = lowest.max(head.lsn());
    }
    for (SiteServer copy : best.shards()) {
      lowest = lowest.max(copy.contents().orElseThrow().collected());
      if (!copy.isBehindHead()) {
        lowest = lowest.max(new Installation(copy.session()).consistent().orElse(Lsn.ZERO));
      }
    }
    return lowest;
  }

  Endings endings(Best best) throws SQLException {
    return new Endings(best.shards(), lowestState(best), best.resolved());
  }

  /** For servers that are fenced. */
  PromotionDecision decide(PromotionInputs inputs, PromotionChoice choice) throws SQLException {
    Best best = best(inputs.gate());
    check(best, inputs.gate());
    Map<String, PromotedRole> roles = new HashMap<>();
    for (SiteServer copy : best.shards()) {
      roles.put(
          copy.token(), copy.equals(best.primary()) ? PromotedRole.WHOLE : PromotedRole.SHARD);
    }
    // Reaching the gate proves that nothing published is missing.
    List<String> notes =
        new ArrayList<>(inputs.gate().equals(Lsn.ZERO) ? best.caveats() : List.of());
    absent.forEach(problem -> notes.add("Not fenced: " + problem.message() + "."));
    for (SiteServer copy : inputs.planned() ? best.shards() : List.<SiteServer>of()) {
      if (!inputs.gate().covers(copy.lastCommit())) {
        notes.add(
            "WARNING: the source has committed again since it was stopped. What it commits above the final LSN is left out.");
        break;
      }
    }
    TimedLsn end = endings(best).choose(choice);
    if (!end.covers(best.resolved())) {
      notes.add(
          "The site ends at the last LSN before tables were closed. What it had applied up to %s is left out."
              .formatted(best.resolved().lsn()));
    }
    return new PromotionDecision(end.lsn(), finalMicros(end, best, inputs, notes), roles, notes);
  }

  /**
   * The source's time at the final LSN. Capture never lets commit times go backward, so after the
   * source's clock has jumped ahead, later commits carry that time until it is really reached, and
   * their true time is unknown. A source that has stopped writing is still as it was at the final
   * LSN, so the current time is used for it.
   */
  private static long finalMicros(
      TimedLsn end, Best best, PromotionInputs inputs, List<String> notes) throws SQLException {
    long now =
        best.shards()
            .get(0)
            .session()
            .number("SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::int8");
    if (!inputs.planned() && end.micros() > now + CLOCK_SKEW_MICROS) {
      notes.add(
          "The time of the final LSN is not known: the source's clock has been ahead of the replica's.");
      return 0;
    }
    return Math.min(end.micros(), now);
  }

  private Map<SiteServer, CopyContents> contents() throws SQLException {
    Map<SiteServer, CopyContents> copies = new LinkedHashMap<>();
    for (SiteServer server : servers) {
      if (!server.isHead()) {
        server.contents().ifPresent(contents -> copies.put(server, contents));
      }
    }
    if (copies.values().stream().map(CopyContents::replicator).distinct().count() > 1) {
      throw new ConfigException(
          "the site's copies belong to different replicators", "", "Check their URIs.");
    }
    return copies;
  }

  private Map<SiteServer, SiteServer.Published> published() throws SQLException {
    Map<SiteServer, SiteServer.Published> heads = new LinkedHashMap<>();
    for (SiteServer server : servers) {
      if (server.isHead()) {
        heads.put(server, server.published());
      }
    }
    return heads;
  }

  private SiteServer furthest(Map<SiteServer, CopyContents> copies, int shard, int count) {
    return copies.keySet().stream()
        .filter(copy -> copy.shard().number() == shard)
        .max(Comparator.comparing(copy -> copies.get(copy).resolved().lsn()))
        .orElseThrow(
            () ->
                count == 1
                    ? lacking(
                        "the replica has no consistent state",
                        "The replica can be promoted once its initial sync is complete.")
                    : lacking(
                        "no fully synced copy of shard %d of %d answers".formatted(shard, count),
                        "Every shard is needed. Name the site's head with --replica, or give the"
                            + " cluster file with --config."));
  }

  private ProblemException lacking(String message, String hint) {
    List<Problem> problems = new ArrayList<>(absent);
    problems.add(new Problem(message, "", hint));
    return new ProblemException(problems);
  }
}
