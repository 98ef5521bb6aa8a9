package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.core.quarantine.PromotionChoice.Ending;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.versions.ddl.MissedReplay;

/**
 * Finds the states that a site could be promoted to.
 *
 * @param shards one copy of each shard
 * @param lowest they cannot go back below this
 * @param received all of them have come this far
 */
record Endings(List<SiteServer> shards, Lsn lowest, TimedLsn received) {
  /** Fails if a table would be missing that the operator has not named. */
  TimedLsn choose(PromotionChoice choice) throws SQLException {
    TimedLsn whole = received;
    for (SiteServer copy : shards) {
      whole = whole.min(copy.lastWhole(received));
    }
    boolean isHeld = !whole.lsn().equals(Lsn.ZERO) && whole.lsn().covers(lowest);
    return choice.among(at(received), isHeld ? Optional.of(at(whole)) : Optional.empty()).lsn();
  }

  private Ending at(TimedLsn end) throws SQLException {
    SortedMap<String, String> missing = new TreeMap<>();
    for (SiteServer copy : shards) {
      Catalog catalog = new CatalogVersions(copy.session()).readableAt(end.lsn());
      Map<Integer, ClosureReason> closed = new TreeMap<>(catalog.closed());
      closed.keySet().removeAll(copy.layout().wholeThoughClosed(copy.session()));
      for (Map.Entry<Integer, ClosureReason> each : closed.entrySet()) {
        if (!catalog.isClosedIntact(each.getKey())
            || !new MissedReplay(catalog.table(each.getKey()).orElseThrow(), end.lsn())
                .isPossibleOn(copy.session())) {
          missing.put(
              catalog.nameOf(each.getKey()),
              each.getValue().reason() + parentsLeftOut(catalog, each.getKey()));
        }
      }
    }
    return new Ending(end, missing);
  }

  private static String parentsLeftOut(Catalog catalog, int relation) {
    return catalog.parentsOf(relation).stream()
        .map(
            parent ->
                " Its parent %s would be left out with it.".formatted(catalog.nameOf(parent.id())))
        .collect(Collectors.joining());
  }
}
