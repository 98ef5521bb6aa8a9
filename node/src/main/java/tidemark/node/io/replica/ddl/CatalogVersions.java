package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/**
 * A copy's catalogs: the one that its storage has now, and those before it, back to one that is
 * published everywhere. The storage can be ahead of the consistent LSN, as its rows are.
 */
public final class CatalogVersions {
  /**
   * The lock that serializes barriers, sweeping and reverting. It is a row lock because any reader
   * could hold an advisory lock.
   */
  public static final String EXCLUSIVELY = "SELECT FROM tidemark_data.setup FOR NO KEY UPDATE";

  static final String INSERT =
      "INSERT INTO tidemark_data.catalog (number, lsn, stamp, schema_change, catalog, source, advanced, revert, renewed, touched, shown)";

  /**
   * A catalog, and the commit that made it.
   *
   * @param catalog what this copy's storage and views are made for
   * @param source as capture has it. It differs only if the copy cannot create all of it.
   */
  public record Entry(long number, Lsn since, Catalog catalog, Catalog source) {
    public Entry(long number, Lsn since, Catalog catalog) {
      this(number, since, catalog, catalog);
    }

    /** As it is on every copy that could create all of it. */
    public Entry ofSource() {
      return new Entry(number, since, source);
    }
  }

  /**
   * An entry that is to be appended.
   *
   * @param schemaChange present if this schema change alone leads from the previous entry to this
   *     one
   * @param advanced see {@link #tablesAdvanced}
   * @param revert the script that reverts the storage
   */
  public record Addition(
      Entry entry,
      Optional<SchemaChange> schemaChange,
      int advanced,
      String revert,
      Set<Integer> renewed,
      Set<Integer> touched) {
    public Addition(
        Entry entry,
        Optional<SchemaChange> schemaChange,
        int advanced,
        String revert,
        CatalogDiff difference) {
      this(entry, schemaChange, advanced, revert, difference.renewed(), difference.views());
    }
  }

  private final Session session;
  private final CatalogStore store;

  public CatalogVersions(Session session) {
    this.session = session;
    store = new CatalogStore(session);
  }

  /** Begins a transaction, until whose end the copy makes no schema change. */
  public void beginHoldingOffChanges() throws SQLException {
    session.execute("BEGIN READ WRITE; " + EXCLUSIVELY);
  }

  public Entry latest() throws SQLException {
    return latestAfter(-1).orElseThrow();
  }

  /** Nothing, at little cost, if there is none with a higher number. */
  public Optional<Entry> latestAfter(long number) throws SQLException {
    return store.first("WHERE number > ? ORDER BY number DESC", number);
  }

  /** The catalog in force at an LSN; the oldest that is left, if it lies before them all. */
  public Entry at(Lsn lsn) throws SQLException {
    return store
        .first("ORDER BY CASE WHEN lsn <= ? THEN -number ELSE number END", lsn.bits())
        .orElseThrow();
  }

  /**
   * The catalog as readers find it: the relations that were closed on this server are closed in it
   * too.
   */
  public Catalog readableAt(Lsn lsn) throws SQLException {
    return new QuarantineTable(session).closeIn(at(lsn).source(), lsn);
  }

  /** The last LSN up to this one at which no table held the sites; zero if there was none. */
  public TimedLsn lastWhole(TimedLsn reached) throws SQLException {
    return QuarantinedRelation.lastWhole(
        reached, new LastWholeRows(session).quarantined(), lsn -> at(lsn).source());
  }

  /** The tables of this entry that a later schema change has closed, emptied or redefined. */
  public Set<Integer> touchedSince(Entry entry) throws SQLException {
    Set<Integer> touched = new HashSet<>();
    for (Entry later : all("number > " + entry.number())) {
      Map<Integer, Table> tables = later.catalog().tablesById();
      touched.addAll(later.catalog().closed().keySet());
      entry.catalog().tables().stream()
          .filter(table -> !table.equals(tables.get(table.id())))
          .forEach(table -> touched.add(table.id()));
    }
    touched.addAll(
        session.list(
            "SELECT unnest(renewed) FROM tidemark_data.catalog WHERE number > ?",
            row -> row.getInt(1),
            entry.number()));
    return touched;
  }

  public List<Entry> above(Lsn lsn) throws SQLException {
    return all("lsn > " + lsn.bits());
  }

  private List<Entry> all(String condition) throws SQLException {
    List<Entry> entries = new ArrayList<>();
    for (String number :
        session.texts(
            "SELECT number FROM tidemark_data.catalog WHERE " + condition + " ORDER BY number")) {
      store.first("WHERE number = ?", Long.parseLong(number)).ifPresent(entries::add);
    }
    return entries;
  }

