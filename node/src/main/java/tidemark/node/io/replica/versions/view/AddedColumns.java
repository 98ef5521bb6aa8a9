package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;

/**
 * The columns that a commit has added to a relation on a single server, if it has done nothing else
 * to it. The view goes on showing the others at earlier LSNs, and refuses only a query that uses
 * one of these.
 *
 * @param earlier the lowest LSN at which it can show the others
 */
record AddedColumns(Set<String> names, Lsn earlier) {
  static final AddedColumns NONE = new AddedColumns(Set.of(), Lsn.ZERO);

  /** The LSN of the relation's present view, if one schema change has followed, in place. */
  private static final String EARLIER =
      """
      SELECT since FROM tidemark_data.followed WHERE (object, kind) = (?, 'TABLE') AND since < (
        SELECT min(lsn) FROM tidemark_data.catalog, CAST(? AS int4[]) ids WHERE NOT shown AND touched && ids
        HAVING count(*) = 1 AND NOT bool_or(renewed && ids))
      """;

  /** By relation, for those whose views the change makes again. */
  static Map<Integer, AddedColumns> of(Session session, CatalogDiff diff) throws SQLException {
    Map<Integer, Table> before = diff.before().tablesById();
    Map<Integer, Table> after = diff.after().tablesById();
    Map<Integer, AddedColumns> all = new HashMap<>();
    for (int id : diff.views()) {
      all.put(id, of(session, diff, id, table -> addedTo(before.get(table), after.get(table))));
    }
    return all;
  }

  private static AddedColumns of(
      Session session, CatalogDiff diff, int id, IntFunction<Set<String>> ofTable)
      throws SQLException {
    Optional<ParentTable> before = parent(diff.before(), id);
    Optional<ParentTable> after = parent(diff.after(), id);
    List<Integer> members = after.map(ParentTable::members).orElse(List.of(id));
    Set<String> names =
        before.isPresent() && after.isPresent()
            ? addedTo(before.get().columns(), after.get().columns())
            : ofTable.apply(id);
    if (names.isEmpty()
        || !before
            .map(it -> it.withColumns(List.of()))
            .equals(after.map(it -> it.withColumns(List.of())))
        || !diff.brokenTypes().isEmpty()
        || diff.before().isClosed(id)
        || diff.after().isClosed(id)
        || !diff.before().limits().on(id).isEmpty()
        || !diff.after().limits().on(id).isEmpty()
        || !members.stream().allMatch(member -> ofTable.apply(member).equals(names))) {
      return NONE;
    }
    int[] all = Stream.concat(Stream.of(id), members.stream()).mapToInt(each -> each).toArray();
    return session
        .first(EARLIER, row -> new AddedColumns(names, new Lsn(row.getLong(1))), id, all)
        .orElse(NONE);
  }

  private static Optional<ParentTable> parent(Catalog catalog, int id) {
    return catalog.parents().stream().filter(parent -> parent.id() == id).findAny();
  }

  private static Set<String> addedTo(Table before, Table after) {
    return before != null
            && after != null
            && Sql.name(before).equals(Sql.name(after))
            && before.key().equals(after.key())
            && before.computed().equals(after.computed())
        ? addedTo(before.columns(), after.columns())
        : Set.of();
  }

  /** A column of a user's type may have made the server rewrite the rows. */
  private static Set<String> addedTo(List<Table.Column> before, List<Table.Column> after) {
    List<Table.Column> added = after.subList(Math.min(before.size(), after.size()), after.size());
    return after.subList(0, after.size() - added.size()).equals(before)
            && added.stream().allMatch(column -> TypeOid.isBuiltIn(column.typeOid()))
        ? added.stream().map(Table.Column::name).collect(Collectors.toSet())
        : Set.of();
  }
}
