package tidemark.node.verify;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.log.Tuple;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.Router;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.collect.PastSnapshot;
import tidemark.node.verify.Freeze.Frozen;
import tidemark.node.verify.Report.Outcome;
import tidemark.node.verify.Report.Verdict;

/** Compares tables at one LSN. */
final class Pass {
  private static final String ALTERED = "it was altered, truncated or copied again meanwhile";

  /** {@code isFinal}: a pass at a later LSN would do no better. */
  record Result(Outcome outcome, boolean isFinal) {}

  private final Freeze freeze;
  private final int limit;
  private final Hash hash;
  private final List<String> absences;

  /** Each has one copy of every shard of a site. Together they have every copy. */
  private final List<List<Frozen>> teams = new ArrayList<>();

  Pass(Freeze freeze, int limit) throws SQLException {
    this.freeze = freeze;
    this.limit = limit;
    absences = freeze.absences();
    Map<String, Map<Integer, List<Frozen>>> sites = new LinkedHashMap<>();
    for (Frozen each : freeze.copies()) {
      sites
          .computeIfAbsent(each.copy().site(), site -> new TreeMap<>())
          .computeIfAbsent(each.copy().shard().number(), shard -> new ArrayList<>())
          .add(each);
    }
    sites.values().forEach(site -> formTeams(List.copyOf(site.values())));
    hash =
        Hash.commonTo(
            Stream.concat(Stream.of(freeze.source()), freeze.copies().stream().map(Frozen::side))
                .toList());
  }

  private void formTeams(List<List<Frozen>> shards) {
    if (shards.size() == shards.get(0).get(0).copy().shard().count()) {
      int most = shards.stream().mapToInt(List::size).max().orElseThrow();
      for (int i = 0; i < most; i++) {
        int index = i;
        teams.add(shards.stream().map(copies -> copies.get(index % copies.size())).toList());
      }
    }
  }

  boolean hasAWholeSite() {
    return !teams.isEmpty();
  }

  Catalog catalog() {
    return teams.get(0).get(0).snapshot().catalog();
  }

  Result compare(int id) throws Exception {
    List<PastSnapshot.Taken> snapshots =
        teams.stream().flatMap(List::stream).map(Frozen::snapshot).toList();
    if (snapshots.stream().anyMatch(snapshot -> snapshot.catalog().isClosed(id))) {
      return again(id, "it is closed to readers until it has been copied again");
    } else if (snapshots.stream().anyMatch(snapshot -> snapshot.overtaken().contains(id))) {
      return again(id, ALTERED);
    }
    return compare(catalog().table(id).orElseThrow());
  }

  private Result compare(Table table) throws Exception {
    Columns columns = Columns.of(table, hash);
    Scan.Place original = new Scan.Place(List.of(Sql.name(table)), columns.list(), "true");
    Scan source = new Scan(freeze.source(), original, columns);
    Scan.Place copied =
        new Scan.Place(
            PastSnapshot.relations(table),
            PastSnapshot.columns(table, columns.all()),
            PastSnapshot.currentAt(freeze.lsn()));
    Map<Frozen, Scan> copies = new LinkedHashMap<>();
    for (Frozen each : teams.stream().flatMap(List::stream).toList()) {
      copies.put(each, new Scan(each.side(), copied, columns));
    }
    List<Scan> all = Stream.concat(Stream.of(source), copies.values().stream()).toList();
    Result result;
    try {
      checkColumns(table, columns);
      Comparison.sideBySide(all, scan -> scan.sums(Buckets.ALL));
      result = new Result(outcome(table, columns, source, copies), !freeze.isUnlucky());
    } catch (SQLException e) {
      result = again(table.id(), e.getMessage());
    }
    // Judged last, and after an error too: what was read may be from after the change.
    try {
      boolean unaltered = !Comparison.sideBySide(all, Scan::isUnaltered).containsValue(false);
      return unaltered ? result : again(table.id(), ALTERED);
    } catch (SQLException e) {
      return again(table.id(), e.getMessage());
    }
  }

  private Result again(int id, String reason) {
    return new Result(Outcome.notCompared(catalog().nameOf(id), reason), false);
  }

  /** A column that the replica has never heard of would otherwise go unnoticed. */
  private void checkColumns(Table table, Columns columns) throws SQLException {
    String query =
        "SELECT attname FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum";
    List<String> names = freeze.source().inSnapshot(each -> each.texts(query, table.oid()));
    if (!names.equals(columns.all())) {
      throw new SQLException(
          "its columns are %s on the source, but %s on the replica"
              .formatted(names, columns.all()));
    }
  }

  private Outcome outcome(Table table, Columns columns, Scan source, Map<Frozen, Scan> copies)
      throws Exception {
    Set<Report.Difference> differences = new LinkedHashSet<>();
    boolean more = false;
    for (List<Frozen> team : teams) {
      List<Scan> shards = team.stream().map(copies::get).toList();
      Comparison.Found found =
          new Comparison(source, shards, columns, key -> home(table, key, team)).find(limit);
      differences.addAll(found.differences());
      more |= found.more();
    }
    Verdict otherwise = absences.isEmpty() ? Verdict.SAME : Verdict.INCOMPLETE;
    return new Outcome(
        table.qualifiedName(),
        differences.isEmpty() ? otherwise : Verdict.DIFFERENT,
        freeze.lsn().toString(),
        source.sums(Buckets.ALL).values().stream().mapToLong(Scan.Sum::rows).sum(),
        List.copyOf(differences),
        more,
        absences);
  }

  /** The copy that capture would route this key to. */
  private static String home(Table table, List<String> key, List<Frozen> team) {
    List<Integer> slices = team.get(0).plan().slicesOf(table);
    if (slices.size() > 1 && key.stream().anyMatch(Columns::mayBeCutShort)) {
      return team.stream().map(each -> each.copy().name()).collect(Collectors.joining(" or "));
    }
    List<Optional<String>> row =
        new ArrayList<>(Collections.nCopies(table.columns().size(), Optional.empty()));
    for (int i = 0; i < key.size(); i++) {
      row.set(table.identity(i), Optional.ofNullable(key.get(i)));
    }
    int channel = new Router.Route(table, new PartitionHash(table), slices).channel(Tuple.of(row));
    return team.stream()
        .map(Frozen::copy)
        .filter(copy -> copy.shard().holds(channel))
        .findAny()
        .orElseThrow()
        .name();
  }
}