  /**
   * How many tables this commit's unfinished schema change has changed so far; 0 if there is none.
   */
  public int tablesAdvanced(Lsn commit) throws SQLException {
    return (int)
        session.number(
            "SELECT CASE lsn WHEN ? THEN advanced ELSE 0 END FROM tidemark_data.catalog ORDER BY number DESC LIMIT 1",
            commit.bits());
  }

  /** The entry from which the unfinished schema change started. */
  public Entry latestFinished() throws SQLException {
    return store.first("WHERE advanced = 0 ORDER BY number DESC").orElseThrow();
  }

  /** The statement that makes this the only catalog of a copy that is being built. */
  public static String begin(ReducedCatalog catalog, Lsn since) {
    return "DELETE FROM tidemark_data.catalog; INSERT INTO tidemark_data.catalog VALUES (1, %1$d, ''); UPDATE tidemark_data.shard SET examined = %1$d; %2$s"
        .formatted(since.bits(), replaceLatest(catalog));
  }

  /** The statement for a copy that is being built, and holds less than its peer. */
  public static String replaceLatest(ReducedCatalog catalog) {
    CatalogStore.Columns columns =
        CatalogStore.whole(new Entry(0, Lsn.ZERO, catalog.held(), catalog.source()));
    return "UPDATE tidemark_data.catalog SET stamp = %d, schema_change = '', catalog = %s, source = %s WHERE number = (SELECT max(number) FROM tidemark_data.catalog)"
        .formatted(columns.stamp(), Sql.literal(columns.catalog()), Sql.literal(columns.source()));
  }

  /** Appends entries, which are not shown yet. */
  public void add(List<Addition> additions) throws SQLException {
    if (additions.isEmpty()) {
      return;
    }
    List<CatalogStore.Columns> columns = store.columnsFor(additions);
    session.call(
        INSERT
            + " SELECT number, lsn, stamp, schema_change, catalog, source, advanced, revert, renewed::int4[], touched::int4[], false"
            + " FROM unnest(?::int8[], ?::int8[], ?::int8[], ?::text[], ?::text[], ?::text[], ?::int4[], ?::text[], ?::text[], ?::text[])"
            + " entry(number, lsn, stamp, schema_change, catalog, source, advanced, revert, renewed, touched)",
        additions.stream().mapToLong(each -> each.entry().number()).toArray(),
        additions.stream().mapToLong(each -> each.entry().since().bits()).toArray(),
        columns.stream().mapToLong(CatalogStore.Columns::stamp).toArray(),
        columns.stream().map(CatalogStore.Columns::encodedChange).toArray(String[]::new),
        columns.stream().map(CatalogStore.Columns::catalog).toArray(String[]::new),
        columns.stream().map(CatalogStore.Columns::source).toArray(String[]::new),
        additions.stream().mapToInt(Addition::advanced).toArray(),
        additions.stream().map(Addition::revert).toArray(String[]::new),
        additions.stream().map(each -> array(each.renewed())).toArray(String[]::new),
        additions.stream().map(each -> array(each.touched())).toArray(String[]::new));
  }

  /**
   * The catalog that the views are made for. It trails the storage until the end of the transaction
   * that changes both.
   */
  public Entry shown() throws SQLException {
    return store.first("WHERE shown ORDER BY number DESC").orElseThrow();
  }

  /** The catalog that the views were made for; empty before the first sync has made them. */
  public Catalog shownOrEmpty() throws SQLException {
    return store
        .first("WHERE shown ORDER BY number DESC")
        .map(Entry::catalog)
        .orElse(Catalog.EMPTY);
  }

  /** What lies between the views and the storage. Nothing, if they agree. */
  public Optional<CatalogDiff> unshown() throws SQLException {
    if (!session.queryBoolean(
        "SELECT EXISTS (SELECT FROM tidemark_data.catalog WHERE NOT shown)")) {
      return Optional.empty();
    }
    return Optional.of(
        new CatalogDiff(shown().catalog(), latest().catalog(), touched("NOT shown")));
  }

