package tidemark.node.io.replica.versions.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.TrustedNames;
import tidemark.node.io.replica.versions.storage.TableLayout;

/** The SQL for a parent on the replica: one view over the versions of all its members. */
record ParentView(ParentTable parent, Catalog catalog, Attachments attached) {
  private static final List<String> BOUNDS = List.of("_tm_from", "_tm_to");
  private static final List<String> BOUNDS_AND_GUARD =
      List.of("_tm_from", "_tm_to", "_tm_lowest", "_tm_highest", "_tm_fence", "_tm_refuse");

  /** The planner turns this into each member's own conditions, or into none. */
  private static final String OWN_ROWS =
      "AND _tm_within AND (CASE WHEN _tm_attached = 0 OR tidemark_data.at_most(_tm_attached, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL\n";

  /**
   * Comes after the tables' views, since it replaces that of a parent with rows of its own. The
   * union is of bare tables and is filtered as a whole: only then can a join use their indexes.
   */
  String view(ViewConditions conditions) {
    List<String> names = parent.columns().stream().map(Table.Column::name).toList();
    List<String> selected = new ArrayList<>(names);
    selected.addAll(conditions.isOnHead() ? BOUNDS_AND_GUARD : BOUNDS);
    // The columns of a closed member need not fit.
    Set<Integer> members = catalog.isClosed(parent.id()) ? Set.of() : Set.copyOf(parent.members());
    List<TableLayout> tables =
        catalog.tables().stream()
            .filter(table -> members.contains(table.id()))
            .map(TableLayout::new)
            .toList();
    ViewConditions own =
        conditions.and(notOnly() + (conditions.isOnHead() ? plannedMembers(tables) : ""));
    Optional<PartitionGroups> groups =
        conditions.isOnHead() || tables.isEmpty()
            ? Optional.empty()
            : PartitionGroups.of(parent, catalog);
    Predicate<TableLayout> isGrouped = member -> groups.filter(it -> it.has(member)).isPresent();
    String union =
        tables.isEmpty()
            ? neverCurrent()
            : union(tables, isGrouped, selected, conditions.isOnHead());
    String grouping = "";
    if (groups.isPresent()) {
      String root = groups.get().newRoot();
      String declared =
          declarations() + "_tm_from int8, _tm_to int8, _tm_within bool, _tm_attached int8";
      grouping =
          groups
              .get()
              .create(
                  root,
                  selected.stream().map(Sql::name).collect(Collectors.joining(", ")),
                  declared,
                  tables,
                  member ->
                      branch(
                          member,
                          selected,
                          within(parent, member.table().id()),
                          member.versions()));
      union = groups.get().branch(root, declared) + " UNION ALL " + union;
    }
    return TrustedNames.inTypesOf(parent.columns())
        + grouping
        + (tables.isEmpty() ? own.withoutShards() : own.and(OWN_ROWS))
            .view(
                Sql.name(parent.schema()),
                Sql.name(parent),
                names,
                Sql::name,
                "(" + union + ") versions")
        + (conditions.isOnHead() ? "" : PartitionGroups.dropUnused(parent));
  }

  /**
   * If the planner could exclude every branch, it would drop the guards too. So one has no bound:
   * on a head the first, whose shards check the LSN, and otherwise one more that is never scanned.
   */
  private String union(
      List<TableLayout> members,
      Predicate<TableLayout> isGrouped,
      List<String> selected,
      boolean onHead) {
    List<String> branches = new ArrayList<>();
    TableLayout first = members.get(0);
    boolean keepsFirst = onHead || members.size() == 1;
    for (TableLayout member : members.stream().filter(isGrouped.negate()).toList()) {
      String within =
          keepsFirst && branches.isEmpty() ? "true" : within(parent, member.table().id());
      branches.add(branch(member, selected, within, member.versions()));
    }
    if (!keepsFirst && !parent.bounds().isEmpty()) {
      branches.add(branch(first, selected, "now() IS NULL", first.undo()));
    }
    attached.members().stream()
        .filter(member -> !member.until().equals(Lsn.ZERO))
        .forEach(
            member -> branches.add(onHead ? departedOnHead(member, selected) : departed(member)));
    return String.join(" UNION ALL ", branches);
  }

  /** Only as a subquery does a function leave the other branches their use in a nested loop. */
  private String departed(Attachments.Member member) {
    return """
        SELECT *, %s AS _tm_within, '%d'::int8 AS _tm_attached FROM (
          SELECT * FROM tidemark_data.departed_rows(%s, %s) AS _tm_departed(%s_tm_from int8, _tm_to int8)
          WHERE (SELECT tidemark.lsn() <@ int8range('%2$d', '%6$d')) OFFSET 0) _tm_departed\
        """
        .formatted(
            member.within(),
            member.since().bits(),
            Sql.literal(parent.schema() + "." + parent.name()),
            Sql.literal(member.storage()),
            declarations(),
            member.until().bits());
  }

