package tidemark.node.command.promote;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteReader;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.RowKey;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.storage.FragmentTable;
import tidemark.node.io.replica.storage.RowArray;
import tidemark.node.io.replica.versions.ddl.CatalogRevert;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/**
 * Rewinds a copy's tables of current rows to their state at an LSN, in the caller's transaction. It
 * does not scan them: each row above the LSN is found through an undo table or the record of
 * inserted keys. The exceptions are a table whose key was redefined above the LSN, so that those
 * keys no longer fit, and one with rows of a large transaction that were written before a commit
 * above the LSN, or have none.
 */
public final class RewindToLsn {
  private static final int BATCHES_PER_FETCH = 16;
  private static final int TABLES_PER_QUERY = 32;
  private static final long BUFFER_BYTES = 1 << 20;

  /** Outlasts the later catalogs, if those are taken back in several transactions. */
  private static final String REKEYED = "tidemark_data.rekeyed";

  /** A row that was changed counts as removed and as restored. */
  public record Undone(String table, long removed, long restored) {
    public Undone plus(Undone other) {
      return new Undone(table, removed + other.removed, restored + other.restored);
    }
  }

  private final Session session;
  private final Lsn lsn;

  /** Those whose rows can be found by their keys. */
  private final Map<Integer, Table> tables = new HashMap<>();

  private final Map<Integer, Map<RowKey, TableWrites.Version>> inserted = new HashMap<>();
  private final Map<String, Undone> undone = new TreeMap<>();

  public RewindToLsn(Session session, Lsn lsn) {
    this.session = session;
    this.lsn = lsn;
  }

  /**
   * Takes back schema changes too. The views show the state at the LSN from the commit on.
   *
   * @param isLastCommit whether the copy is known to have no part of a later commit
   * @param done the tables that a {@link ParallelRewind} has rewound
   */
  public List<Undone> run(boolean behindHead, boolean isLastCommit, Map<Integer, Undone> done)
      throws SQLException {
    Set<Integer> rekeyed = rekeyed();
    Catalog catalog = new CatalogRevert(session, behindHead).revertTo(lsn);
    new LastWholeRows(session).update(lsn);
    // The storage of a table that is closed on this server may be damaged in any way, and is not
    // promoted.
    Set<Integer> quarantined =
        new QuarantineTable(session).closeIn(Catalog.EMPTY, lsn).closed().keySet();
    List<Table> whole =
        catalog.tables().stream().filter(table -> !quarantined.contains(table.id())).toList();
    whole.stream()
        .filter(table -> done.containsKey(table.id()))
        .forEach(
            table -> count(table, done.get(table.id()).removed(), done.get(table.id()).restored()));
    whole = whole.stream().filter(table -> !done.containsKey(table.id())).toList();
    Set<Integer> tagged = TaggedRows.tablesAbove(session, lsn);
    for (Table table : whole) {
      if (!tagged.contains(table.id()) && !rekeyed.contains(table.id())) {
        tables.put(table.id(), table);
      } else {
        count(table, session.number(removal(table, lsn, "true")), 0);
      }
    }
    session.execute("SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off");
    removeInserted();
    List<Table> suspects =
        whole.stream().filter(table -> !isLastCommit || tagged.contains(table.id())).toList();
    for (List<Table> some : Lists.partition(suspects, TABLES_PER_QUERY)) {
      for (Table table : changedAmong(some)) {
        restore(table);
      }
    }
    session.call("UPDATE tidemark.consistent SET lsn = ?", lsn.bits());
    return List.copyOf(undone.values());
  }

  /**
   * Takes back the latest schema changes, of about so many tables, so that {@link #run} needs fewer
   * locks. The caller keeps readers out from here on. Returns false if none was left.
   */
  public boolean takeBackSomeChanges(boolean behindHead, int most) throws SQLException {
    if (!session.hasRelation(REKEYED)) {
      int[] ids = Ints.toArray(rekeyed());
      session.execute("CREATE TABLE " + REKEYED + " (id int4 PRIMARY KEY)");
      session.call("INSERT INTO " + REKEYED + " SELECT unnest(?::int4[])", (Object) ids);
    }
    return new CatalogRevert(session, behindHead).revertSomeAbove(lsn, most);
  }

  /** The tables whose key was redefined above the LSN. */
  private Set<Integer> rekeyed() throws SQLException {
    if (session.hasRelation(REKEYED)) {
      return Set.copyOf(session.list("TABLE " + REKEYED, row -> row.getInt(1)));
    }
    CatalogVersions versions = new CatalogVersions(session);
    Catalog then = versions.at(lsn).catalog();
    List<CatalogVersions.Entry> later = versions.above(lsn);
    return then.tables().stream()
        .filter(table -> !later.stream().allMatch(entry -> keepsKey(table, then, entry.catalog())))
        .map(Table::id)
        .collect(Collectors.toSet());
  }

  private List<Table> changedAmong(List<Table> some) throws SQLException {
    String query =
        IntStream.range(0, some.size())
            .mapToObj(
                i ->
                    "(SELECT %d FROM %s WHERE %s LIMIT 1)"
                        .formatted(
                            i, new TableLayout(some.get(i)).undo(), TaggedRows.endsAbove(lsn)))
            .collect(Collectors.joining(" UNION ALL "));
    // Rolled back, so that only the tables that change stay locked.
    session.execute("SAVEPOINT looking");
    List<Table> changed = session.list(query, row -> some.get(row.getInt(1)));
    session.execute("ROLLBACK TO looking; RELEASE looking");
    return changed;
  }

