package tidemark.core.keeper;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;

/**
 * What the keepers that answer say of the source's acknowledged commits.
 *
 * <p>A commit beyond their WAL was acknowledged under the source's last rule. If that needs a
 * majority of the keepers, and too few are unaccounted for to make one, there is no such commit.
 *
 * @param keepers the names of all
 * @param reports of those that answer
 */
public record KeeperQuorum(List<String> keepers, List<KeeperReport> reports) {
  private static final int MOST_NAMED = 20;

  /** WAL that two keepers must both have, byte for byte. */
  public record Overlap(String shorter, String longer, Lsn from, Lsn to) {}

  /** The latest that any of them has followed. */
  public WalHistory history() {
    return reports.stream()
        .map(KeeperReport::history)
        .max(Comparator.comparingInt(history -> history.current().number()))
        .orElse(WalHistory.NONE);
  }

  /** The end of the longest WAL of that history. */
  public Lsn end() {
    WalHistory history = history();
    return reports.stream().map(report -> report.endIn(history)).reduce(Lsn.ZERO, Lsn::max);
  }

  /**
   * What to compare before any of their WAL is used. A keeper that was behind when the source was
   * restored cannot tell that from a restart, and may have got other WAL than the others since.
   */
  public List<Overlap> overlaps() {
    WalHistory history = history();
    List<KeeperReport> sorted =
        reports.stream().sorted(Comparator.comparing(report -> report.endIn(history))).toList();
    List<Overlap> overlaps = new ArrayList<>();
    for (int i = 0; i < sorted.size(); i++) {
      KeeperReport shorter = sorted.get(i);
      Lsn to = shorter.endIn(history);
      for (KeeperReport longer : sorted.subList(i + 1, sorted.size())) {
        Lsn from =
            new Lsn(to.bits() - Keeper.COMPARED_BYTES).max(shorter.begin()).max(longer.begin());
        if (!from.covers(to)) {
          overlaps.add(new Overlap(shorter.name(), longer.name(), from, to));
        }
      }
    }
    return overlaps;
  }

  public List<String> answering() {
    return reports.stream().map(KeeperReport::name).toList();
  }

  /** Without the keepers that still have the WAL of a former source. */
  public KeeperQuorum of(String system) {
    return filter(report -> report.history().system().equals(system));
  }

  /** Only fenced keepers say anything of the commits to come. */
  public KeeperQuorum fenced() {
    return filter(KeeperReport::fenced);
  }

  public KeeperQuorum filter(Predicate<KeeperReport> wanted) {
    return new KeeperQuorum(keepers, reports.stream().filter(wanted).toList());
  }

  /** Why the source may have acknowledged a commit beyond {@link #end}. Empty if it has not. */
  public List<Problem> doubts() {
    List<Problem> doubts = new ArrayList<>();
    tooFew().ifPresent(doubts::add);
    forked().ifPresent(doubts::add);
    divided().ifPresent(doubts::add);
    for (CommitRule rule : lastRules()) {
      doubts.addAll(weaknesses(keepers, rule.names(), exemptBeside(rule)));
      unvouchedIn(rule).ifPresent(doubts::add);
    }
    if (doubts.isEmpty() && !end().coversRecordsBefore(lastRuleSince())) {
      doubts.add(
          new Problem(
              "the keepers lack WAL from before the source's commits were seen to wait for them",
              "They have it up to %s.".formatted(end()),
              ""));
    }
    return doubts.stream().distinct().toList();
  }

