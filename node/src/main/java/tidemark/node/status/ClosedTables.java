package tidemark.node.status;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

/**
 * The part of a {@link Status} that says which tables of a site are closed.
 *
 * @param awaited how many of them hold the sites that wait for closed tables
 * @param awaitedOids the source's OIDs of all those, listed or not
 * @param unreplicated how many hold no site, and will not open until an operator acts
 * @param wholeLsn the last LSN at which every table was whole; null if there has been none
 * @param tables the first {@value #MAX_LISTED} of {@code count}, by name
 */
public record ClosedTables(
    int count,
    int awaited,
    List<Long> awaitedOids,
    int unreplicated,
    String wholeLsn,
    List<Table> tables) {
  static final int MAX_LISTED = 100;
  private static final int MAX_REASON_CHARACTERS = 1000;

  /**
   * One closed table.
   *
   * @param oid the source's, which stays when the name changes; null if unknown
   * @param since the time of the commit that closed it, by the source's clock; null if unknown
   * @param awaited whether the sites that wait for closed tables wait for this one
   */
  public record Table(
      String name,
      Long oid,
      String cause,
      String reason,
      String fix,
      String sinceLsn,
      String since,
      boolean awaited) {
    private static Table of(String name, int id, ClosureReason closure) {
      String reason = closure.reason();
      long seconds = closure.since().micros() / 1_000_000;
      return new Table(
          name,
          Integer.toUnsignedLong(id),
          closure.cause().name().toLowerCase(Locale.ROOT),
          reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARACTERS)),
          closure.cause().fix(),
          closure.since().lsn().toString(),
          seconds == 0 ? null : Instant.ofEpochSecond(seconds).toString(),
          closure.hold().holds());
    }

    /** Whether it may stay closed until somebody does what {@code fix} says. */
    public boolean needsOperator() {
      return Arrays.stream(ClosureReason.Cause.values())
          .anyMatch(each -> each.needsOperator() && each.name().equalsIgnoreCase(cause));
    }

    private static Table changedAhead(String name, Lsn commit) {
      return new Table(
          name,
          null,
          "changed_ahead",
          "The table has been changed or truncated by a commit that the site has yet to reach.",
          "Remove what the site is waiting for. The table reopens when the consistent LSN is at "
              + commit
              + ".",
          commit.toString(),
          null,
          false);
    }
  }

  /**
   * Empty if no table is closed.
   *
   * @param catalogs whose closed tables count; a later one has the last word
   * @param ahead the tables that refuse readers until the site has reached this commit
   */
  public static Optional<ClosedTables> of(
      List<Catalog> catalogs, Map<String, Lsn> ahead, Optional<Lsn> whole) {
    Map<String, ClosureReason> closures = new HashMap<>();
    Map<String, Integer> ids = new HashMap<>();
    for (Catalog catalog : catalogs) {
      catalog
          .closed()
          .forEach(
              (id, closure) -> {
                String name = catalog.nameOf(id);
                closures.put(name, closure);
                ids.put(name, id);
              });
    }
    Set<String> names = new TreeSet<>(closures.keySet());
    names.addAll(ahead.keySet());
    List<Table> listed =
        names.stream()
            .limit(MAX_LISTED)
            .map(
                name ->
                    closures.containsKey(name)
                        ? Table.of(name, ids.get(name), closures.get(name))
                        : Table.changedAhead(name, ahead.get(name)))
            .toList();
    String wholeLsn = whole.map(Lsn::toString).orElse(null);
    List<ClosureReason> unawaited =
        closures.values().stream().filter(each -> !each.hold().holds()).toList();
    List<Long> awaited =
        closures.keySet().stream()
            .filter(name -> closures.get(name).hold().holds())
            .map(name -> Integer.toUnsignedLong(ids.get(name)))
            .sorted()
            .toList();
    long unreplicated = unawaited.stream().filter(each -> each.cause().needsOperator()).count();
    return Optional.of(
            new ClosedTables(
                names.size(), awaited.size(), awaited, (int) unreplicated, wholeLsn, listed))
        .filter(closed -> closed.count > 0);
  }

  public List<String> names() {
    return tables.stream().map(Table::name).toList();
  }

  /** The names of those that sites wait for. */
  public List<String> awaitedNames() {
    return tables.stream().filter(Table::awaited).map(Table::name).toList();
  }

  /** Names a few of the tables, in one line. */
  String sentence() {
    return "%s closed: %s. %s"
        .formatted(
            count == 1 ? "1 table is" : count + " tables are",
            StatusSummary.few(names(), count),
            wholeLsn == null
                ? "There has been no LSN without a closed table."
                : "The last LSN without a closed table is " + wholeLsn + ".");
  }

  /** A line for each of at most so many tables, with its reason and its fix. */
  public List<String> details(int most) {
    List<String> lines = new ArrayList<>();
    for (Table table : tables.subList(0, Math.min(most, tables.size()))) {
      String since = table.sinceLsn() + (table.since() == null ? "" : " (" + table.since() + ")");
      lines.add(
          StatusText.printable(
              "%s has been closed since %s. %s Fix: %s"
                  .formatted(table.name(), since, table.reason(), table.fix())));
    }
    if (count > lines.size()) {
      lines.add("(and %d more)".formatted(count - lines.size()));
    }
    return lines;
  }
}