  private static boolean keepsKey(Table table, Catalog then, Catalog later) {
    return later.table(table.id()).map(RewindToLsn::key).orElse(key(table)).equals(key(table))
        && !table.uses(then.typesBrokenIn(later));
  }

  private static List<String> key(Table table) {
    return table.identity().stream()
        .map(table.columns()::get)
        .map(column -> column.number() + " " + column.type())
        .toList();
  }

  /** Deletes those of the rows above the LSN that meet a condition, and counts them. */
  static String removal(Table table, Lsn lsn, String condition) {
    return "WITH gone AS (DELETE FROM %s WHERE %s AND %s RETURNING 1) SELECT count(*) FROM gone"
        .formatted(new TableLayout(table).current(), condition, TaggedRows.beginsAbove(lsn));
  }

  /** Moves those of the LSN's rows back from undo that meet a condition, and counts them. */
  static String restoration(Table table, Lsn lsn, String condition) {
    TableLayout layout = new TableLayout(table);
    return """
        WITH back AS (DELETE FROM %1$s WHERE %4$s AND %5$s RETURNING *),
             put AS (INSERT INTO %2$s (%3$s) SELECT %3$s FROM back RETURNING 1)
        SELECT count(*) FROM put
        """
        .formatted(
            layout.undo(),
            layout.current(),
            Sql.list(Sql.columns(table), "_tm_from"),
            condition,
            TaggedRows.currentAt(lsn));
  }

  private void removeInserted() throws SQLException {
    session.execute(
        "DECLARE inserted CURSOR FOR SELECT keys FROM tidemark_data.inserted WHERE _tm_to > "
            + lsn.bits());
    long buffered = 0;
    for (List<byte[]> batches = fetch(); !batches.isEmpty(); batches = fetch()) {
      for (byte[] keys : batches) {
        read(new ByteReader("a list of inserted keys", keys));
        buffered += keys.length;
        if (buffered > BUFFER_BYTES) {
          flush();
          buffered = 0;
        }
      }
    }
    flush();
    session.execute("CLOSE inserted");
  }

  private List<byte[]> fetch() throws SQLException {
    return session.list("FETCH " + BATCHES_PER_FETCH + " FROM inserted", row -> row.getBytes(1));
  }

  private void read(ByteReader in) throws SQLException {
    while (in.remaining() > 0) {
      Optional<Table> table = Optional.ofNullable(tables.get(in.int32()));
      for (long count = in.varint(); count > 0; count--) {
        Tuple key = Tuple.read(in);
        if (table.isPresent() && table.get().identityWidth() == key.columns()) {
          add(table.get(), key);
        }
      }
    }
  }

  private void add(Table table, Tuple key) throws SQLException {
    List<Optional<String>> values =
        new ArrayList<>(Collections.nCopies(table.columns().size(), Optional.empty()));
    Map<Integer, LargeValue> large = new HashMap<>();
    for (int nth = 0; nth < key.columns(); nth++) {
      if (key.isLarge(nth)) {
        large.put(table.identity(nth), key.large(nth));
      } else if (key.hasValue(nth)) {
        values.set(table.identity(nth), Optional.of(key.text(nth)));
      }
    }
    for (LargeValue value : large.values()) {
      if (!FragmentTable.isWhole(value, session)) {
        return; // It has been collected, so its row is from before the LSN.
      }
    }
    Tuple row = Tuple.of(values).referringTo(large);
    inserted
        .computeIfAbsent(table.id(), id -> new HashMap<>())
        .put(new RowKey(table, row), new TableWrites.Version(row, Lsn.ZERO, Lsn.MAX));
  }

  private void flush() throws SQLException {
    for (Map.Entry<Integer, Map<RowKey, TableWrites.Version>> keys : inserted.entrySet()) {
      Table table = tables.get(keys.getKey());
      RowArray rows = RowArray.of(List.copyOf(keys.getValue().values()));
      String type = new TableLayout(table).routines().writeType();
      remove(table, "unnest(%s::text[]::%s[])".formatted(rows.placeholder(), type), rows);
    }
    inserted.clear();
  }

  private void restore(Table table) throws SQLException {
    TableLayout layout = new TableLayout(table);
    // A keyless row is never changed, only inserted or deleted.
    if (!table.isKeyless() && tables.containsKey(table.id())) {
      remove(
          table, "(SELECT * FROM %s WHERE %s)".formatted(layout.undo(), TaggedRows.endsAbove(lsn)));
    }
    count(table, 0, session.number(restoration(table, lsn, "true")));
  }

  /** Deletes the rows above the LSN that have one of these keys. */
  private void remove(Table table, String keys, Object... parameters) throws SQLException {
    TableLayout layout = new TableLayout(table);
    long removed =
        session.number(
            """
            WITH gone AS (
              DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
                SELECT _tm_tid FROM %2$s n, LATERAL (SELECT s.ctid AS _tm_tid FROM %1$s s WHERE %3$s AND s._tm_from > %4$d OFFSET 0) b))
              RETURNING 1)
            SELECT count(*) FROM gone
            """
                .formatted(layout.current(), keys, layout.keyMatch().same(), lsn.bits()),
            parameters);
    count(table, removed, 0);
  }

  private void count(Table table, long removed, long restored) {
    if (removed + restored > 0) {
      String name = table.qualifiedName();
      undone.merge(name, new Undone(name, removed, restored), Undone::plus);
    }
  }
}
