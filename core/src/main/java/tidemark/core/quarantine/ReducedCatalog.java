package tidemark.core.quarantine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.StandInTypes;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.core.schema.UserType;

/** The source's catalog, less what one server cannot create. Immutable. */
public final class ReducedCatalog {
  /** The form in which a relation is held, and the error that ruled out the full one. */
  public record Reduction(StorageForm form, String error) {}

  private final Catalog source;

  /**
   * The reductions that were asked for. {@link #reductions} adds those that follow from {@link
   * #omittedTypes}.
   */
  private final Map<Integer, Reduction> requested;

  /** Each with the error that the server gave for it, or for a type that it is built from. */
  private final Map<Integer, String> omittedTypes;

  /** What the server held last, and so how it holds a relation that is outdated. */
  private final Catalog earlier;

  private ReducedCatalog(
      Catalog source,
      Map<Integer, Reduction> requested,
      Map<Integer, String> omittedTypes,
      Catalog earlier) {
    this.earlier = earlier;
    this.source = source;
    this.requested = requested;
    this.omittedTypes = omittedTypes;
  }

  public static ReducedCatalog of(Catalog source) {
    return new ReducedCatalog(source, Map.of(), Map.of(), Catalog.EMPTY);
  }

  /**
   * Builds it from what a server has stored: the source's catalog, the one it holds, and the
   * relations that it has closed.
   */
  public static ReducedCatalog of(
      Catalog source, Catalog held, Collection<QuarantinedRelation> quarantined) {
    Map<Integer, Reduction> reductions = new TreeMap<>();
    quarantined.stream()
        .filter(each -> each.form() != StorageForm.FULL)
        .forEach(each -> reductions.put(each.id(), new Reduction(each.form(), each.error())));
    Set<Integer> present = held.types().stream().map(UserType::id).collect(Collectors.toSet());
    Map<Integer, String> omitted = new TreeMap<>();
    source.types().stream()
        .filter(type -> !present.contains(type.id()))
        .forEach(type -> omitted.put(type.id(), missingTypeError(type)));
    // The error itself is on record only for the relations that use the type.
    for (Table user : omitted.isEmpty() ? List.<Table>of() : relationsAsTables(source)) {
      if (reductions.containsKey(user.id())) {
        Table.ownTypes(user.allColumns())
            .forEach(type -> omitted.replace(type, reductions.get(user.id()).error()));
      }
    }
    return new ReducedCatalog(source, reductions, omitted, held);
  }

  /** Stands for the error with which an earlier change failed to create the type. */
  public static String missingTypeError(UserType type) {
    return "the replica could not create type " + type.name();
  }

  public Catalog source() {
    return source;
  }

  /** The same reductions, of a later catalog. */
  public ReducedCatalog withSource(Catalog later) {
    return new ReducedCatalog(later, requested, omittedTypes, earlier);
  }

  /** Requests the full form of these relations again, and of all types. */
  public ReducedCatalog restoring(Set<Integer> relations) {
    Map<Integer, Reduction> rest = reductions();
    return rest.keySet().removeAll(relations)
        ? new ReducedCatalog(source, rest, Map.of(), earlier)
        : this;
  }

  /** Holds the relations in the next smaller form. Each keeps its first error. */
  public ReducedCatalog reducing(Collection<Integer> relations, String error) {
    Map<Integer, Reduction> now = reductions();
    Map<Integer, Reduction> more = new TreeMap<>(requested);
    for (int id : relations) {
      Reduction first = now.getOrDefault(id, new Reduction(StorageForm.FULL, error));
      more.put(id, new Reduction(first.form().next(), first.error()));
    }
    return new ReducedCatalog(source, more, omittedTypes, earlier);
  }

  /** Leaves these relations as the server holds them, as far as that is possible. */
  public ReducedCatalog leavingOutdated(Collection<Integer> relations, String error) {
    Map<Integer, Reduction> more = new TreeMap<>(requested);
    for (Table relation : relationsAsTables(source)) {
      if (relations.contains(relation.id()) && mayStayOutdated(relation)) {
        more.putIfAbsent(relation.id(), new Reduction(StorageForm.OUTDATED, error));
      }
    }
    return new ReducedCatalog(source, more, omittedTypes, earlier);
  }

