package tidemark.node.replica;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.copy.PGCopyOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.task.Scope;

/** Creates and fills the replica's tables, for one attempt. Several threads may use it at once. */
public final class Loader {
  private static final Logger LOG = LoggerFactory.getLogger(Loader.class);
  private static final int BUFFER_BYTES = 1 << 18;

  /** Writes rows in {@code COPY} text format. */
  @FunctionalInterface
  public interface Rows {
    void writeTo(OutputStream out) throws IOException, SQLException;
  }

  private interface Step {
    void run(Session session) throws IOException, SQLException;
  }

  private final Scope scope;
  private final Database replica;
  private final int attempt;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  public Loader(Scope scope, Database replica, int attempt) {
    this.scope = scope;
    this.replica = replica;
    this.attempt = attempt;
  }

  /** Removes the tables of an earlier attempt, and creates them empty, with their views. */
  public void create(Catalog catalog) throws IOException, SQLException {
    List<String> leftovers = new ArrayList<>();
    fenced(
        session ->
            leftovers.addAll(
                session.texts(
                    "SELECT substr(relname, length('versions_') + 1) FROM pg_class"
                        + " WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r'"
                        + " AND relname ~ '^versions_'")));
    for (String table : leftovers) {
      execute(
          ("DROP TABLE tidemark_data.versions_%1$s CASCADE; DROP TYPE tidemark_data.write_%1$s;"
                  + " DROP FUNCTION tidemark_data.apply_%1$s")
              .formatted(table));
    }
    if (attempt > 1) {
      dropTypes();
    }
    for (String type : catalog.types()) {
      execute(type);
    }
    for (Table table : catalog.tables()) {
      execute(new Layout(table).create());
    }
  }

  /** The source's types may have changed since an earlier attempt made them. */
  private void dropTypes() throws IOException, SQLException {
    fenced(
        session -> {
          for (String type : session.texts(Sql.template(Loader.class, "own-types.sql", Map.of()))) {
            session.execute("DROP TYPE " + type);
          }
        });
  }

  /** Returns the number of rows. */
  public long load(Table table, Rows rows) throws IOException, SQLException {
    AtomicLong count = new AtomicLong();
    fenced(
        session -> {
          PGCopyOutputStream out =
              new PGCopyOutputStream(
                  session.copy().copyIn(new Layout(table).copyIn()), BUFFER_BYTES);
          rows.writeTo(out);
          count.set(out.endCopy());
        });
    return count.get();
  }

  public void index(Table table) throws IOException, SQLException {
    Layout layout = new Layout(table);
    execute(layout.indexKey());
    for (String definition : table.indexes()) {
      try {
        execute(layout.index(definition));
      } catch (SQLException e) {
        // These mean that it uses a function, operator class or schema that only the source has.
        if (!Objects.toString(e.getSQLState(), "").matches("42...|3F000")) {
          throw e;
        }
        LOG.warn(
            "left out the index {} on {}: {}", definition, table.qualifiedName(), e.getMessage());
      }
    }
    execute("ANALYZE " + layout.current() + ", " + layout.versions());
  }

  private void execute(String script) throws IOException, SQLException {
    fenced(session -> session.execute(script));
  }

  /** One transaction, which fails if a later attempt has begun and holds it off until it ends. */
  private void fenced(Step step) throws IOException, SQLException {
    Session session = idle.poll();
    if (session == null) {
      session = replica.open(scope, "load");
      session.execute("SET maintenance_work_mem = '256MB'");
    }
    try {
      session.execute("BEGIN");
      if (!session.holds("SELECT attempt = ? FROM tidemark_data.setup FOR SHARE", attempt)) {
        throw Installation.overtaken();
      }
      step.run(session);
      session.execute("COMMIT");
    } catch (IOException | SQLException e) {
      session.connection().abort(Runnable::run);
      throw e;
    }
    idle.add(session);
  }
}
