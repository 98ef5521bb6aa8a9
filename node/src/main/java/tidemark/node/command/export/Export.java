package tidemark.node.command.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.core.switchover.LsnEra;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.convert.DefinitionChoice;
import tidemark.node.command.promote.convert.PromotedTables;
import tidemark.node.command.promote.sequence.SequencePlanner;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.definitions.ReservedWords;
import tidemark.node.io.replica.ddl.SchemaAtLsn;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.versions.cutoff.CutoffListing;
import tidemark.node.io.sequence.SequenceReading;

/** One export of a site. Its constructor chooses the LSN, and fails before anything is written. */
public final class Export {
  private static final String PREAMBLE =
      """
      -- The source's state at LSN %s, exported by Tidemark. Restore it with psql, into an empty database.
      SET client_encoding = 'UTF8'; SET standard_conforming_strings = on; SET search_path = pg_catalog, pg_temp;
      SET statement_timeout = 0; SET check_function_bodies = off; SET client_min_messages = warning;
      SET xmloption = content; SET array_nulls = on;
      %s;
      """;

  /** A schema change can end the catalog of a pin before that has been read. */
  private static final int ATTEMPTS = 5;

  /**
   * What to export.
   *
   * @param cutoff empty for the present state
   * @param withPrivileges whether to include the owners, grants and policies
   */
  public record Request(
      Site site, Optional<String> cutoff, TableSelection selection, boolean withPrivileges) {}

  /**
   * What was written.
   *
   * @param leftOut the source's objects that it lacks
   */
  public record Report(
      String lsn, int tables, long rows, List<String> leftOut, List<String> notes) {}

  private final Request request;
  private final Session reader;

  /** A copy of each shard. */
  private final List<Session> shards = new ArrayList<>();

  private final SiteLayout layout;
  private HeldRows held;
  private Lsn lsn;
  private SchemaAtLsn schema;
  private Copy lastCopy;

  public Export(Scope scope, Request request) throws SQLException {
    this.request = request;
    reader = CutoffListing.connect(scope, request.site());
    layout = Layouts.on(reader, !request.site().heads().isEmpty());
    // ExportedRows makes sure that it reads only tables.
    reader.execute("SET tidemark.allow_new_definitions = on");
    for (int attempt = 1;
        !((layout.showsOnlyBatchEnds() && request.cutoff().isEmpty())
            ? takeSnapshot(scope)
            : pin(scope));
        attempt++) {
      if (attempt == ATTEMPTS) {
        throw new ProblemException(
            "some shard has no copy that gives the source's definitions at " + lsn,
            "",
            "See \"tidemark status\".");
      }
    }
    for (Table table : selected().tables()) {
      if (schema.catalog().isClosed(table.id())) {
        throw ExportedRows.cannotExport(table, "The table is closed at " + lsn + ".");
      }
    }
  }

  public Report writeTo(OutputStream out) throws IOException, SQLException {
    Catalog catalog = selected();
    String definitions = ReservedWords.of(List.of(reader)).quoteIn(schema.definitions());
    PromotedTables tables = DefinitionChoice.exact(catalog, definitions).outline();
    List<String> notes = new ArrayList<>(tables.emptied().stream().toList());
    if (!schema.hasAllDdl()) {
      notes.add(
          "Constraints, views, functions and grants may lack the last DDL before " + lsn + ".");
    }
    ExportedRows exported = new ExportedRows(held, catalog);
    Map<Integer, String> sequences =
        new SequencePlanner(tables, shards, SequenceReading.NONE, lsn)
            .statements((table, use, scans, query) -> exported.search(table, query), notes::add);
    sequences
        .keySet()
        .retainAll(
            tables.all(Definitions.Statement.class).stream()
                .map(Definitions.Statement::creates)
                .collect(Collectors.toSet()));
    SchemaScript script =
        new SchemaScript(
            tables,
            Definitions.bindingsIn(definitions),
            sequences,
            settingsOfSource(),
            request.withPrivileges());

    String preamble =
        PREAMBLE.formatted(lsn, Database.TEXT_FORMAT_CLAUSES.replace(" SET ", "; SET "));
    String beforeRows = script.beforeRows();
    for (Table table : catalog.tables()) {
      if (script.lacks(table.id())) {
        throw ExportedRows.cannotExport(
            table, "It needs an object that the export leaves out: " + script.leftOut() + ".");
      }
    }
    out.write((preamble + beforeRows).getBytes(UTF_8));
    long rows = exported.writeTo(out, script, expectedRows(catalog));
    out.write((script.afterRows() + "-- The export is complete.\n").getBytes(UTF_8));
    out.flush();
    return new Report(lsn.toString(), catalog.tables().size(), rows, script.leftOut(), notes);
  }

