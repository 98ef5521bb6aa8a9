package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.SourceSchemaState.TrackedRelation;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Author;
import tidemark.node.command.promote.convert.Definitions.Index;
import tidemark.node.command.promote.convert.Definitions.Item;
import tidemark.node.command.promote.convert.Definitions.Name;
import tidemark.node.command.promote.convert.Definitions.Placement;
import tidemark.node.command.promote.convert.Definitions.Portability;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.command.promote.convert.Definitions.Stage;
import tidemark.node.command.promote.convert.Definitions.Statement;

/**
 * Adds to a reading of the definitions the partitions, the bounds and the partitioned tables that
 * it lacks. The bounds and keys have come with the schema changes. Each partition gets its parent's
 * indexes, and a new table its parent's owner too. PostgreSQL passes on the constraints and
 * triggers.
 */
final class NewPartitions {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private final Definitions read;
  private final Map<Integer, TrackedRelation> tracked;
  private final List<Item> items;
  private final Map<Integer, Relation> relations = new HashMap<>();
  private final Map<Integer, Table> present = new HashMap<>();
  private final Set<Integer> added = new HashSet<>();
  private final Set<Integer> oldBounds = new TreeSet<>();

  /** For each table of a reading that is not exact, which attachment its bound is from. */
  private final Map<Integer, Long> attachments = new HashMap<>();

  NewPartitions(Catalog catalog, Definitions read, boolean exact) {
    if (!exact) {
      read.all(Placement.class).forEach(it -> attachments.put(it.owner(), it.parentsVersion()));
    }
    this.read = read;
    tracked = catalog.source().relations();
    items = new ArrayList<>(read.items());
    read.all(Relation.class).forEach(relation -> relations.put(relation.owner(), relation));
    read.all(Relation.class).forEach(this::updateBound);
    present.putAll(catalog.tablesById());
    List<Table> partitioned =
        catalog.parents().stream()
            .filter(parent -> !present.containsKey(parent.id()))
            .map(ParentTable::asTable)
            .collect(Collectors.toCollection(ArrayList::new));
    partitioned.forEach(table -> present.put(table.id(), table));
    // Each pass adds a level.
    for (boolean more = true; more; ) {
      more = partitioned.removeIf(this::addPartitioned);
    }
    catalog.tables().forEach(table -> addPartition(table, ""));
  }

  Definitions definitions() {
    return new Definitions(List.copyOf(items));
  }

  Set<Integer> added() {
    return added;
  }

  /** The partitions that were attached again with a bound that the catalog lacks. */
  Set<Integer> oldBounds() {
    return oldBounds;
  }

  /** For one that was attached again to the same parent. It and what is below it are scanned. */
  private void updateBound(Relation known) {
    TrackedRelation now = tracked.get(known.owner());
    if (now == null || known.bound().isEmpty() || !now.parents().equals(known.parents())) {
      return;
    }
    long attachment = now.storage().parentsVersion();
    boolean attachedAgain = attachments.getOrDefault(known.owner(), attachment) != attachment;
    if (attachedAgain && now.bound().isEmpty()) {
      oldBounds.add(known.owner());
    }
    // Of one attachment, the reading has the later labels.
    boolean asRead =
        now.bound().isEmpty()
            || (!attachedAgain && now.bound().startsWith(TrackedRelation.OF_USERS_TYPE));
    String bound = asRead ? known.bound() : boundOf(now);
    if (oldBounds.contains(known.owner()) || !bound.equals(known.bound())) {
      items.remove(known);
      add(
          new Relation(
              known.owner(),
              known.name(),
              known.unlogged(),
              known.columns(),
              known.partitionKey(),
              known.isPartitioned() ? Portability.NONE : known.keyPortability(),
              known.parents(),
              bound));
    }
  }

  private boolean addPartitioned(Table table) {
    TrackedRelation now = tracked.get(table.id());
    String key = now == null ? "" : keyOf(table, now);
    if (key.isEmpty()) {
      return false;
    }
    if (!now.parents().isEmpty()) {
      return addPartition(table, key);
    }
    add(
        new Relation(
            table.id(), Sql.name(table), false, List.of(), key, Portability.NONE, List.of(), ""));
    return true;
  }