  /** For each relation whose view is yet to be made again, the last commit that changed it. */
  public Map<Integer, Lsn> lastUnshownChanges() throws SQLException {
    return session
        .list(
            "SELECT id, max(lsn) FROM tidemark_data.catalog, unnest(touched) id WHERE NOT shown GROUP BY id",
            row -> Map.entry(row.getInt(1), new Lsn(row.getLong(2))))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  public void markShown() throws SQLException {
    session.execute("UPDATE tidemark_data.catalog SET shown = true WHERE NOT shown");
  }

  /** The last entry with a lower number. */
  public Entry before(long number) throws SQLException {
    return store.first("WHERE number < ? ORDER BY number DESC", number).orElseThrow();
  }

  /** The relations whose views the entries with a higher number have changed. */
  public Set<Integer> touchedAbove(long number) throws SQLException {
    return touched("number > " + number);
  }

  private Set<Integer> touched(String condition) throws SQLException {
    return Set.copyOf(
        session.list(
            "SELECT unnest(touched) FROM tidemark_data.catalog WHERE " + condition,
            row -> row.getInt(1)));
  }

  static String array(Set<Integer> ids) {
    return ids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }

  /**
   * Drops what the schema changes at or below {@code retired} set aside, except for {@link
   * LastWholeRows}, and deletes the catalogs that were replaced at or below {@code forgotten}.
   * Until then they are needed to rebuild lost queues. The oldest catalog that stays is one that is
   * stored whole.
   *
   * <p>It stops before a change that the views do not show yet. A copy that is behind its head can
   * be deferring views at an LSN that the site has long published.
   */
  public void sweep(Lsn retired, Lsn forgotten) throws SQLException {
    long shown =
        session.number(
            "SELECT least(min(lsn) - 1, ?) FROM tidemark_data.catalog WHERE NOT shown",
            retired.bits());
    sweepShown(new Lsn(shown), forgotten);
  }

  private void sweepShown(Lsn retired, Lsn forgotten) throws SQLException {
    String due = "revert <> '' AND lsn <= " + retired.bits();
    String replaced =
        "number < (SELECT max(number) FROM tidemark_data.catalog WHERE lsn <= %d AND catalog <> '' AND advanced = 0)"
            .formatted(forgotten.min(retired).bits());
    String mayHaveOpened =
        "lsn BETWEEN (SELECT examined FROM tidemark_data.shard) AND %d AND EXISTS (SELECT FROM tidemark_data.last_whole UNION ALL SELECT FROM tidemark_data.stage WHERE channel = -1)"
            .formatted(retired.bits());
    if (!session.queryBoolean(
            "SELECT EXISTS (SELECT FROM tidemark_data.catalog WHERE %s OR %s OR %s) OR EXISTS (SELECT FROM tidemark_data.shard WHERE sweep_is_due)"
                .formatted(due, replaced, mayHaveOpened))
        && !new FormerState(session).isReplacedAt(retired)) {
      return;
    }
    String forget =
        "UPDATE tidemark_data.shard SET sweep_is_due = false WHERE sweep_is_due; UPDATE tidemark_data.catalog SET revert = '' WHERE %s; DELETE FROM tidemark_data.catalog WHERE %s"
            .formatted(due, replaced);
    while (sweepSome(retired, forget) == RetiredObjects.Remaining.MORE) {
      // Each transaction takes only as many locks as the server has room for.
    }
  }

  private RetiredObjects.Remaining sweepSome(Lsn retired, String afterTheLast) throws SQLException {
    // Readers queue behind a wait for a table's lock, so the timeout is very short.
    session.execute("BEGIN; SET LOCAL lock_timeout = '20ms'");
    try {
      session.execute(EXCLUSIVELY);
      if (!session.queryBoolean("SELECT setup IS NOT NULL FROM tidemark_data.setup")) {
        session.execute("ROLLBACK"); // The copy has been emptied since the bound was chosen.
        return RetiredObjects.Remaining.NOTHING;
      }
      InjectionPoints.reach("collector-amid-sweep");
      new LastWholeRows(session).update(retired);
      FormerState former = new FormerState(session);
      if (former.isReplacedAt(retired)) {
        former.forget();
      }
      List<String> dropped =
          session.texts(
              "SELECT versions::text FROM tidemark_data.retiring WHERE lsn <= ? AND versions::text ^@ 'tidemark_data.'",
              retired.bits());
      List<Long> kept = new ArrayList<>(former.keptObjects());
      session.list(
          "SELECT storage::int8 FROM tidemark_data.kept_storage WHERE storage <> 0 AND to_regclass('tidemark.promotion') IS NULL",
          row -> kept.add(row.getLong(1)));
      RetiredObjects.Remaining left =
          RetiredObjects.sweep(session, retired, dropped, LockBudget.tablesOnCopy(session), kept);
      if (left == RetiredObjects.Remaining.NOTHING) {
        session.call(
            "SELECT tidemark_data.finish_retiring(relation) FROM tidemark_data.retiring WHERE lsn <= ?",
            retired.bits());
        new QuarantineTable(session).forgetEnded(retired);
      }
      session.execute(
          left == RetiredObjects.Remaining.NOTHING ? afterTheLast + "; COMMIT" : "COMMIT");
      return left;
    } catch (SQLException e) {
      session.execute("ROLLBACK");
      throw e;
    }
  }
}
