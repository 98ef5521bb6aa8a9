package tidemark.node.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tidemark.core.keeper.KeeperQuorum;
import tidemark.core.keeper.KeeperReport;
import tidemark.core.keeper.StandbyNames;
import tidemark.core.keeper.TailPlan;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.io.keeper.KeeperAnswer;
import tidemark.node.io.keeper.KeeperClient;
import tidemark.node.io.keeper.KeeperNames;

/**
 * Whether a disaster would lose no acknowledged commit, as the keepers themselves say. It is
 * written as JSON.
 *
 * @param synchronousStandbyNames the value that the source should have
 * @param unprotected what is not covered, and why. Empty exactly if all is.
 */
@JsonPropertyOrder({"protected"})
public record Protection(
    String synchronousStandbyNames, List<String> unprotected, List<Protection.Keeper> keepers) {

  /**
   * One keeper.
   *
   * @param lsn where its WAL ends; null if it does not answer
   * @param problem null if it confirms, and has all that a promotion needs
   */
  public record Keeper(String name, String node, String lsn, long bytes, String problem) {}

  @JsonProperty(value = "protected", access = JsonProperty.Access.READ_ONLY)
  public boolean isProtected() {
    return unprotected.isEmpty();
  }

  /** Asks the keepers of a replicator that has them. */
  static Protection ask(Config config, Status status) throws InterruptedException {
    KeeperClient client = new KeeperClient(config);
    List<KeeperAnswer> answers = client.answers();
    KeeperQuorum quorum = client.quorum(answers);
    Lsn queued =
        Stream.of(status.gateLsn(), status.consistentLsn())
            .filter(Objects::nonNull)
            .map(Lsn::parse)
            .reduce(Lsn.ZERO, Lsn::max);
    List<Keeper> keepers = new ArrayList<>();
    for (NodeConfig node : KeeperNames.nodes(config)) {
      keepers.add(describe(KeeperNames.of(config, node.name()), node.name(), answers, queued));
    }
    List<String> unprotected = new ArrayList<>();
    quorum.doubts().forEach(doubt -> unprotected.add(doubt.toString()));
    if (keepers.stream().filter(keeper -> keeper.problem() == null).count()
        < StandbyNames.majorityOf(keepers.size())) {
      unprotected.add("too few keepers confirm commits, and have all that a promotion needs");
    }
    answers.stream()
        .flatMap(answer -> answer.uncovered().stream())
        .distinct()
        .forEach(table -> unprotected.add("a table's last changes could not be decoded. " + table));
    if (status.closed() != null) {
      status.closed().tables().stream()
          .map(table -> "table %s is closed, so only the source has it".formatted(table.name()))
          .forEach(unprotected::add);
    }
    return new Protection(StandbyNames.forKeepers(quorum.keepers()), unprotected, keepers);
  }

  private static Keeper describe(String name, String node, List<KeeperAnswer> answers, Lsn queued) {
    for (KeeperAnswer answer : answers) {
      KeeperReport report = answer.report();
      if (report.name().equals(name)) {
        long bytes = report.end().bits() - report.begin().bits();
        return new Keeper(name, node, report.end().toString(), bytes, problemOf(answer, queued));
      }
    }
    return new Keeper(name, node, null, 0, "the keeper does not answer");
  }

  private static String problemOf(KeeperAnswer answer, Lsn queued) {
    if (answer.confirming() && !answer.watching()) {
      return "the keeper has no session on the source in which to see what commits wait for";
    } else if (answer.confirming() && TailPlan.isSelfSufficient(answer.report(), queued)) {
      return answer.report().current()
          ? null
          : "the keeper may have an old or empty disk, and capture has yet to accept this run of the source";
    } else if (!answer.problem().isEmpty()) {
      return answer.problem();
    } else if (!answer.confirming()) {
      return "the keeper is catching up";
    }
    return answer.report().readings().isEmpty()
        ? "the keeper lacks the catalogs or the WAL from where the queues end, as before the initial sync is done, or when its disk or keep-wal-cap has been full"
        : "the queues have yet to reach the keeper's first reading of the catalogs";
  }

  /** A node is not safe to stop if the source's commits would then hang. */
  Status.Node weigh(Status.Node node) {
    List<Keeper> others = keepers.stream().filter(it -> !it.node().equals(node.name())).toList();
    boolean isSpared =
        others.size() == keepers.size()
            || others.stream().filter(it -> it.problem() == null).count()
                >= StandbyNames.majorityOf(keepers.size());
    return node.withSafeToStop(node.safeToStop() && isSpared);
  }

  /** For the status's concerns, in a sentence each. */
  List<String> concerns() {
    return Stream.concat(
            unprotected.stream().map(why -> "Unprotected: " + why),
            keepers.stream()
                .filter(keeper -> keeper.problem() != null)
                .map(keeper -> "Keeper on node %s: %s".formatted(keeper.node(), keeper.problem())))
        .toList();
  }
}
