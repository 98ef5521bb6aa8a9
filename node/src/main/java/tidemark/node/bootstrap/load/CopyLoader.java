package tidemark.node.bootstrap.load;

import com.google.common.collect.Lists;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.postgresql.copy.PGCopyOutputStream;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.SpareConnections;
import tidemark.node.base.postgres.SqlTasks;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.follow.EarlyGrants;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.site.TableStorage;
import tidemark.node.io.replica.storage.UnfitIndex;
import tidemark.node.io.replica.versions.view.PlaceholderViews;

/** Creates and fills a copy's tables, for one attempt. Several threads may use it at once. */
public final class CopyLoader {
  private static final int BUFFER_BYTES = 1 << 16;

  /** The parallel workers that a server has to spare with its default settings. */
  private static final int INDEX_WORKERS = 7;

  /** Each takes a few locks until its transaction ends. */
  private static final int PLACEHOLDERS_PER_TRANSACTION = 100;

  /** A session plans anew after so many commits, and each time that they have doubled. */
  private static final int FIRST_REPLANNING = 32;

  private static final String DIVISION_BY_ZERO = "22012";

  /** A {@code COPY} in progress. */
  public final class Load {
    private final Session session;
    private final PGCopyOutputStream rows;

    private final HintBits hintBits;
    private final long start;

    private Load(String table, String statement) throws SQLException {
      session = beginFenced();
      hintBits = hintBitsByTable.computeIfAbsent(table, HintBits::new);
      start = hintBits.begin(session);
      rows = new PGCopyOutputStream(session.copy().copyIn(statement), BUFFER_BYTES);
    }

    /** Takes rows in {@code COPY} text format. */
    public OutputStream rows() {
      return rows;
    }

    /** See {@link SiteLayout#tagsLoadedRows}. The sites of one sync may differ in that. */
    boolean takesTags() {
      return layout.tagsLoadedRows();
    }

    /** Commits, and returns the number of rows. */
    public long finish() throws SQLException {
      long count = rows.endCopy();
      end();
      return count;
    }

    public void abandon() throws SQLException {
      session.connection().abort(Runnable::run);
    }

    void finish(String lastStatement, Object... parameters) throws SQLException {
      rows.endCopy();
      session.call(lastStatement, parameters);
      end();
    }

    private void end() throws SQLException {
      // No hint bit is set before its commit is flushed.
      session.execute("SET LOCAL synchronous_commit = on; COMMIT");
      hintBits.follow(session, start);
      idle.add(session);
    }
  }

  /** What is done in one fenced transaction. */
  interface Work<T> {
    T in(Session session) throws SQLException;
  }

  private final Scope scope;
  private final Copy copy;
  private Set<Integer> staying = Set.of();
  private final SiteLayout layout;
  private final int attempt;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  private final Map<Session, Integer> commitsBySession = new ConcurrentHashMap<>();
  private final Map<String, HintBits> hintBitsByTable = new ConcurrentHashMap<>();

  /** By table, the error with which the server rejected some of its rows. */
  private final Map<Integer, String> rejections = new ConcurrentHashMap<>();

  private volatile ReducedCatalog created = ReducedCatalog.of(Catalog.EMPTY);
  private volatile Set<Integer> reduced = Set.of();
  private volatile boolean mayHaveTypes;
  private volatile int connections;
  private volatile String begin = "BEGIN";
  private volatile Runnable afterCommit = () -> {};

  public CopyLoader(Scope scope, Copy copy, int attempt) {
    this.scope = scope;
    this.copy = copy;
    this.attempt = attempt;
    layout = Layouts.of(copy);
    mayHaveTypes = attempt > 1;
  }

  SiteLayout layout() {
    return layout;
  }

  /** How many connections may create tables at once. Otherwise it goes by those that are free. */
  void createWith(int connections) {
    this.connections = connections;
  }

  /** For a caller that ends with a synchronous commit of its own on the copy. */
  public void commitWithoutWaiting() {
    begin = "BEGIN; SET LOCAL synchronous_commit = off";
  }

  /** The listener hears of each transaction that the copy has finished, other than a load. */
  void afterEachCommit(Runnable listener) {
    afterCommit = listener;
  }

  /**
   * Removes the tables of an earlier attempt and creates them empty, except for those in {@code
   * kept}. Their views refuse readers below {@code since}. A table that the server cannot create is
   * closed on this server.
   */
  public void create(Catalog catalog, Lsn since, List<Table> kept) throws SQLException {
    create(created.withSource(catalog), since, kept, id -> since);
  }

  /**
   * The same, starting from the catalog that another copy of the shard was able to create. A
   * relation may be readable from an earlier LSN.
   */
  public void create(
      ReducedCatalog catalog, Lsn since, List<Table> kept, IntFunction<Lsn> readableFrom)
      throws SQLException {
    if (connections == 0) {
      createWith(fenced(session -> SpareConnections.upTo(InitialSync.MAX_CONNECTIONS, session)));
    }
    Scope evicting = evictReaders();
    try (evicting) {
      created =
          new StorageBuilder(this, copy, since, connections)
              .build(catalog, kept, mayHaveTypes, readableFrom);
    }
    mayHaveTypes = true;
    reduced = created.reductions().keySet();
    quarantineReduced(since);
  }