  /** It has foreign tables of its own, which are planned only for a reader below its last LSN. */
  private static String departedOnHead(Attachments.Member member, List<String> selected) {
    return ("SELECT %s, %s AND tidemark_data.lsn_planning() < '%d'::int8 AND (SELECT tidemark.lsn()) < '%3$d'::int8 AS _tm_within,"
            + " '%d'::int8 AS _tm_attached FROM %s _tm_departed")
        .formatted(
            selected.stream().map(Sql::name).collect(Collectors.joining(", ")),
            member.within(),
            member.until().bits(),
            member.since().bits(),
            member.versions());
  }

  /** See {@code departed-on-head.sql}. */
  private String plannedMembers(List<TableLayout> present) {
    List<String> tables = new ArrayList<>();
    List<Long> lsns = new ArrayList<>();
    List<Boolean> hasLeft = new ArrayList<>();
    for (Attachments.Member member :
        present.isEmpty() ? List.<Attachments.Member>of() : attached.members()) {
      boolean left = !member.until().equals(Lsn.ZERO);
      tables.add(
          Sql.literal(
              left
                  ? member.versions()
                  : new TableLayout(catalog.table(member.id()).orElseThrow()).versions()));
      lsns.add((left ? member.until() : member.since()).bits());
      hasLeft.add(left);
    }
    return tables.isEmpty()
        ? ""
        : "AND (SELECT tidemark.readable(%1$s, tidemark_data.members_planning(%1$s, ARRAY%2$s, ARRAY%3$s::int8[], ARRAY%4$s)) AS _tm_members)\n"
            .formatted(Sql.literal(parent.schema() + "." + parent.name()), tables, lsns, hasLeft);
  }

  private String declarations() {
    return parent.columns().stream()
        .map(column -> Sql.name(column.name()) + " " + column.type() + ", ")
        .collect(Collectors.joining());
  }

  private String branch(TableLayout member, List<String> selected, String within, String from) {
    return "SELECT %s, %s AS _tm_within, '%d'::int8 AS _tm_attached FROM %s"
        .formatted(
            selectList(member, selected),
            within,
            attached.members().stream()
                .filter(each -> each.id() == member.table().id())
                .mapToLong(each -> each.since().bits())
                .sum(),
            from);
  }

  static String within(ParentTable parent, int member) {
    List<String> conditions = new ArrayList<>();
    for (ParentTable.Bound bound : parent.bounds().getOrDefault(member, List.of())) {
      parent.columns().stream()
          .filter(column -> column.name().equals(bound.column()))
          .forEach(key -> conditions.addAll(PartitionCondition.of(key, bound.values())));
    }
    return conditions.isEmpty() ? "true" : String.join(" AND ", conditions);
  }

  /**
   * Through a parent, PostgreSQL computes a virtual column by the parent's expression. Only the
   * members' are proven to give the same here, so a column in which they differ refuses.
   */
  private String selectList(TableLayout member, List<String> names) {
    Map<String, String> refusals = new HashMap<>();
    for (Table.Computed each : member.table().computed()) {
      if (!each.stored() && !each.expression().equals(parent.expressions().get(each.name()))) {
        String refusal =
            "tidemark_data.refuse_virtual_column(%s, %s, %s)"
                .formatted(
                    Sql.literal(each.name()),
                    Sql.literal(parent.schema() + "." + parent.name()),
                    Sql.literal(member.table().qualifiedName()));
        refusals.put(each.name(), member.valueOf(each, refusal) + " AS " + Sql.name(each.name()));
      }
    }
    return refusals.isEmpty()
        ? member.shown(names)
        : names.stream()
            .map(name -> refusals.getOrDefault(name, member.shown(List.of(name))))
            .collect(Collectors.joining(", "));
  }

  private String notOnly() {
    return parent.members().stream().allMatch(member -> member == parent.id())
        ? ""
        : "AND tidemark_data.not_only(%s, %s)\n"
            .formatted(Sql.literal(parent.schema()), Sql.literal(parent.name()));
  }

  /**
   * Stands in for the members of a parent that has none, so that the view's guard still runs. Its
   * columns are declared as theirs would be: a cast to a domain need not have its collation.
   */
  private String neverCurrent() {
    return "SELECT * FROM json_to_record('{\"_tm_from\": 0, \"_tm_to\": 0}') AS _tm_none(%s_tm_from int4, _tm_to int4) OFFSET 0"
        .formatted(declarations());
  }
}
