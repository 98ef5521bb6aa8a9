package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.SourceSchemaState.TrackedRelation;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Author;
import tidemark.node.command.promote.convert.Definitions.Index;
import tidemark.node.command.promote.convert.Definitions.Item;
import tidemark.node.command.promote.convert.Definitions.Name;
import tidemark.node.command.promote.convert.Definitions.Portability;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.command.promote.convert.Definitions.Stage;
import tidemark.node.command.promote.convert.Definitions.Statement;

/**
 * Adds to a reading of the definitions the partitions that it lacks. Their bounds have come with
 * the schema changes. Each gets its parent's indexes, and a new table its parent's owner too.
 * PostgreSQL passes on the constraints and triggers.
 */
final class NewPartitions {
  private final Definitions read;
  private final List<Item> items;
  private final Set<Integer> added = new HashSet<>();

  NewPartitions(Catalog catalog, Definitions read) {
    this.read = read;
    items = new ArrayList<>(read.items());
    Map<Integer, Relation> relations = new HashMap<>();
    read.all(Relation.class).forEach(relation -> relations.put(relation.owner(), relation));
    for (Table table : catalog.tables()) {
      TrackedRelation tracked = catalog.source().relations().get(table.id());
      if (tracked == null || tracked.bound().isEmpty() || tracked.parents().size() != 1) {
        continue;
      }
      Relation parent = relations.get(tracked.parents().get(0));
      Optional<Relation> known = Optional.ofNullable(relations.get(table.id()));
      if (parent != null && known.filter(it -> it.parents().equals(tracked.parents())).isEmpty()) {
        add(table, known, parent, tracked.bound());
      }
    }
  }

  Definitions definitions() {
    return new Definitions(List.copyOf(items));
  }

  Set<Integer> added() {
    return added;
  }

  private void add(Table table, Optional<Relation> known, Relation parent, String bound) {
    String name = known.map(Relation::name).orElse(Sql.name(table));
    known.ifPresent(items::remove);
    items.add(
        new Relation(
            table.id(),
            name,
            false,
            known.map(Relation::columns).orElse(List.of()),
            "",
            Portability.ANY_SERVER,
            List.of(parent.owner()),
            bound));
    added.add(table.id());
    for (Item item : read.items().stream().filter(it -> it.owner() == parent.owner()).toList()) {
      if (item instanceof Index index) {
        addIndex(table, name, index);
      } else if (known.isEmpty()) {
        ownerOf(item, table.id(), name, parent.name()).ifPresent(items::add);
      }
    }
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

  /** As PostgreSQL does, it takes over one of the table's own if that is alike. */
  private void addIndex(Table table, String tableName, Index parents) {
    Optional<Index> alike =
        read.all(Index.class).stream()
            .filter(own -> own.owner() == table.id() && own.method().equals(parents.method()))
            .filter(own -> own.unique() == parents.unique())
            .filter(own -> own.constraint().equals(parents.constraint()) && items.contains(own))
            .findFirst();
    alike.ifPresent(items::remove);
    String name = "partition_%s_index_%d".formatted(table.oid(), items.size());
    items.add(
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
            parents.parsesOwnType()));
  }
}
