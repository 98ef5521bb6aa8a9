package tidemark.node.command.promote.convert;

import static tidemark.node.command.promote.convert.TableSteps.call;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.storage.PrivateObjects;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * The steps that expose what a copy has of the closed tables. None gets its own name: beside tables
 * of the final LSN, older rows would show half of a transaction.
 */
final class ClosedTableSteps {
  /** What is in this schema counts as the users' own: see {@code users_dependent()}. */
  private static final String USUAL_SCHEMA = "tidemark_retired_tables";

  private final Session session;
  private final ConversionSteps steps;
  private final Lsn finalLsn;
  private final String schema;
  private final ClosedTableParts parts;
  private final String where;

  /** For a copy that has been rewound to the final LSN. */
  ClosedTableSteps(Session session, ClosedTableParts parts, ConversionSteps steps)
      throws SQLException {
    this.session = session;
    this.steps = steps;
    finalLsn = new Installation(session).consistent().orElseThrow();
    schema =
        session.text(
            "SELECT name || CASE WHEN to_regnamespace(name) IS NULL THEN '' ELSE '_' || (random() * 1e15)::int8 END"
                + " FROM CAST(? AS text) name",
            USUAL_SCHEMA);
    this.parts = parts;
    where = parts.where();
  }

  void add(List<Table> tables) throws SQLException {
    if (!tables.isEmpty()) {
      session.execute(PrivateObjects.createSchema(schema)); // Before another role can.
    }
    for (Table table : tables) {
      add(table, parts.lastWhole().getOrDefault(table.id(), finalLsn));
    }
  }

  private void add(Table table, Lsn common) throws SQLException {
    TableLayout layout = new TableLayout(table);
    long present =
        session.number("SELECT coalesce(to_regclass(?)::oid::int8, 0)", layout.versions());
    LastWholeRows kept = new LastWholeRows(session);
    Optional<LastWholeRows.Kept> whole = kept.latest(table.id(), finalLsn);
    if (whole.isPresent()) {
      Optional<LastWholeRows.Kept> inCommon = kept.earlier(table.id(), whole.get(), common);
      exposeWhole(layout, inCommon.orElse(whole.get()), inCommon.isPresent() ? "whole" : "later");
      if (inCommon.isEmpty()) {
        steps.note(
            "WARNING: the rows of %s%s cannot be had as of LSN %s, like another shard's. Together they may show half of a transaction."
                .formatted(table.qualifiedName(), where, common));
      }
    } else {
      steps.note(
          new RescuedRows(session)
              .of(table)
              .map(copy -> whereRowsAre(table.qualifiedName(), copy.lsn(), copy.name()))
              .orElse("There is no whole state of %s%s.".formatted(table.qualifiedName(), where)));
    }
    if (present != 0 && whole.filter(rows -> rows.storage() == present).isEmpty()) {
      exposeIncomplete(layout);
    }
  }

  /** The rows are first put out of the way of tidying up, in case the second step fails. */
  private void exposeWhole(TableLayout layout, LastWholeRows.Kept rows, String kind) {
    String table = layout.table().qualifiedName();
    String storage = Long.toString(rows.storage());
    steps.require(
        ConversionPhase.CONVERT,
        "keeping the rows of " + table + where,
        call("move_storage", storage, schema));
    steps.add(
        ConversionPhase.REFRESH,
        "the last whole rows of %s%s, whose row versions stay in schema %s"
            .formatted(table, where, schema),
        call(
            "expose_rows_at",
            storage,
            Long.toString(rows.lsn().bits()),
            schema,
            layout.name(kind)));
    boolean gathered = parts.gathered().contains(layout.table().id());
    if (gathered && !parts.isPrimary()) {
      return;
    }
    steps.note(
        whereRowsAre(
            table + (gathered ? "" : where), rows.lsn(), schema + "." + layout.name(kind)));
  }

  private String whereRowsAre(String table, Lsn lsn, String keptAs) {
    return "The last whole rows of %s, as of LSN %s, are in %s.%s"
        .formatted(
            table,
            lsn,
            keptAs,
            lsn.equals(finalLsn)
                ? ""
                : " They lack the table's changes above that LSN, which the other tables have.");
  }

  /** Someone may have dropped or replaced the storage, which closes a table too. */
  private void exposeIncomplete(TableLayout layout) {
    String name = layout.name("incomplete");
    steps.require(
        ConversionPhase.CONVERT,
        "setting aside " + layout.table().qualifiedName() + where,
        "DO "
            + Sql.literal(
                "BEGIN EXECUTE %s; EXCEPTION WHEN undefined_table OR wrong_object_type THEN NULL; END"
                    .formatted(
                        Sql.literal(call("expose_storage", layout.current(), "tidemark", name)))));
    steps.note(
        "The part of %s that its resync had brought%s is in tidemark.%s."
            .formatted(layout.table().qualifiedName(), where, name));
  }
}