  /** Empty if it is not known. */
  private String keyOf(Table table, TrackedRelation now) {
    if (relations.containsKey(table.id())) {
      return now.parents().isEmpty() ? "" : relations.get(table.id()).partitionKey();
    } else if (!now.hasPlainKey()) {
      return now.partitionKey();
    }
    Map<String, String> columns = new HashMap<>();
    table.allColumns().forEach(it -> columns.put(Integer.toString(it.number()), it.name()));
    Matcher numbers = NUMBER.matcher(now.partitionKey());
    return numbers.results().allMatch(it -> columns.containsKey(it.group()))
        ? numbers.replaceAll(it -> Matcher.quoteReplacement(Sql.name(columns.get(it.group()))))
        : "";
  }

  /** Returns false if the reading has it already, or there is no telling where it belongs. */
  private boolean addPartition(Table table, String key) {
    TrackedRelation now = tracked.get(table.id());
    if (now == null || now.bound().isEmpty() || now.parents().size() != 1) {
      return false;
    }
    Relation parent = relations.get(now.parents().get(0));
    Optional<Relation> known = Optional.ofNullable(relations.get(table.id()));
    if (parent == null
        || known.filter(it -> it.parents().equals(now.parents())).isPresent()
        || PromotedTables.isBelow(parent.owner(), table.id(), relations)) {
      return false;
    }
    String name = known.map(Relation::name).orElse(Sql.name(table));
    known.ifPresent(items::remove);
    add(
        new Relation(
            table.id(),
            name,
            false,
            known.map(Relation::columns).orElse(List.of()),
            key,
            key.isEmpty() ? Portability.ANY_SERVER : Portability.NONE,
            List.of(parent.owner()),
            boundOf(now)));
    for (Item item : items.stream().filter(it -> it.owner() == parent.owner()).toList()) {
      if (item instanceof Index index) {
        addIndex(table, name, index, true);
      } else if (known.isEmpty()) {
        ownerOf(item, table.id(), name, parent.name()).ifPresent(items::add);
      }
    }
    return true;
  }

  private static String boundOf(TrackedRelation partition) {
    return partition.bound().replaceFirst("^" + TrackedRelation.OF_USERS_TYPE, "");
  }

  private void add(Relation relation) {
    items.add(relation);
    relations.put(relation.owner(), relation);
    added.add(relation.owner());
  }

  /** The parent's item for the partition, if it is one that says whose the table is. */
  private static Optional<Item> ownerOf(Item item, int id, String name, String parent) {
    if (item instanceof Name it) {
      return Optional.of(new Name(id, it.kind(), name, it.role(), it.arguments()));
    } else if (item instanceof Author it) {
      String target = it.owns() ? "" : "TABLE " + name;
      return Optional.of(new Author(id, it.role(), name, it.owns(), target, it.owningRole()));
    } else if (item instanceof Statement it && it.stage() == Stage.OWNER) {
      String owner = it.sql().substring(("ALTER TABLE " + parent).length());
      return Optional.of(
          new Statement(Stage.OWNER, id, 0, "the owner of " + name, "ALTER TABLE " + name + owner));
    }
    return Optional.empty();
  }

  /**
   * As PostgreSQL does, it takes over one of the table's own if that is alike, and otherwise passes
   * the new one on to the table's partitions. Only a table that has {@code moved} has given up the
   * indexes of its former parent.
   */
  private void addIndex(Table table, String tableName, Index parents, boolean moved) {
    Optional<Index> alike =
        read.all(Index.class).stream()
            .filter(own -> own.owner() == table.id() && own.method().equals(parents.method()))
            .filter(own -> own.unique() == parents.unique() && (moved || own.parent().isEmpty()))
            .filter(own -> own.constraint().equals(parents.constraint()) && items.contains(own))
            .findFirst();
    alike.ifPresent(items::remove);
    String name = "partition_%s_index_%d".formatted(table.oid(), items.size());
    Index index =
        new Index(
            table.id(),
            tableName,
            alike.map(Index::name).orElse(name),
            alike.map(Index::qualifiedName).orElse(Sql.name(table.schema()) + "." + name),
            parents.unique(),
            parents.exclusion(),
            parents.method(),
            parents.constraint(),
            parents.qualifiedName(),
            parents.parsesOwnType());
    items.add(index);
    if (alike.isEmpty() && relations.get(table.id()).isPartitioned()) {
      for (Relation child : relations.values()) {
        TrackedRelation now = tracked.get(child.owner());
        if (child.parents().equals(List.of(table.id()))
            && now != null
            && now.parents().equals(child.parents())
            && present.containsKey(child.owner())) {
          addIndex(present.get(child.owner()), child.name(), index, false);
        }
      }
    }
  }
}