  /** Has it leave these relations as they are, with their rows and indexes. */
  public void leave(Set<Integer> relations) {
    staying = Set.copyOf(relations);
  }

  Set<Integer> staying() {
    return staying;
  }

  Set<Integer> tablesWithLastWholeRows() throws SQLException {
    return fenced(session -> new LastWholeRows(session).all().keySet());
  }

  /**
   * Records what {@link #create} left out. Call it again after taking over another copy's records.
   */
  public void quarantineReduced(Lsn since) throws SQLException {
    fenced(
        session -> {
          session.execute(CatalogVersions.replaceLatest(created));
          new QuarantineTable(session).addReductions(created, since);
          return since;
        });
  }

  /** Whether the table's rows are wanted: it has been created in full, and none was rejected. */
  public boolean accepts(Table table) {
    return !reduced.contains(table.id()) && !rejections.containsKey(table.id());
  }

  /** Rethrows the failure, unless the server has rejected the table's rows. */
  void reject(Table table, SQLException failure) throws SQLException {
    if (!Database.isRejection(failure)) {
      throw failure;
    }
    rejections.putIfAbsent(table.id(), Database.firstLine(failure));
  }

  /**
   * Closes, on this server, the tables whose rows were rejected. They are emptied and given their
   * key, so that their storage is what later schema changes expect.
   */
  void quarantineRejected(Lsn since) throws SQLException {
    for (Table table : created.held().tables()) {
      if (rejections.containsKey(table.id())) {
        TableStorage storage = layout.storageOf(table);
        pieces().forgetRows(table);
        Scope evicting = evictReaders();
        try (evicting) {
          execute(storage.truncate());
        }
        pieces().runOnce(table, 0, storage.createKey());
        fenced(
            session -> {
              new QuarantineTable(session)
                  .add(created.source(), table.id(), since, rejections.get(table.id()));
              return table;
            });
      }
    }
  }

  /** Comes before {@link #create}, whose views then get the source's grants at once. */
  void expect(DefinitionReading reading, Lsn lsn) throws SQLException {
    if (!copy.behindHead()) {
      execute(EarlyGrants.of(reading, lsn));
    }
  }

  /** Stores the source's definitions, so that a new copy can be promoted at once. */
  public void define(DefinitionReading reading) throws SQLException {
    fenced(
        session -> {
          new StoredDefinitions(session).insert(reading);
          return reading;
        });
  }

  /** On a single server: creates a refusing view for each table whose name is still free. */
  public void createPlaceholders(Catalog catalog) throws SQLException {
    if (!layout.hasPlaceholders()) {
      if (texts("SELECT number FROM tidemark_data.catalog LIMIT 1").isEmpty()) {
        create(catalog, Lsn.ZERO, List.of());
      }
      return;
    }
    if (catalog.types().stream().anyMatch(UserType::isOfExtension)
        && !withoutName(catalog).isEmpty()) {
      createExtensions(catalog);
    }
    List<Table> missing = withoutName(catalog);
    for (List<Table> some : Lists.partition(missing, PLACEHOLDERS_PER_TRANSACTION)) {
      execute(PlaceholderViews.openScript(some));
    }
  }

  private List<Table> withoutName(Catalog catalog) throws SQLException {
    return fenced(session -> new PlaceholderViews(session).missing(catalog, relation -> true));
  }

  /**
   * Creates the extensions first, so that placeholders have their types. One that is rejected is
   * tried again by {@link #create}.
   */
  private void createExtensions(Catalog catalog) throws SQLException {
    for (UserType type : catalog.types().stream().filter(UserType::isOfExtension).toList()) {
      try {
        execute(type.statement());
      } catch (SQLException e) {
        if (!Database.isRejection(e)) {
          throw e;
        }
      }
    }
  }

  public FinishedPieces pieces() {
    return new FinishedPieces(this);
  }

  /** Begins a load in which each row ends with its tag, if the layout keeps that. */
  public Load beginTagged(Table table) throws SQLException {
    TableStorage storage = layout.storageOf(table);
    return begin(storage.rows(), storage.copyIn());
  }

  public void forgetCatalog() throws SQLException {
    execute("DELETE FROM tidemark_data.catalog; DELETE FROM tidemark_data.quarantine");
  }

  public Load begin(String table, String copyStatement) throws SQLException {
    return new Load(table, copyStatement);
  }

