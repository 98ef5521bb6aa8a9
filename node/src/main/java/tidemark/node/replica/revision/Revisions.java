package tidemark.node.replica.revision;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.layout.Difference;
import tidemark.node.replica.quarantine.QuarantineTable;

/**
 * A copy's catalogs: the one that its storage has now, and those before it, back to one that is
 * published everywhere. The storage can be ahead of the consistent LSN, as its rows are.
 */
public final class Revisions {
  /**
   * Keeps barriers, sweeping and going back out of each other's way. Any reader could hold an
   * advisory lock.
   */
  static final String EXCLUSIVELY = "SELECT FROM tidemark_data.setup FOR NO KEY UPDATE";

  private static final String SELECT =
      "SELECT number, lsn, catalog, source FROM tidemark_data.catalog ";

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

    /** Empty if it is the same as the catalog. */
    String sourceJson() {
      return source.equals(catalog) ? "" : Json.write(source);
    }
  }

  private final Session session;

  public Revisions(Session session) {
    this.session = session;
  }

  public Entry latest() throws SQLException {
    return latestAfter(-1).orElseThrow();
  }

  /** Nothing, at little cost, if there is none with a higher number. */
  public Optional<Entry> latestAfter(long number) throws SQLException {
    return session.first(
        SELECT + "WHERE number > ? ORDER BY number DESC LIMIT 1", Revisions::read, number);
  }

  /** The catalog in force at an LSN; the oldest that is left, if it lies before them all. */
  public Entry at(Lsn lsn) throws SQLException {
    return session
        .first(
            SELECT + "ORDER BY CASE WHEN lsn <= ? THEN -number ELSE number END LIMIT 1",
            Revisions::read,
            lsn.bits())
        .orElseThrow();
  }

  /** The same as readers find it: with the relations that were in quarantine closed too. */
  public Catalog readableAt(Lsn lsn) throws SQLException {
    return new QuarantineTable(session).closeIn(at(lsn).source(), lsn);
  }

  /** The tables of this entry that a later revision has closed, emptied or described otherwise. */
  public Set<Integer> touchedSince(Entry entry) throws SQLException {
    Set<Integer> touched = new HashSet<>();
    for (Entry later : session.list(SELECT + "WHERE number > ?", Revisions::read, entry.number())) {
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
    return session.list(SELECT + "WHERE lsn > ?", Revisions::read, lsn.bits());
  }

  /** The statement that makes this the only catalog of a copy that is being built. */
  public static String begin(ReducedCatalog catalog, Lsn since) {
    return "DELETE FROM tidemark_data.catalog; INSERT INTO tidemark_data.catalog VALUES (1, %d, ''); %s"
        .formatted(since.bits(), replaceLatest(catalog));
  }

  /** The statement for a copy that is being built, and holds less than its peer. */
  public static String replaceLatest(ReducedCatalog catalog) {
    Entry entry = new Entry(0, Lsn.ZERO, catalog.held(), catalog.source());
    return "UPDATE tidemark_data.catalog SET catalog = %s, source = %s WHERE number = (SELECT max(number) FROM tidemark_data.catalog)"
        .formatted(Sql.literal(Json.write(entry.catalog())), Sql.literal(entry.sourceJson()));
  }

  void add(Entry entry, String revert, Difference difference) throws SQLException {
    session.call(
        "INSERT INTO tidemark_data.catalog VALUES (?, ?, ?, ?, ?, ?, false, ?)",
        entry.number(),
        entry.since().bits(),
        Json.write(entry.catalog()),
        revert,
        array(difference.renewed()),
        array(difference.views()),
        entry.sourceJson());
  }

  /**
   * The catalog that the views are made for. It trails the storage until the end of the transaction
   * that changes both.
   */
  Entry shown() throws SQLException {
    return session
        .first(SELECT + "WHERE shown ORDER BY number DESC LIMIT 1", Revisions::read)
        .orElseThrow();
  }

  /** What lies between the views and the storage. Nothing, if they agree. */
  Optional<Difference> unshown() throws SQLException {
    if (!session.holds("SELECT NOT bool_and(shown) FROM tidemark_data.catalog")) {
      return Optional.empty();
    }
    return Optional.of(new Difference(shown().catalog(), latest().catalog(), touched("NOT shown")));
  }

  void markShown() throws SQLException {
    session.execute("UPDATE tidemark_data.catalog SET shown = true WHERE NOT shown");
  }

  /**
   * Takes back the revisions above an LSN that is at least the consistent one, within the caller's
   * transaction. The rows above it are still there, in the storage that was theirs at that LSN.
   */
  public Catalog revertTo(Lsn lsn, boolean behindHead) throws SQLException {
    session.execute(EXCLUSIVELY);
    Entry target = at(lsn);
    String above = "number > " + target.number();
    Catalog present = latest().catalog();
    Difference difference = new Difference(present, target.catalog(), touched(above));
    List<String> scripts =
        session.texts(
            "SELECT revert FROM tidemark_data.catalog WHERE " + above + " ORDER BY number DESC");
    if (!scripts.isEmpty()) {
      Migration migration = new Migration(session, behindHead, new Retirement(lsn, 0));
      // First forward: a column that was widened stays so, and its view has to be made anew.
      Optional<Difference> unshown = unshown();
      if (unshown.isPresent()) {
        migration.show(unshown.get());
      }
      migration.withoutViews(difference, present, String.join(";\n", scripts));
      migration.show(difference);
      session.execute("DELETE FROM tidemark_data.catalog WHERE " + above);
    }
    new QuarantineTable(session).revertTo(lsn);
    return target.catalog();
  }

  private Set<Integer> touched(String condition) throws SQLException {
    return Set.copyOf(
        session.list(
            "SELECT unnest(touched) FROM tidemark_data.catalog WHERE " + condition,
            row -> row.getInt(1)));
  }

  private static int[] array(Set<Integer> ids) {
    return ids.stream().mapToInt(Integer::intValue).toArray();
  }

  /**
   * Destroys what the revisions at or below {@code retired} set aside, and forgets the catalogs
   * that were replaced at or below {@code forgotten}. Those are needed to rebuild lost queues.
   */
  public void sweep(Lsn retired, Lsn forgotten) throws SQLException {
    String due = "revert <> '' AND lsn <= " + retired.bits();
    String replaced =
        "number < (SELECT max(number) FROM tidemark_data.catalog WHERE lsn <= %d)"
            .formatted(forgotten.min(retired).bits());
    if (!session.holds(
        "SELECT EXISTS (SELECT FROM tidemark_data.catalog WHERE %s OR %s)"
            .formatted(due, replaced))) {
      return;
    }
    // Readers queue behind a wait for a table's lock, so there is hardly any.
    session.execute("BEGIN; SET LOCAL lock_timeout = '20ms'");
    try {
      session.execute(EXCLUSIVELY);
      if (Retirement.sweep(session, latest().catalog(), retired)) {
        session.execute(
            "UPDATE tidemark_data.catalog SET revert = '' WHERE %s; DELETE FROM tidemark_data.catalog WHERE %s"
                .formatted(due, replaced));
      }
      session.execute("COMMIT");
    } catch (SQLException e) {
      session.execute("ROLLBACK");
      throw e;
    }
  }

  private static Entry read(ResultSet row) throws SQLException {
    Catalog catalog = Json.read(row.getString(3), Catalog.class);
    String source = row.getString(4);
    return new Entry(
        row.getLong(1),
        new Lsn(row.getLong(2)),
        catalog,
        source.isEmpty() ? catalog : Json.read(source, Catalog.class));
  }
}
