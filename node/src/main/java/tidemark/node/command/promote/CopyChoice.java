package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.command.promote.SiteServer.CopyContents;
import tidemark.node.io.replica.ddl.LastWholeRows;

/**
 * One copy of each shard, and the LSN at which they would be promoted. A table that is closed on a
 * copy lacks published rows there, so whole tables count for more than an LSN that no reader has
 * seen. If the site waits for closed tables, the state in which none was closed counts for most.
 */
record CopyChoice(TimedLsn resolved, List<SiteServer> shards) {
  private record Candidate(CopyChoice choice, boolean lacksWholeState, int closedTables) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparing(Candidate::lacksWholeState).thenComparing(Candidate::closedTables);
  }

  /**
   * The choice with the fewest closed tables that reaches {@code needed}, and of those the
   * furthest.
   *
   * @param furthest the most advanced copy of each shard, which is all that is left otherwise
   */
  static CopyChoice among(
      Map<SiteServer, CopyContents> copies, List<SiteServer> furthest, Lsn needed)
      throws SQLException {
    Comparator<TimedLsn> byLsn = Comparator.comparing(TimedLsn::lsn);
    TimedLsn top =
        furthest.stream().map(copy -> copies.get(copy).resolved()).min(byLsn).orElseThrow();
    if (copies.size() == furthest.size()) {
      return new CopyChoice(top, furthest);
    }
    Optional<Candidate> best = Optional.empty();
    List<TimedLsn> candidates =
        copies.values().stream()
            .map(CopyContents::resolved)
            .filter(each -> top.covers(each) && each.lsn().covers(needed.min(top.lsn())))
            .distinct()
            .sorted(byLsn.reversed())
            .toList();
    for (TimedLsn candidate : candidates) {
      Optional<Candidate> choice = at(candidate, copies, furthest);
      if (choice.isPresent()
          && (best.isEmpty() || Candidate.BEST_FIRST.compare(choice.get(), best.get()) < 0)) {
        best = choice;
      }
      if (best.filter(found -> found.closedTables() == 0).isPresent()) {
        break;
      }
    }
    return best.map(Candidate::choice).orElse(new CopyChoice(top, furthest));
  }

  /** Empty if some shard has no copy that can give the state at this LSN. */
  private static Optional<Candidate> at(
      TimedLsn end, Map<SiteServer, CopyContents> copies, List<SiteServer> furthest)
      throws SQLException {
    List<SiteServer> shards = new ArrayList<>();
    Set<String> closed = new HashSet<>();
    Set<SiteServer> lacking = lackingWholeState(copies, end);
    for (SiteServer ahead : furthest) {
      Map<SiteServer, Set<String>> able = new LinkedHashMap<>();
      Map<SiteServer, Long> withoutRows = new HashMap<>();
      for (Map.Entry<SiteServer, CopyContents> copy : copies.entrySet()) {
        if (copy.getKey().shard().equals(ahead.shard())
            && canGive(end.lsn(), copy.getValue(), ahead)) {
          able.put(copy.getKey(), copy.getKey().closed(end.lsn()).keySet());
          withoutRows.put(
              copy.getKey(), new LastWholeRows(copy.getKey().session()).countLackingAt(end.lsn()));
        }
      }
      Optional<SiteServer> chosen =
          able.keySet().stream()
              .min(
                  Comparator.comparing((SiteServer copy) -> lacking.contains(copy))
                      .thenComparing(copy -> able.get(copy).size())
                      .thenComparing(withoutRows::get)
                      .thenComparing(copy -> !copy.equals(ahead)));
      if (chosen.isEmpty()) {
        return Optional.empty();
      }
      shards.add(chosen.get());
      closed.addAll(able.get(chosen.get()));
    }
    return Optional.of(
        new Candidate(
            new CopyChoice(end, shards),
            shards.stream().anyMatch(lacking::contains),
            closed.size()));
  }

  /**
   * At a site that waits, the copies that cannot go back from this LSN to the last at which no
   * table was closed, as when they were built since.
   */
  static Set<SiteServer> lackingWholeState(Map<SiteServer, CopyContents> copies, TimedLsn end)
      throws SQLException {
    Set<SiteServer> lacking = new HashSet<>();
    if (copies.values().stream().anyMatch(CopyContents::waits)) {
      for (Map.Entry<SiteServer, CopyContents> copy : copies.entrySet()) {
        if (!copy.getKey().lastWhole(end).lsn().covers(copy.getValue().collected())) {
          lacking.add(copy.getKey());
        }
      }
    }
    return lacking;
  }

  /** The LSN moves without commits too, so a copy can be behind its peer and lack nothing. */
  private static boolean canGive(Lsn lsn, CopyContents copy, SiteServer ahead) throws SQLException {
    Lsn own = copy.resolved().lsn();
    return lsn.covers(copy.collected()) && (own.covers(lsn) || ahead.isUnchangedSince(own));
  }
}