  /**
   * Why capture must not go on with a new run of the source. One that was restored continues the
   * queues if those were behind, and capture would fill them past commits that only keepers have.
   * Any majority of {@link KeeperReport#current} keepers has one with each acknowledged commit. If
   * there is no such majority, all have to agree: then no wait could save anything.
   */
  public Optional<Problem> against(String run, Lsn queued) {
    List<KeeperReport> ahead = reports.stream().filter(it -> !queued.covers(it.end())).toList();
    Optional<KeeperReport> refusing = ahead.stream().filter(KeeperReport::refusing).findFirst();
    if (refusing.isPresent()) {
      return Optional.of(
          new Problem(
              "the source lacks WAL that the keepers have, as after a restore",
              "Keeper %s has it up to %s, which may be the only copy of acknowledged commits."
                  .formatted(refusing.get().name(), refusing.get().end()),
              Keeper.WAYS_OUT));
    }
    KeeperQuorum agreeing = filter(it -> queued.covers(it.end()) || it.followed().equals(run));
    if (agreeing.filter(KeeperReport::current).reports.size()
            >= StandbyNames.majorityOf(keepers.size())
        || agreeing.answering().containsAll(keepers)) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "too few keepers have compared their WAL with the source's since that was started",
            "One that may have an old or empty disk counts only once all have.",
            "If this lasts, see what \"tidemark status\" says of the keepers, and start their nodes."));
  }

  /** Why a source with this rule can acknowledge a commit that no majority of the keepers has. */
  public static List<Problem> weaknesses(List<String> keepers, CommitRule rule) {
    return weaknesses(keepers, rule.names(), rule.exempt());
  }

  private static List<Problem> weaknesses(List<String> keepers, String names, List<String> exempt) {
    List<Problem> found = new ArrayList<>();
    if (StandbyNames.parse(names).assured(keepers) < StandbyNames.majorityOf(keepers.size())) {
      found.add(
          new Problem(
              "the source's commits do not wait for enough keepers",
              "synchronous_standby_names is '%s'.".formatted(names),
              "While the keepers run, run: ALTER SYSTEM SET synchronous_standby_names = '%s'; SELECT pg_reload_conf();"
                  .formatted(StandbyNames.forKeepers(keepers))));
    }
    if (!exempt.isEmpty()) {
      found.add(
          new Problem(
              "some commits on the source wait for no keeper",
              "synchronous_commit is off or local for %s."
                  .formatted(String.join(", ", exempt.stream().limit(MOST_NAMED).toList())),
              "Set it to on for the server, and reset it for roles and databases. Then end the sessions that began before, which keep their value."));
    }
    return found;
  }

  /** An LSN of an earlier history says nothing, but a change that has none yet does. */
  private List<CommitRule> rules() {
    WalHistory history = history();
    return reports.stream()
        .filter(it -> it.history().equals(history) || it.rule().since().equals(Lsn.MAX))
        .map(KeeperReport::rule)
        .sorted(Comparator.comparing(CommitRule::since).reversed())
        .toList();
  }

  /** Several if the source changed its rule while it wrote nothing. */
  private List<CommitRule> lastRules() {
    List<CommitRule> rules = rules();
    return rules.stream().filter(rule -> rule.since().equals(rules.get(0).since())).toList();
  }

  /** With each lasting exemption that some keeper has seen, and none has seen end since. */
  private List<String> exemptBeside(CommitRule last) {
    Map<String, Lsn> lifted = new HashMap<>();
    for (CommitRule rule : rules()) {
      rule.lifted().forEach(it -> lifted.merge(it.exemption(), it.at(), Lsn::max));
    }
    Set<String> exempt = new LinkedHashSet<>(last.exempt());
    for (CommitRule rule : rules()) {
      rule.lasting().stream()
          .filter(it -> !lifted.containsKey(it) || !lifted.get(it).covers(rule.since()))
          .forEach(exempt::add);
    }
    return List.copyOf(exempt);
  }

  private Optional<Problem> unvouchedIn(CommitRule last) {
    List<CommitRule> rules = rules();
    List<String> sessions =
        last.unvouched().pids().stream()
            .filter(
                pid -> rules.stream().noneMatch(it -> it.unvouched().clears(last.unvouched(), pid)))
            .limit(MOST_NAMED)
            .map(pid -> "session " + pid)
            .toList();
    if (sessions.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "some sessions on the source may wait for no keeper",
            "A setting of a role or database, perhaps synchronous_commit, may have been changed while no keeper watched. These would have kept the former value: %s."
                .formatted(String.join(", ", sessions)),
            "End those sessions, as by having the application's pool connect again."));
  }

  /** A keeper that has only just begun to look does not say that the rule is new. */
  private Lsn lastRuleSince() {
    List<CommitRule> rules = rules();
    CommitRule first = rules.get(0);
    for (CommitRule earlier : rules) {
      if (first.changed() || !earlier.saysTheSame(first)) {
        break;
      }
      first = earlier;
    }
    return first.since();
  }

  /** Present if a majority may have confirmed what none of the answering keepers knows of. */
  public Optional<Problem> tooFew() {
    List<String> counted =
        reports.stream().filter(KeeperReport::current).map(KeeperReport::name).toList();
    List<String> missing = keepers.stream().filter(name -> !counted.contains(name)).toList();
    if (missing.size() < StandbyNames.majorityOf(keepers.size())) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "too few keepers are known to have all that they confirmed",
            "These do not answer, or may have an old or empty disk: %s."
                .formatted(String.join(", ", missing)),
            "Start their nodes."));
  }

  /**
   * The others may have followed a restored source, one because it was behind and one with an empty
   * disk, and capture with them.
   */
  private Optional<Problem> divided() {
    List<String> refusing = filter(KeeperReport::refusing).answering();
    if (refusing.isEmpty() || refusing.size() >= StandbyNames.majorityOf(keepers.size())) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "only some keepers have found that the source lacks WAL which they have",
            "These have: %s. The others, and the queues, may have followed a source that was restored."
                .formatted(String.join(", ", refusing)),
            ""));
  }

  /** Until a majority has left the former primary, that can go on acknowledging. */
  private Optional<Problem> forked() {
    WalHistory history = history();
    long followers = reports.stream().filter(report -> report.history().equals(history)).count();
    return reports.stream()
        .filter(report -> !report.endIn(history).covers(report.end()))
        .filter(unused -> followers < StandbyNames.majorityOf(keepers.size()))
        .findFirst()
        .map(
            report ->
                new Problem(
                    "the keepers have followed different timelines of the source",
                    "Keeper %s has WAL up to %s on timeline %d, which timeline %d lacks."
                        .formatted(
                            report.name(),
                            report.end(),
                            report.history().current().number(),
                            history.current().number()),
                    ""));
  }
}
