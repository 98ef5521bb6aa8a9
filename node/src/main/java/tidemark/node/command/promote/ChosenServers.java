package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.command.promote.convert.ConversionPhase;

/**
 * A decision, with the servers that it names.
 *
 * @param copies one of each shard, in order. Once their rows are gathered, all but the primary may
 *     be missing
 * @param primary the copy that becomes the promoted database
 * @param retired the heads and the spare copies
 */
record ChosenServers(
    PromotionDecision decision,
    List<SiteServer> copies,
    SiteServer primary,
    List<SiteServer> retired) {
  static ChosenServers among(ReachableServers reachable, PromotionDecision decision)
      throws SQLException {
    Optional<ChosenServers> found = find(reachable, decision);
    if (found.isEmpty()) {
      List<Problem> problems = new ArrayList<>(reachable.absent());
      problems.add(
          new Problem(
              "a promotion at %s has begun, and needs a server that is not there now"
                  .formatted(decision.finalLsn()),
              "",
              "Run it again as it was first run, when all those servers are back. If one is lost"
                  + " for good, add --source-lost and --others-stopped."));
      throw new ProblemException(problems);
    }
    return found.get();
  }

  /** Empty if a server that is still needed does not answer. */
  static Optional<ChosenServers> find(ReachableServers reachable, PromotionDecision decision)
      throws SQLException {
    if (decision.roles().containsValue(PromotedRole.HEAD)) {
      throw new ProblemException(
          "this site was promoted by a release that kept its shards apart",
          "Nothing was changed.",
          "If that promotion has not finished, finish it with that release. Then copy the rows through the head into one database.");
    }
    List<SiteServer> copies = new ArrayList<>();
    List<SiteServer> retired = new ArrayList<>();
    Optional<SiteServer> primary = Optional.empty();
    for (SiteServer server : reachable.servers()) {
      PromotedRole role = decision.roles().get(server.token());
      (role == null ? retired : copies).add(server);
      primary = role == PromotedRole.WHOLE ? Optional.of(server) : primary;
    }
    copies.sort(Comparator.comparing(copy -> copy.shard().number()));
    if (primary.isEmpty()
        || (copies.size() < decision.roles().size() && !Gathering.isDone(primary.get()))) {
      return Optional.empty();
    }
    return Optional.of(new ChosenServers(decision, copies, primary.get(), retired));
  }

  /** The shards whose rows are copied to the primary. */
  List<SiteServer> donors() {
    return copies.stream().filter(copy -> !copy.equals(primary)).toList();
  }

  /** The primary comes last, so that its steps are stored only when all others' are. */
  List<SiteServer> all() {
    return Stream.concat(donors().stream(), Stream.of(primary)).toList();
  }

  /** The servers that no client can use any more. */
  List<SiteServer> unused() {
    return Stream.concat(retired.stream(), donors().stream()).toList();
  }

  PromotionReport report(PromotionInputs inputs, double conversionSeconds) throws SQLException {
    Map<String, RewindToLsn.Undone> undone = new TreeMap<>();
    Set<PromotionReport.LeftOut> leftOut = new LinkedHashSet<>();
    Set<String> notes = new LinkedHashSet<>(inputs.notes());
    notes.addAll(decision.notes());
    for (SiteServer server : all()) {
      for (RewindToLsn.Undone table :
          server.stored("undone", RewindToLsn.Undone[].class).orElse(new RewindToLsn.Undone[0])) {
        undone.merge(table.table(), table, RewindToLsn.Undone::plus);
      }
      notes.addAll(List.of(server.stored("notes", String[].class).orElseThrow()));
      leftOut.addAll(new StoredSteps(server.session()).leftOut());
    }
    leftOut.addAll(Gathering.failures(primary));
    for (SiteServer server : retired) {
      if (server.isHead()) {
        RetiredServers.ownObjects(server).ifPresent(notes::add);
      }
    }
    return new PromotionReport(
        decision.finalLsn().toString(),
        decision.micros() == 0
            ? null
            : Instant.EPOCH.plus(decision.micros(), ChronoUnit.MICROS).toString(),
        inputs.gate().equals(Lsn.ZERO) ? null : inputs.gate().toString(),
        inputs.sourceLost(),
        primary.session().queryBoolean("SELECT definitions_proven FROM tidemark.promotion"),
        primary.uri().toString(),
        uris(donors()),
        uris(unused()),
        List.copyOf(undone.values()),
        List.copyOf(leftOut),
        List.copyOf(notes),
        seconds(inputs, conversionSeconds));
  }

  private Map<String, Double> seconds(PromotionInputs inputs, double conversion)
      throws SQLException {
    Map<String, Double> seconds = new LinkedHashMap<>();
    seconds.put("drain", inputs.seconds());
    seconds.put("conversion", conversion);
    for (ConversionPhase phase :
        List.of(
            ConversionPhase.UNIQUE_INDEXES,
            ConversionPhase.OTHER_INDEXES,
            ConversionPhase.FOREIGN_KEYS,
            ConversionPhase.REFRESH)) {
      for (SiteServer server : all()) {
        String sum =
            server
                .session()
                .text(
                    "SELECT coalesce(sum(seconds), 0) FROM tidemark.promotion_step WHERE phase = ?",
                    phase.name());
        seconds.merge(phase.name().toLowerCase(Locale.ROOT), Double.valueOf(sum), Math::max);
      }
    }
    seconds.replaceAll((part, time) -> Math.round(time * 1000) / 1000.0);
    return seconds;
  }

  private static List<String> uris(List<SiteServer> servers) {
    return servers.stream().map(server -> server.uri().toString()).toList();
  }
}