  /**
   * One task for each index, largest table first; they may run in parallel. An index build gets its
   * parallel workers when it starts or not at all, so each asks only for its share of them.
   */
  List<Task> indexTasks() throws SQLException {
    Catalog catalog = created.held();
    Map<Table, Double> bytes = new HashMap<>();
    double all = 1;
    String[] storage =
        catalog.tables().stream().map(t -> layout.storageOf(t).rows()).toArray(String[]::new);
    Iterator<String> sizes =
        fenced(
                session ->
                    session.texts("SELECT pg_relation_size(unnest(?::text[]))", (Object) storage))
            .iterator();
    for (Table table : catalog.tables()) {
      bytes.put(table, Double.valueOf(sizes.next()));
      all += bytes.get(table) * (1 + table.indexes().size());
    }
    List<Task> tasks = new ArrayList<>();
    for (Table table :
        catalog.tables().stream()
            .filter(t -> !staying.contains(t.id()))
            .sorted(Comparator.comparing(t -> -bytes.get(t)))
            .toList()) {
      String share =
          "SET LOCAL max_parallel_maintenance_workers = %d; "
              .formatted(Math.round(INDEX_WORKERS * bytes.get(table) / all));
      tasks.add(() -> indexKey(table, share));
      IntStream.range(0, table.indexes().size())
          .forEach(i -> tasks.add(() -> index(table, i, share)));
    }
    return tasks;
  }

  private void indexKey(Table table, String settings) throws SQLException {
    try {
      pieces().runOnce(table, 0, settings + layout.storageOf(table).createKey());
    } catch (SQLException e) {
      reject(table, e);
    }
  }

  private void index(Table table, int nth, String settings) throws SQLException {
    String definition = table.indexes().get(nth);
    String script = layout.storageOf(table).createIndex(definition);
    try {
      pieces().runOnce(table, 1 + nth, settings + script);
    } catch (SQLException e) {
      UnfitIndex.leaveOut(table, definition, e);
    }
  }

  /**
   * The {@code ANALYZE} tasks. They come after the indexes, whose expressions have statistics of
   * their own.
   */
  List<Task> analyzeTasks() {
    return created.held().tables().stream()
        .filter(table -> !staying.contains(table.id()))
        .<Task>map(table -> () -> execute(layout.storageOf(table).analyze()))
        .toList();
  }

  List<String> texts(String query) throws SQLException {
    return fenced(session -> session.texts(query));
  }

  /**
   * Runs each script in its own transaction: one for thousands of tables would run out of locks.
   */
  void executeEach(List<String> scripts) throws SQLException {
    for (String script : scripts) {
      execute(script);
    }
  }

  /**
   * Runs each script in its own transaction, several at once, and returns the keys of those that
   * have committed. After a failure it starts no more, and does not report it: the scripts may only
   * have got in each other's way.
   */
  <K> Set<K> tryInParallel(Map<K, String> scripts, int connections) throws SQLException {
    Set<K> committed = ConcurrentHashMap.newKeySet();
    AtomicBoolean failed = new AtomicBoolean();
    List<Task> tasks = new ArrayList<>();
    scripts.forEach(
        (key, script) ->
            tasks.add(
                () -> {
                  try {
                    if (!failed.get()) {
                      execute(script);
                      committed.add(key);
                    }
                  } catch (SQLException e) {
                    if (!Database.isRejection(e) && !Database.isLockWait(e)) {
                      throw e;
                    }
                    failed.set(true);
                  }
                }));
    SqlTasks.runAll(scope, "creating the tables", connections, tasks);
    return committed;
  }

  public void execute(String script) throws SQLException {
    fenced(session -> script, script);
  }

  void call(String statement, Object... parameters) throws SQLException {
    fenced(
        session -> {
          session.call(statement, parameters);
          return statement;
        });
  }

  <T> T fenced(Work<T> work) throws SQLException {
    return fenced(work, "");
  }

  /** The script goes with the commit, in one round trip. */
  private <T> T fenced(Work<T> work, String lastScript) throws SQLException {
    Session session = beginFenced();
    try {
      T result = work.in(session);
      commit(session, lastScript);
      return result;
    } catch (SQLException e) {
      session.connection().abort(Runnable::run);
      throw e;
    }
  }

  /** For DDL while no other session of this loader is at work. */
  private Scope evictReaders() {
    return ReaderEviction.clearClosedServer(Database.replica(copy.uri()), "load");
  }

  /** Begins a transaction that fails if a later attempt has begun, and blocks one until it ends. */
  private Session beginFenced() throws SQLException {
    Session session = idle.poll();
    if (session == null) {
      session = Database.replica(copy.uri()).open(scope, "load");
      session.execute(
          "SET maintenance_work_mem = '256MB'; SET max_parallel_workers_per_gather = 0");
      layout.admit(session);
    }
    try {
      session.execute(
          "%s; SELECT 1 / count(*) FROM (SELECT FROM tidemark_data.setup WHERE attempt = %d FOR SHARE) ours"
              .formatted(begin, attempt));
    } catch (SQLException e) {
      throw DIVISION_BY_ZERO.equals(e.getSQLState()) ? Installation.takenOver() : e;
    }
    return session;
  }

  private void commit(Session session, String lastScript) throws SQLException {
    // A plan that was made while the catalogs were nearly empty would scan them for each table.
    int commits = commitsBySession.merge(session, 1, Integer::sum);
    boolean replans = commits >= FIRST_REPLANNING && Integer.bitCount(commits) == 1;
    session.execute(lastScript + "\n; COMMIT" + (replans ? "; DISCARD PLANS" : ""));
    idle.add(session);
    afterCommit.run();
  }
}
