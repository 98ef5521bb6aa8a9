package tidemark.node.io.source.objects;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import tidemark.core.ddl.QuickVersions;
import tidemark.core.log.XidSnapshot;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Keeps the source's {@link QuickVersions}, and scans the catalogs only when they have changed.
 *
 * <p>A backend caches which relation has which file. It drops a relation's entry when that is
 * invalidated, and all entries of files without a relation when any is. Its statistics show whether
 * it had an entry. So one question tells whether any relation has changed, and a second which. Most
 * often that is autovacuum's doing, and their versions are as they were.
 *
 * <p>A transaction sends its invalidations just after it has become visible, and before it releases
 * its locks. Only {@link #scan} is sure to see one in between.
 */
public final class CatalogTripwire {
  /** See {@code scan-versions.sql}. */
  private static final int SMALL_CATALOGS = 4;

  /** With fewer, a scan costs about as much as finding out what has changed. */
  private static final int MANY_TABLES = 200;

  private static final String TABLES =
      "SELECT oid::int4 FROM pg_class WHERE relkind IN ('r', 'p', 'f') AND oid >= 16384 AND relpersistence <> 't'";

  /**
   * A snapshot does not list savepoints, so this leaves out their ids, which are the later ones.
   */
  private static final String UNFINISHED =
      """
      SELECT DISTINCT ON (virtualtransaction) transactionid::text::int8::bit(32)::int4 FROM pg_locks
      WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' ORDER BY virtualtransaction, age(transactionid) DESC
      """;

  private static final int MOST_TRIES = 5;

  private record Scan(QuickVersions versions, long smallCatalogs) {}

  private record Invalidated(long tables, int[] ids, String owners) {}

  private final Session session;
  private final String query;
  private final String invalidatedQuery;
  private final String someVersionsQuery;
  private final String scanQuery;

  private Optional<Scan> last = Optional.empty();

  /** Whether a relation has been invalidated since {@link #last} was known to hold. */
  private boolean isTripped;

  private boolean hasScanned;
  private boolean isAsScan;
  private boolean hasChanged;
  private boolean hasOtherOwners;

  /** Their digest when {@link #last} was last updated; empty after a scan. */
  private String owners = "";

  public CatalogTripwire(Session session, SourceCatalog catalog) throws SQLException {
    this.session = session;
    String tripwire = catalog.query("tripwire.sql", Map.of("file", "1, 1"));
    query = worksOn(session, tripwire) ? tripwire : "SELECT NULL::bool, 0";
    invalidatedQuery =
        catalog.query("invalidated.sql", Map.of("file", "reltablespace, relfilenode"));
    someVersionsQuery =
        catalog.query("quick-versions.sql", Map.of("is_wanted", "id = ANY (?::int4[]::oid[])"));
    scanQuery = catalog.query("scan-versions.sql", Map.of("is_wanted", "true"));
  }

  /** A new backend has nothing in its cache, and has to say so. */
  private static boolean worksOn(Session session, String tripwire) throws SQLException {
    String why = "track_counts is off, or the session is not new";
    try {
      if (session.queryBoolean(tripwire)) {
        return true;
      }
    } catch (SQLException e) {
      if (Database.isUnavailable(e) || Database.isLockWait(e)) {
        throw e;
      }
      why = Database.firstLine(e);
    }
    LoggerFactory.getLogger(CatalogTripwire.class)
        .warn("each commit waits for a scan of the source's catalogs: {}", why);
    return false;
  }

  /** The caller sends this with each look, and gives its row to {@link #note}. */
  public String query() {
    return query;
  }

  public void note(ResultSet row) throws SQLException {
    hasScanned = false;
    isAsScan = false;
    hasChanged = false;
    hasOtherOwners = false;
    isTripped |= row.getBoolean(1);
    boolean canTell = !row.wasNull();
    long smallCatalogs = row.getLong(2);
    last = last.filter(scan -> canTell && scan.smallCatalogs() == smallCatalogs);
  }

  /** As of the last {@link #note}, or later. While they do not change, it is the same object. */
  public QuickVersions versions() throws SQLException {
    if (last.isEmpty() || (isTripped && !update(last.get()))) {
      return scan();
    }
    isTripped = false;
    return last.get().versions();
  }

  /**
   * Reads the versions of the relations that have been invalidated. Returns false if it takes a
   * scan. Asking uses up the evidence, so after a failure nothing is known.
   */
  private boolean update(Scan known) throws SQLException {
    last = Optional.empty();
    Map<Integer, Long> before = known.versions().byId();
    Invalidated invalidated = invalidated();
    Map<Integer, Long> now = read(someVersionsQuery, (Object) invalidated.ids());
    if (invalidated.tables() == known.versions().tableCount()
        && IntStream.of(invalidated.ids())
            .allMatch(id -> Objects.equals(now.get(id), before.get(id)))) {
      last = Optional.of(known);
    } else if (invalidated.tables() >= MANY_TABLES) {
      Map<Integer, Long> all = new HashMap<>(before);
      IntStream.of(invalidated.ids()).forEach(all::remove);
      all.putAll(now);
      QuickVersions updated = new QuickVersions(all);
      if (updated.tableCount() > invalidated.tables()) {
        Set<Integer> present = new HashSet<>(session.list(TABLES, row -> row.getInt(1)));
        all.keySet().removeIf(id -> QuickVersions.isTable(id) && !present.contains(id));
      }
      if (updated.tableCount() == invalidated.tables()) {
        last = Optional.of(new Scan(updated, known.smallCatalogs()));
        hasChanged = true;
      }
    }
    // The digest is read before the versions, so it can show a change one look after them.
    hasOtherOwners = (hasChanged || !owners.isEmpty()) && !invalidated.owners().equals(owners);
    owners = invalidated.owners();
    return last.isPresent();
  }

  private Invalidated invalidated() throws SQLException {
    return session
        .first(
            invalidatedQuery,
            row ->
                new Invalidated(
                    row.getLong(1),
                    Stream.of((Integer[]) row.getArray(2).getArray())
                        .mapToInt(id -> id)
                        .distinct()
                        .toArray(),
                    Objects.toString(row.getString(3))))
        .orElseThrow();
  }

  /** Reads them all, in one snapshot. */
  public QuickVersions scan() throws SQLException {
    Optional<QuickVersions> before = last.map(Scan::versions);
    last = Optional.empty();
    Map<Integer, Long> byId = read(scanQuery);
    long smallCatalogs = byId.remove(SMALL_CATALOGS);
    QuickVersions now = new QuickVersions(byId);
    last = Optional.of(new Scan(before.filter(now::equals).orElse(now), smallCatalogs));
    isTripped = false;
    hasScanned = true;
    owners = "";
    return last.get().versions();
  }

  /** Whether the catalogs have been scanned, or as good as that, since the last {@link #note}. */
  public boolean hasScanned() {
    return hasScanned || isAsScan;
  }

  /** Whether there has been DDL, or a scan, since the last {@link #note}. */
  public boolean mayHaveChanged() {
    return hasScanned || isAsScan || hasChanged;
  }

  /** The same for which tables there are, and who owns them. */
  public boolean mayHaveOtherOwners() {
    return hasScanned || hasOtherOwners;
  }

  /**
   * They have the DDL of all transactions that this snapshot sees. Among many tables, it is quicker
   * to wait for those to send their invalidations than to scan.
   */
  public QuickVersions versionsFor(XidSnapshot snapshot) throws SQLException {
    if (last.filter(scan -> scan.versions().tableCount() >= MANY_TABLES).isEmpty()) {
      return scan();
    }
    for (int tried = 0; tried < MOST_TRIES; tried++) {
      if (session.list(UNFINISHED, row -> row.getInt(1)).stream().noneMatch(snapshot::sees)) {
        session.list(
            query,
            row -> {
              note(row);
              return true;
            });
        QuickVersions versions = versions();
        isAsScan = true;
        return versions;
      }
    }
    return scan();
  }

  private Map<Integer, Long> read(String sql, Object... parameters) throws SQLException {
    Map<Integer, Long> byId = new HashMap<>();
    session.list(sql, row -> byId.put(row.getInt(1), row.getLong(2)), parameters);
    return byId;
  }
}