  /** Those of today, which the gate has given to each copy. */
  private DatabaseSettings settingsOfSource() throws SQLException {
    try (Scope scope = new Scope()) {
      return DatabaseSettings.ofSource(
          Database.replica(lastCopy.uri()).showingItsZone().open(scope, "export"));
    }
  }

  /** Returns whether the server has the schema of its LSN. */
  private boolean takeSnapshot(Scope scope) throws SQLException {
    lastCopy = request.site().copies().get(0);
    Session holder = Database.replica(lastCopy.uri()).open(scope, "export");
    holder.execute(Sql.BEGIN_SNAPSHOT);
    lsn = LsnEra.position(holder.lsn("SELECT tidemark.consistent_lsn()"));
    Optional<SchemaAtLsn> found = SchemaAtLsn.on(holder, lsn);
    if (found.isEmpty()) {
      holder.execute("ROLLBACK");
      return false;
    }
    schema = found.get();
    shards.add(holder);
    held = new SnapshotRows(reader, Sql.beginIn(holder.text("SELECT pg_export_snapshot()")));
    return true;
  }

  /** Returns whether a copy of each shard has the schema of that LSN. */
  private boolean pin(Scope scope) throws SQLException {
    if (request.cutoff().isPresent()) {
      reader.call("SELECT set_config('tidemark.as_of', ?, false)", request.cutoff().get());
    }
    lsn =
        LsnEra.position(
            reader.lsn(
                request.cutoff().isPresent()
                    ? "SELECT tidemark.consistent_lsn()"
                    : "SELECT tidemark.pin()"));
    // The name may move on.
    reader.execute("SET tidemark.as_of = '%s'; SELECT tidemark.consistent_lsn()".formatted(lsn));
    shards.clear();
    for (Copy copy : request.site().copies()) {
      if (copy.shard().number() == shards.size()) {
        try {
          Session session = Database.replica(copy.uri()).open(scope, "export");
          SchemaAtLsn.on(session, lsn)
              .ifPresent(
                  found -> {
                    schema = found;
                    lastCopy = copy;
                    shards.add(session);
                  });
        } catch (SQLException e) {
          if (!Database.isUnavailable(e)) {
            throw e;
          }
        }
      }
    }
    if (shards.size() < request.site().shards()) {
      return false;
    }
    held = new PinnedRows(reader, !request.site().heads().isEmpty(), shards, lsn, schema.catalog());
    return true;
  }

  /** A pattern that matches a parent stands for the tables below it too. */
  private Catalog selected() {
    Catalog all = schema.catalog();
    Set<Integer> unwanted = new HashSet<>();
    List<ParentTable> parents = new ArrayList<>();
    for (ParentTable parent : all.parents()) {
      if (request.selection().selects(parent.schema() + "." + parent.name())) {
        parents.add(parent);
      } else {
        unwanted.addAll(parent.members());
      }
    }
    List<Table> tables =
        all.tables().stream()
            .filter(
                table ->
                    !unwanted.contains(table.id())
                        && request.selection().selects(table.qualifiedName()))
            .toList();
    List<Integer> ids = tables.stream().map(Table::id).toList();
    return all.with(
        tables, parents.stream().map(parent -> parent.withOnly(ids)).toList(), all.types());
  }

  private long expectedRows(Catalog catalog) throws SQLException {
    String[] storage =
        catalog.tables().stream()
            .map(table -> layout.storageOf(table).rows())
            .toArray(String[]::new);
    long rows = 0;
    for (Session shard : shards) {
      rows +=
          shard.number(
              "SELECT coalesce(sum(greatest(reltuples, 0)), 0)::int8"
                  + " FROM unnest(?::text[]) name JOIN pg_class ON oid = to_regclass(name)",
              (Object) storage);
    }
    return rows;
  }
}