  /** Readers must find it under its present name, and its types must stay. */
  private boolean mayStayOutdated(Table relation) {
    return relationsAsTables(earlier).stream()
        .filter(old -> old.id() == relation.id())
        .anyMatch(
            old ->
                old.schema().equals(relation.schema())
                    && old.name().equals(relation.name())
                    && !old.uses(earlier.typesBrokenIn(source)));
  }

  ReducedCatalog withoutRelations(Collection<Integer> relations) {
    Map<Integer, Reduction> more = new TreeMap<>(requested);
    relations.forEach(id -> more.put(id, new Reduction(StorageForm.ABSENT, "")));
    return new ReducedCatalog(source, more, omittedTypes, earlier);
  }

  /** Also leaves out the types that are built from them, and reduces the relations that use any. */
  public ReducedCatalog withoutTypes(Collection<Integer> types, String error) {
    Map<Integer, String> more = new TreeMap<>(omittedTypes);
    types.forEach(id -> more.put(id, error));
    return new ReducedCatalog(source, requested, more, earlier);
  }

  ReducedCatalog withAllTypes() {
    return new ReducedCatalog(source, reductions(), Map.of(), earlier);
  }

  /** The relations that are not held in full. */
  public Map<Integer, Reduction> reductions() {
    Map<Integer, Reduction> all = new TreeMap<>();
    if (requested.isEmpty() && omittedTypes.isEmpty()) {
      return all;
    }
    Map<Integer, String> omitted = allOmittedTypes();
    for (Table each : relationsAsTables(source)) {
      note(each.id(), each.allColumns(), omitted, all);
      if (formOf(each.id(), all) == StorageForm.OUTDATED && !mayStayOutdated(each)) {
        all.put(each.id(), new Reduction(StorageForm.STAND_IN, all.get(each.id()).error()));
      }
    }
    return all;
  }

  /** A type of the same name that someone else has made must never stand in for the source's. */
  private void note(
      int id,
      List<Table.Column> columns,
      Map<Integer, String> omitted,
      Map<Integer, Reduction> all) {
    Optional.ofNullable(requested.get(id))
        .or(
            () ->
                columns.stream()
                    .flatMap(Table.Column::typesAndCollations)
                    .filter(omitted::containsKey)
                    .findFirst()
                    .map(type -> new Reduction(StorageForm.STAND_IN, omitted.get(type))))
        .ifPresent(reduction -> all.put(id, reduction));
  }

  private Map<Integer, String> allOmittedTypes() {
    Map<Integer, String> omitted = new TreeMap<>(omittedTypes);
    for (UserType type : source.types()) {
      type.parts().stream()
          .filter(omitted::containsKey)
          .findFirst()
          .ifPresent(part -> omitted.putIfAbsent(type.id(), omitted.get(part)));
    }
    return omitted;
  }

  public boolean omits(UserType type) {
    return !omittedTypes.isEmpty() && allOmittedTypes().containsKey(type.id());
  }

  /** The catalog that the server's storage and views are made for. */
  public Catalog held() {
    if (requested.isEmpty() && omittedTypes.isEmpty()) {
      return source;
    }
    Map<Integer, Reduction> reductions = reductions();
    Set<Integer> omitted = allOmittedTypes().keySet();
    List<Table> tables = new ArrayList<>();
    for (Table table : source.tables()) {
      StorageForm form = formOf(table.id(), reductions);
      if (form == StorageForm.FULL) {
        tables.add(table);
      } else if (form == StorageForm.OUTDATED) {
        earlier.table(table.id()).ifPresent(tables::add);
      } else if (form != StorageForm.ABSENT) {
        tables.add(table.bare(reduce(table.allColumns(), form, omitted)));
      }
    }
    List<ParentTable> parents = new ArrayList<>();
    for (ParentTable parent : source.parents()) {
      StorageForm form = formOf(parent.id(), reductions);
      if (form != StorageForm.ABSENT && form != StorageForm.OUTDATED) {
        parents.add(parent.withColumns(reduce(parent.columns(), form, omitted)));
      }
    }
    Set<Integer> outdated = outdated();
    earlier.parents().stream().filter(old -> outdated.contains(old.id())).forEach(parents::add);
    List<UserType> types = source.types().stream().filter(t -> !omitted.contains(t.id())).toList();
    Catalog held = close(source.with(tables, parents, types), reductions.keySet());
    // Closing an outdated relation would change its view. Its quarantine refuses the readers.
    Map<Integer, ClosureReason> closed = new TreeMap<>(held.closed());
    outdated.forEach(id -> closed.compute(id, (same, now) -> earlier.closed().get(id)));
    return held.withClosed(closed);
  }

