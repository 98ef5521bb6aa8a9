package tidemark.node.io.replica.versions.view;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * The partitions of a large parent on a single server, as a tree of ranges of one column. The
 * planner opens and locks every table of a flat union before it excludes any. It descends a tree
 * only where the query's conditions allow. See {@code groups.sql} and {@code
 * journal/partitions-for-readers.md}.
 *
 * @param ranges by the ids of the members that are in the tree
 */
record PartitionGroups(
    ParentTable parent, Table.Column key, Map<Integer, PartitionCondition.Range> ranges) {
  /** With fewer, a flat union is planned about as fast. */
  private static final int FEWEST_MEMBERS = 48;

  private record Member(String branch, String versions, String low, String beyond, String high) {}

  /** Empty if there is row security or a column grant, since a group would lead past them. */
  static Optional<PartitionGroups> of(ParentTable parent, Catalog catalog) {
    if (parent.members().size() < FEWEST_MEMBERS
        || !catalog.limits().on(parent.id()).isEmpty()
        || parent.members().stream().anyMatch(id -> !catalog.limits().on(id).isEmpty())) {
      return Optional.empty();
    }
    return parent.columns().stream()
        .map(key -> new PartitionGroups(parent, key, rangesOf(parent, key)))
        .max(Comparator.comparingInt(groups -> groups.ranges().size()))
        .filter(groups -> groups.ranges().size() >= FEWEST_MEMBERS);
  }

  private static Map<Integer, PartitionCondition.Range> rangesOf(
      ParentTable parent, Table.Column key) {
    Map<Integer, PartitionCondition.Range> ranges = new HashMap<>();
    for (int member : parent.members()) {
      for (ParentTable.Bound bound : parent.bounds().getOrDefault(member, List.of())) {
        if (key.name().equals(bound.column())) {
          PartitionCondition.rangeOf(key, bound.values())
              .ifPresent(range -> ranges.put(member, range));
        }
      }
    }
    return ranges;
  }

  boolean has(TableLayout member) {
    return ranges.containsKey(member.table().id());
  }

  /** Each view has a root of its own, since readers may keep the one before it. */
  String newRoot() {
    return prefix(parent) + UUID.randomUUID().toString().replace("-", "");
  }

  /** The statement that makes the root. Its rows have the columns of the members' branches. */
  String create(
      String root,
      String columns,
      String declarations,
      List<TableLayout> members,
      Function<TableLayout, String> branch) {
    List<Member> grouped =
        members.stream()
            .filter(this::has)
            .map(
                member -> {
                  PartitionCondition.Range range = ranges.get(member.table().id());
                  return new Member(
                      branch.apply(member),
                      member.versions(),
                      range.low(),
                      range.beyond(),
                      range.high());
                })
            .toList();
    return "SELECT tidemark_data.group_partitions(%s, %s, %s, format_type(%d, NULL), %s, %s, %s);\n"
        .formatted(
            Sql.literal(prefix(parent)),
            Sql.literal(root),
            Sql.literal(key.name()),
            key.typeOid(),
            Sql.literal(columns),
            Sql.literal(declarations),
            Sql.literal(Json.write(grouped)));
  }

  /** The one branch of the parent's union for all of them. */
  String branch(String root, String declarations) {
    return "SELECT * FROM %s(tidemark_data.prunes_planning(%s, %s)) AS _tm_group(%s)"
        .formatted(root, Sql.literal(parent.name()), Sql.literal(key.name()), declarations);
  }

  /** Follows each new view of the parent, with groups or without. */
  static String dropUnused(ParentTable parent) {
    return "SELECT tidemark_data.drop_unused_groups(%s);\n".formatted(Sql.literal(prefix(parent)));
  }

  private static String prefix(ParentTable parent) {
    return "tidemark_data.group_" + Integer.toUnsignedString(parent.id()) + "_";
  }
}
