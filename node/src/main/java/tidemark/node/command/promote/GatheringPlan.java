package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/** Works out what a {@link Gathering} copies, from shards that are all at the final LSN. */
final class GatheringPlan {
  private static final String COLUMNS =
      """
      SELECT string_agg(quote_ident(attname), ', ' ORDER BY attname) FROM pg_attribute
      WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname <> '_tm_to'
      """;

  private static final String CURRENT =
      "SELECT oid::regclass::text FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent = ?::oid AND relname ~ '^current_'";

  /** A row of {@code tidemark.gathering}. */
  record Row(
      int number,
      String shard,
      String subject,
      String copyOut,
      String copyIn,
      long bytes,
      boolean required) {}

  private final ChosenServers chosen;
  private final List<Row> rows = new ArrayList<>();
  private final Set<Integer> closedTables = new HashSet<>();

  /** {@code lastWhole} has, for the closed tables, the LSN at which all shards had them whole. */
  GatheringPlan(ChosenServers chosen, Catalog catalog, Map<Integer, Lsn> lastWhole)
      throws SQLException {
    this.chosen = chosen;
    for (Table table : chosen.donors().isEmpty() ? List.<Table>of() : catalog.tables()) {
      if (!catalog.isClosed(table.id())) {
        addOpen(table);
      } else if (lastWhole.containsKey(table.id())) {
        addClosed(table, lastWhole.get(table.id()));
      }
    }
  }

  /** Those whose last whole rows the primary gets from all shards. */
  Set<Integer> closedTables() {
    return closedTables;
  }

  /** In the transaction that stores the primary's steps. */
  void store() throws SQLException {
    if (chosen.donors().isEmpty()) {
      return;
    }
    Session primary = chosen.primary().session();
    primary.execute(Sql.load(getClass(), "gathering.sql"));
    primary.call(
        """
        INSERT INTO tidemark.gathering SELECT number, shard, subject, copy_out, copy_in, bytes, required
        FROM json_populate_recordset(NULL::tidemark.gathering, ?::json)
        """,
        Json.write(rows));
  }

  private void addOpen(Table table) throws SQLException {
    TableLayout layout = new TableLayout(table);
    String copyOut =
        "COPY %s (%s) TO STDOUT"
            .formatted(layout.current(), Sql.list(Sql.columns(table), "_tm_from"));
    for (SiteServer donor : chosen.donors()) {
      long bytes = donor.session().number("SELECT pg_table_size(?::regclass)", layout.current());
      add(
          donor,
          "the rows of " + table.qualifiedName(),
          copyOut,
          layout.copyInWithLsn(),
          bytes,
          true);
    }
  }

  /** Unless all shards have the same columns as of that LSN, each keeps its own part. */
  private void addClosed(Table table, Lsn whole) throws SQLException {
    Map<SiteServer, Long> storage = new HashMap<>();
    Set<String> columns = new HashSet<>();
    for (SiteServer copy : chosen.copies()) {
      LastWholeRows kept = new LastWholeRows(copy.session());
      Optional<LastWholeRows.Kept> rows = kept.latest(table.id(), chosen.decision().finalLsn());
      if (rows.isEmpty() || kept.earlier(table.id(), rows.get(), whole).isEmpty()) {
        return;
      }
      storage.put(copy, rows.get().storage());
      columns.add(copy.session().text(COLUMNS, rows.get().storage()));
    }
    List<String> target = chosen.primary().session().texts(CURRENT, storage.get(chosen.primary()));
    if (columns.size() > 1 || target.size() != 1) {
      return;
    }
    String names = columns.iterator().next();
    for (SiteServer donor : chosen.donors()) {
      String versions = donor.session().text("SELECT ?::oid::regclass::text", storage.get(donor));
      add(
          donor,
          "the last whole rows of " + table.qualifiedName(),
          "COPY (SELECT %s FROM %s WHERE %s) TO STDOUT"
              .formatted(names, versions, TaggedRows.currentAt(whole)),
          "COPY %s (%s) FROM STDIN".formatted(target.get(0), names),
          0,
          false);
    }
    closedTables.add(table.id());
  }

  private void add(
      SiteServer donor, String what, String copyOut, String copyIn, long bytes, boolean required)
      throws SQLException {
    String subject = "%s on %s".formatted(what, donor.uri());
    rows.add(new Row(rows.size(), donor.token(), subject, copyOut, copyIn, bytes, required));
  }
}
