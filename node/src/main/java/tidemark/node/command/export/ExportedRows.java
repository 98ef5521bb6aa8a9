package tidemark.node.command.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.terminal.ProgressBar;
import tidemark.node.command.promote.sequence.SequencePlanner;
import tidemark.node.io.replica.collect.KeptStorage;
import tidemark.node.io.replica.layout.TableLayout;
import tidemark.node.io.replica.tag.TaggedRows;
import tidemark.node.status.StatusText;

/**
 * Copies tables' rows into an export: from a reader's session, or from the shards if the table has
 * changed since. The LSN is that of a cut-off or a pin, so each table has a transaction of its own,
 * and no snapshot or lock is held for longer.
 */
final class ExportedRows {
  private static final int ROWS_BETWEEN_UPDATES = 20_000;

  /**
   * Where the rows are. {@code shards} has a copy of each, and {@code catalog} is that of the LSN.
   */
  record Origin(Session reader, boolean isHead, List<Session> shards, Lsn lsn, Catalog catalog) {}

  /** As {@link SequencePlanner.Query}, but it may write. */
  private interface Reading<E extends Exception> {
    void run(Session server, String from) throws E, SQLException;
  }

  private final Origin origin;
  private final Session reader;
  private final Lsn lsn;
  private final Catalog catalog;
  private final Set<Integer> parents;
  private long rows;

  ExportedRows(Origin origin, Catalog selected) {
    this.origin = origin;
    reader = origin.reader();
    lsn = origin.lsn();
    catalog = selected;
    parents = origin.catalog().parents().stream().map(ParentTable::id).collect(Collectors.toSet());
  }

  /** Returns their number. {@code expected} is only for the progress. */
  long writeTo(OutputStream out, SchemaScript script, long expected)
      throws IOException, SQLException {
    try (ProgressBar bar = new ProgressBar()) {
      int number = 0;
      for (Table table : catalog.tables()) {
        String place =
            "table %d of %d, %s"
                .formatted(
                    ++number, catalog.tables().size(), StatusText.printable(table.qualifiedName()));
        Runnable progress =
            () ->
                bar.update(
                    (double) rows / Math.max(1, expected),
                    "Exported %,d rows; at %s".formatted(rows, place));
        progress.run();
        write(table, script, out, progress);
      }
    }
    return rows;
  }

  static ProblemException cannotExport(Table table, String why) {
    return new ProblemException(
        "cannot export table " + table.qualifiedName(),
        why,
        "Export a later state, or leave the table out with --exclude.");
  }

  private void write(Table table, SchemaScript script, OutputStream out, Runnable progress)
      throws IOException, SQLException {
    String columns = String.join(", ", script.filledColumns(table.id()));
    out.write(
        "COPY %s %s FROM stdin;\n"
            .formatted(
                script.targetOfRows(table.id()), columns.isEmpty() ? "" : "(" + columns + ")")
            .getBytes(UTF_8));
    String copy = "COPY (SELECT %s FROM %s) TO STDOUT";
    Session.RowConsumer writer =
        row -> {
          out.write(row);
          if (++rows % ROWS_BETWEEN_UPDATES == 0) {
            progress.run();
          }
        };
    this.<IOException>read(
        table, (server, from) -> server.copyOut(copy.formatted(columns, from), writer));
    out.write("\\.\n".getBytes(UTF_8));
  }

  /** Runs the query on the rows that are to be written. */
  void search(Table table, SequencePlanner.Query query) throws SQLException {
    read(table, query::run);
  }

  private <E extends Exception> void read(Table table, Reading<E> reading) throws E, SQLException {
    try {
      List<String> kept = keptRowsOf(table);
      for (int i = 0; i < kept.size(); i++) {
        reading.run(origin.shards().get(i), "(" + kept.get(i) + ") kept");
        origin.shards().get(i).execute("COMMIT");
      }
      if (kept.isEmpty()) {
        reader.execute(Sql.BEGIN_SNAPSHOT);
        requireOwnView(table);
        reading.run(reader, ownRowsOf(table));
        reader.execute("COMMIT");
      }
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      throw cannotExport(table, Database.firstLine(e));
    }
  }

  /**
   * For each shard a query, with a transaction begun for it. It is empty unless all have kept the
   * table's storage.
   */
  private List<String> keptRowsOf(Table table) throws SQLException {
    List<String> queries = new ArrayList<>();
    List<Session> begun = new ArrayList<>();
    for (Session shard : origin.shards()) {
      Optional<String> storage = new KeptStorage(shard).of(table, lsn);
      if (storage.isEmpty()) {
        break;
      }
      shard.execute(
          Sql.BEGIN_SNAPSHOT
              + "; SET LOCAL row_security = off; LOCK "
              + storage.get()
              + " IN ACCESS SHARE MODE");
      begun.add(shard);
      new KeptStorage(shard).rows(table, lsn, storage.get()).ifPresent(queries::add);
    }
    if (queries.size() == origin.shards().size()) {
      return queries;
    }
    for (Session shard : begun) {
      shard.execute("ROLLBACK");
    }
    return List.of();
  }

  /** Locks what has the table's name now, which may be any relation. */
  private void requireOwnView(Table table) throws SQLException {
    reader.execute("SELECT FROM %s LIMIT 0".formatted(Sql.name(table)));
    if (!reader.queryBoolean(
        "SELECT relation = to_regclass(?) FROM tidemark_data.followed WHERE (object, kind) = (?, 'TABLE')",
        Sql.name(table),
        table.id())) {
      throw cannotExport(table, "Another relation has taken its name.");
    }
  }

  /**
   * The view of a table with children has their rows too. Its storage is read instead, in a
   * snapshot for which the view has answered.
   */
  private String ownRowsOf(Table table) throws SQLException {
    if (!parents.contains(table.id())) {
      return Sql.name(table);
    }
    reader.execute("SELECT count(*) FROM " + Sql.name(table));
    return new TableLayout(table).versions()
        + " WHERE "
        + (origin.isHead()
            ? "_tm_from <= %1$d AND _tm_to > %1$d".formatted(lsn.bits())
            : TaggedRows.currentAt(lsn));
  }
}
