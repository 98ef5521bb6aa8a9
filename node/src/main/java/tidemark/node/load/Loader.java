package tidemark.node.load;

import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.copy.PGCopyOutputStream;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.Type;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.promote.definitions.DefinitionReading;
import tidemark.node.promote.definitions.StoredDefinitions;
import tidemark.node.replica.Installation;
import tidemark.node.replica.layout.Difference;
import tidemark.node.replica.layout.Indexes;
import tidemark.node.replica.layout.Layout;
import tidemark.node.replica.revision.Retirement;
import tidemark.node.replica.revision.ReversibleScript;
import tidemark.node.replica.revision.Revisions;
import tidemark.node.replica.view.ShardView;
import tidemark.node.replica.view.Views;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/** Creates and fills a copy's tables, for one attempt. Several threads may use it at once. */
public final class Loader {
  private static final int BUFFER_BYTES = 1 << 16;

  /** What a server has to spare with its default settings. */
  private static final int INDEX_WORKERS = 7;

  private static final String RETIRED_SCHEMAS =
      "SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace WHERE nspname ~ '^tidemark_retired_[0-9]'";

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
      session.execute("COMMIT");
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
  private final int attempt;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  private final Map<String, HintBits> hintBitsByTable = new ConcurrentHashMap<>();

  public Loader(Scope scope, Copy copy, int attempt) {
    this.scope = scope;
    this.copy = copy;
    this.attempt = attempt;
  }

  /**
   * Removes the tables of an earlier attempt, and creates them empty, except for some that are to
   * be kept as they are. Their views refuse readers below {@code since}.
   */
  public void create(Catalog catalog, Lsn since, List<Table> kept) throws SQLException {
    Set<Integer> keptIds = kept.stream().map(Table::id).collect(Collectors.toSet());
    pieces().forgetAllBut(keptIds);
    execute("DROP TEXT SEARCH CONFIGURATION IF EXISTS " + Installation.DOOR);
    execute(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            + " AND application_name = 'tidemark reader' AND pg_has_role(usesysid, 'USAGE')");
    // A shard has no view under the table's name: that would answer with a part of the rows.
    Catalog shown = copy.behindHead() ? Catalog.EMPTY : catalog;
    Views views = new Views(new Difference(Catalog.EMPTY, shown, Set.of()));
    executeEach(fenced(views::clear));
    String leftovers =
        Sql.template(
            Loader.class, "leftovers.sql", Map.of("kept", Arrays.toString(keptIds.toArray())));
    executeEach(texts(leftovers));
    executeEach(texts(RETIRED_SCHEMAS));
    if (kept.stream().noneMatch(Table::mayUseOwnTypes)) {
      createTypes(catalog);
    }
    for (Table table : catalog.tables()) {
      Layout layout = new Layout(table);
      execute(
          (keptIds.contains(table.id()) ? "" : layout.create())
              + (copy.behindHead() ? new ShardView(table).create(catalog, since) : ""));
    }
    executeEach(views.replace(since));
    executeEach(texts(RETIRED_SCHEMAS));
    execute(Revisions.begin(catalog, since));
    execute(Installation.OPEN_DOOR);
  }

  private void createTypes(Catalog catalog) throws SQLException {
    if (attempt > 1) {
      // The source's types may have changed since an earlier attempt made them. The views that
      // refuse readers meanwhile would go with the old ones, so those are only moved aside.
      List<Map.Entry<String, String>> types =
          fenced(
              session ->
                  session.list(
                      Sql.load(Loader.class, "own-types.sql"),
                      row -> Map.entry(row.getString(1), row.getString(2))));
      for (int i = 0; i < types.size(); i++) {
        ReversibleScript steps = new ReversibleScript();
        new Retirement(Lsn.ZERO, 0)
            .retire(types.get(i).getKey(), i, List.of(types.get(i).getValue()), steps);
        execute(steps.forward());
      }
    }
    for (Type type : catalog.types()) {
      execute(type.statement());
    }
  }

