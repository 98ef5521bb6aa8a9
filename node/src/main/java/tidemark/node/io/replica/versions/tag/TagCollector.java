package tidemark.node.io.replica.versions.tag;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.core.apply.TagRange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.versions.cutoff.KeptLsns;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.SpentChunks;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * Forgets the ranges that no one needs, after removing the versions that their tags have ended. A
 * range that was committed after a cut-off stays, with just the versions that cut-offs need.
 */
public final class TagCollector {
  private static final String UNNEEDED = Sql.load(TagCollector.class, "unneeded.sql");

  private record Range(long firstTag, Lsn commit) {}

  /** A pass takes about a second for so many. */
  private static final int STAMPED_IN_A_PASS = 100_000;

  private final Session session;

  /** The tables whose undo may keep versions that have ended with the tag of a range that stays. */
  private final Set<Integer> unstamped = new LinkedHashSet<>();

  /**
   * The ranges that stay for cut-offs, each with the LSNs below its commit when it was collected.
   */
  private final Map<Range, KeptLsns> staying = new HashMap<>();

  public TagCollector(Session session) {
    this.session = session;
  }

  /**
   * Returns the names of the undo tables from which it has deleted.
   *
   * @param kept has to be complete up to {@code floor}
   */
  public List<String> collect(Catalog catalog, Lsn floor, KeptLsns kept) throws SQLException {
    SpentChunks.collect(session);
    List<Range> ranges =
        new ArrayList<>(
            session.list(
                "SELECT first_tag, CASE WHEN state = 'COMMITTED' THEN commit_lsn END"
                    + " FROM tidemark_data.tag_range r WHERE\n"
                    + UNNEEDED,
                row -> new Range(row.getLong(1), new Lsn(row.getLong(2)))));
    staying.keySet().retainAll(Set.copyOf(ranges));
    ranges.removeIf(
        each ->
            !floor.covers(each.commit()) || kept.below(each.commit()).equals(staying.get(each)));
    if (ranges.isEmpty()) {
      return stampSome(catalog, floor);
    }

    List<String> changed = new ArrayList<>();
    for (Map.Entry<Integer, String> tags : tagsByTable(firstTags(ranges.stream()))) {
      Optional<Table> table = catalog.table(tags.getKey());
      if (table.isEmpty()) {
        return changed; // The catalog is out of date.
      }
      TableLayout layout = new TableLayout(table.get());
      PageRanges.deleteInSteps(
          session,
          layout.undo(),
          0,
          "_tm_to >= %d AND _tm_to <@ %s::int8multirange AND %s"
              .formatted(
                  TagRange.LOWEST_TAG,
                  Sql.literal(tags.getValue()),
                  new KeptVersions(table.get(), kept).isUnneeded()));
      changed.add(layout.name("undo"));
      if (!kept.isEmpty()) {
        unstamped.add(tags.getKey());
      }
    }

    ranges.forEach(each -> staying.put(each, kept.below(each.commit())));
    staying.values().removeIf(KeptLsns::isEmpty);
    // A schema change may have retired some of that storage meanwhile.
    session.call(
        "WITH spent AS (SELECT first_tag, last_tag FROM tidemark_data.tag_range r WHERE first_tag = ANY (?) AND\n"
            + UNNEEDED
            + " FOR UPDATE), gone AS (DELETE FROM tidemark_data.tag_range"
            + " WHERE first_tag = ANY (?) AND first_tag IN (SELECT first_tag FROM spent))"
            + " DELETE FROM tidemark_data.slice USING spent WHERE tag BETWEEN first_tag AND last_tag",
        firstTags(ranges.stream()),
        firstTags(ranges.stream().filter(each -> !staying.containsKey(each))));
    session.execute("VACUUM (SKIP_LOCKED) tidemark_data.tag_range");
    return changed;
  }

  /** Gives kept versions the LSN at which they ended, since an index cannot judge a tag. */
  private List<String> stampSome(Catalog catalog, Lsn floor) throws SQLException {
    unstamped.removeIf(id -> catalog.table(id).isEmpty());
    if (unstamped.isEmpty()) {
      return List.of();
    }
    TableLayout layout = new TableLayout(catalog.table(unstamped.iterator().next()).orElseThrow());
    KeptVersions versions = new KeptVersions(layout.table(), KeptLsns.NONE);
    long stamped =
        session.number(
            """
            WITH stamped AS (
              UPDATE %1$s SET _tm_to = %2$s
              WHERE ctid = ANY (ARRAY(SELECT ctid FROM %1$s WHERE _tm_to >= %3$d AND %4$s LIMIT %5$d)) RETURNING 1)
            SELECT count(*) FROM stamped
            """
                .formatted(
                    layout.undo(),
                    versions.asLsn("_tm_to"),
                    TagRange.LOWEST_TAG,
                    versions.endedBy(floor),
                    STAMPED_IN_A_PASS));
    if (stamped < STAMPED_IN_A_PASS) {
      unstamped.remove(layout.table().id());
    }
    return List.of(layout.name("undo"));
  }

  private static long[] firstTags(Stream<Range> ranges) {
    return ranges.mapToLong(Range::firstTag).toArray();
  }

  private List<Map.Entry<Integer, String>> tagsByTable(long[] ranges) throws SQLException {
    return session.list(
        "SELECT id, range_agg(int8range(first_tag, last_tag + 1))"
            + " FROM tidemark_data.tag_range, unnest(tables) id WHERE first_tag = ANY (?) GROUP BY id",
        row -> Map.entry(row.getInt(1), row.getString(2)),
        ranges);
  }
}