  /** The relations that the server must not touch. */
  public Set<Integer> outdated() {
    Map<Integer, Reduction> all = reductions();
    all.values().removeIf(each -> each.form() != StorageForm.OUTDATED);
    return all.keySet();
  }

  /** The relations of which the server holds nothing. A parent comes as a table without rows. */
  public List<Table> absent() {
    Map<Integer, Reduction> all = reductions();
    Map<Integer, Table> absent = new TreeMap<>();
    for (Table relation : all.isEmpty() ? List.<Table>of() : relationsAsTables(source)) {
      if (formOf(relation.id(), all) == StorageForm.ABSENT) {
        absent.put(relation.id(), relation);
      }
    }
    return List.copyOf(absent.values());
  }

  /** The catalog with these relations closed by a failure on the replica. */
  public static Catalog close(Catalog catalog, Set<Integer> relations) {
    ClosureReason closure = ClosureReason.of(ClosureReason.Cause.REPLICA_FAILED, "");
    return catalog.closing(relations.stream().collect(Collectors.toMap(id -> id, id -> closure)));
  }

  /**
   * The table in a form that needs nothing but PostgreSQL itself. For a shard: no reader sees it.
   */
  public static Table plain(Table table) {
    StandInTypes builtIn = new StandInTypes(List.of(), Set.of());
    return table.bare(
        table.allColumns().stream()
            .map(
                column ->
                    TypeOid.isBuiltIn(column.typeOid())
                        ? builtIn.of(column)
                        : new Table.Column(
                            column.number(), column.name(), TypeOid.TEXT, -1, "text"))
            .toList());
  }

  /** The ids of all tables, and then those of the parents. */
  public static List<Integer> relations(Catalog catalog) {
    Set<Integer> parents = new HashSet<>(catalog.parents().stream().map(ParentTable::id).toList());
    return Stream.concat(
            catalog.tables().stream().map(Table::id).filter(id -> !parents.contains(id)),
            catalog.parents().stream().map(ParentTable::id))
        .toList();
  }

  private static List<Table> relationsAsTables(Catalog catalog) {
    return Stream.concat(
            catalog.tables().stream(), catalog.parents().stream().map(ParentTable::asTable))
        .toList();
  }

  private static StorageForm formOf(int relation, Map<Integer, Reduction> reductions) {
    return reductions.containsKey(relation) ? reductions.get(relation).form() : StorageForm.FULL;
  }

  /**
   * Columns keep their types where they can, so that a reader's query is still valid and gets as
   * far as being refused with an error to retry on.
   */
  private List<Table.Column> reduce(
      List<Table.Column> columns, StorageForm form, Set<Integer> omitted) {
    List<Table.Column> reduced = new ArrayList<>();
    for (Table.Column column : columns) {
      boolean plain = form == StorageForm.PLAIN;
      if (omitted.contains(column.typeOid()) || (plain && !TypeOid.isBuiltIn(column.typeOid()))) {
        reduced.add(new StandInTypes(source.types(), Set.of()).of(column));
      } else if (plain || column.uses(omitted)) {
        String type = column.type().split(" COLLATE ", 2)[0];
        reduced.add(
            new Table.Column(
                column.number(), column.name(), column.typeOid(), column.typeModifier(), type));
      } else {
        reduced.add(column);
      }
    }
    return reduced;
  }
}