  /** Keeps a reading of the source's definitions, so that a new copy can be promoted at once. */
  public void define(DefinitionReading reading) throws SQLException {
    execute(StoredDefinitions.insertion(reading));
  }

  public Pieces pieces() {
    return new Pieces(this);
  }

  /** Each row ends in one more value, its {@code _tm_from}. */
  public Load beginTagged(Table table) throws SQLException {
    Layout layout = new Layout(table);
    return begin(layout.current(), layout.copyInWithLsn());
  }

  public void forgetCatalog() throws SQLException {
    execute("DELETE FROM tidemark_data.catalog");
  }

  public Load begin(String table, String copyStatement) throws SQLException {
    return new Load(table, copyStatement);
  }

  /**
   * One task for each index, largest table first; they may run side by side. A build gets its
   * parallel workers as it starts or never, so each asks only for its share of them.
   */
  public List<Task> indexTasks(Catalog catalog) throws SQLException {
    Map<Table, Double> bytes = new HashMap<>();
    double all = 1;
    for (Table table : catalog.tables()) {
      String size =
          "SELECT pg_relation_size(%s)".formatted(Sql.literal(new Layout(table).current()));
      bytes.put(table, Double.valueOf(texts(size).get(0)));
      all += bytes.get(table) * (1 + table.indexes().size());
    }
    List<Task> tasks = new ArrayList<>();
    for (Table table :
        catalog.tables().stream().sorted(Comparator.comparing(t -> -bytes.get(t))).toList()) {
      String share =
          "SET LOCAL max_parallel_maintenance_workers = %d; "
              .formatted(Math.round(INDEX_WORKERS * bytes.get(table) / all));
      tasks.add(() -> pieces().once(table, 0, share + new Layout(table).indexes().key()));
      IntStream.range(0, table.indexes().size())
          .forEach(i -> tasks.add(() -> index(table, i, share)));
    }
    return tasks;
  }

  private void index(Table table, int nth, String settings) throws SQLException {
    Layout layout = new Layout(table);
    String definition = table.indexes().get(nth);
    String both = layout.indexes().onBoth(definition);
    try {
      pieces().once(table, 1 + nth, settings + both);
    } catch (SQLException e) {
      Indexes.leaveOut(table, definition, e);
    }
  }

  /** These come after the indexes, whose expressions have statistics of their own. */
  public List<Task> analyzeTasks(Catalog catalog) {
    return catalog.tables().stream()
        .map(Layout::new)
        .flatMap(layout -> Stream.of(layout.current(), layout.versions()))
        .<Task>map(table -> () -> execute("ANALYZE " + table))
        .toList();
  }

  private List<String> texts(String query) throws SQLException {
    return fenced(session -> session.texts(query));
  }

  /** Each in a transaction of its own: one for thousands of tables would run out of locks. */
  private void executeEach(List<String> scripts) throws SQLException {
    for (String script : scripts) {
      execute(script);
    }
  }

  void execute(String script) throws SQLException {
    fenced(
        session -> {
          session.execute(script);
          return script;
        });
  }

  void call(String statement, Object... parameters) throws SQLException {
    fenced(
        session -> {
          session.call(statement, parameters);
          return statement;
        });
  }

  <T> T fenced(Work<T> work) throws SQLException {
    Session session = beginFenced();
    try {
      T result = work.in(session);
      commit(session);
      return result;
    } catch (SQLException e) {
      session.connection().abort(Runnable::run);
      throw e;
    }
  }

  /** A transaction, which fails if a later attempt has begun and holds it off until it ends. */
  private Session beginFenced() throws SQLException {
    Session session = idle.poll();
    if (session == null) {
      session = Database.replica(copy.uri()).open(scope, "load");
      session.execute(
          "SET maintenance_work_mem = '256MB'; SET max_parallel_workers_per_gather = 0");
    }
    session.execute("BEGIN");
    if (!session.holds("SELECT attempt = ? FROM tidemark_data.setup FOR SHARE", attempt)) {
      throw Installation.overtaken();
    }
    return session;
  }

  private void commit(Session session) throws SQLException {
    session.execute("COMMIT");
    idle.add(session);
  }
}
