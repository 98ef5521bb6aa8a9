package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tidemark.core.apply.TableRows;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.versions.cutoff.KeptLsns;

/** The replica's current and undo tables. */
final class Rows {
  record Version(RowId row, Values values, Lsn from, Lsn to) {}

  private final World world;
  private final Disk disk;
  private final Map<RowId, Version> current;
  private final Map<Long, Version> undo;

  Rows(World world, Disk disk) {
    this.world = world;
    this.disk = disk;
    current = disk.createTable();
    undo = disk.createTable();
  }

  /** Fills the tables from a snapshot of the source. */
  void load(Map<RowId, Values> copied) {
    copied.forEach((row, values) -> current.put(row, new Version(row, values, Lsn.ZERO, Lsn.MAX)));
  }

  void write(TableWrites writes) {
    int table = writes.table().id();
    for (TableWrites.Version version : writes.passing()) {
      world.reach(Rare.VERSION_PASSED_WITHIN_BATCH);
      disk.put(undo, world.nextId(), filled(table, version, version.to()));
    }
    writes.deleted().forEach(version -> retire(RowId.of(table, version.row()), version.to()));
    for (TableWrites.Version version : writes.updated()) {
      Version next = filled(table, version, Lsn.MAX);
      retire(next.row(), version.to());
      disk.put(current, next.row(), next);
    }
    for (TableWrites.Version version : writes.inserted()) {
      Version next = filled(table, version, Lsn.MAX);
      DurableOnce.require(!current.containsKey(next.row()), next.row(), "is inserted twice");
      disk.put(current, next.row(), next);
    }
  }

  /** On real tables, which keep no versions: every reader sees a row once it is committed. */
  void writeInPlace(TableRows.Changes changes) {
    int table = changes.table().id();
    changes.deleted().forEach(row -> set(stored(RowId.of(table, row)).row(), Optional.empty()));
    for (Tuple row : changes.updated()) {
      Version old = stored(RowId.of(table, row));
      set(old.row(), Optional.of(valuesOf(row, old::values)));
    }
    List<Version> moving =
        changes.moved().stream().map(move -> stored(RowId.of(table, move.oldKey()))).toList();
    moving.forEach(old -> set(old.row(), Optional.empty()));
    for (int i = 0; i < moving.size(); i++) {
      world.reach(Rare.ROW_MOVED_IN_PLACE);
      insert(table, changes.moved().get(i).row(), Optional.of(moving.get(i).values()));
    }
    changes.inserted().forEach(row -> insert(table, row, Optional.empty()));
  }

  private void insert(int table, Tuple tuple, Optional<Values> moved) {
    RowId row = RowId.of(table, tuple);
    DurableOnce.require(!current.containsKey(row), row, "is inserted twice");
    set(row, Optional.of(valuesOf(tuple, moved::orElseThrow)));
  }

  Optional<Values> find(RowId row) {
    return Optional.ofNullable(current.get(row)).map(Version::values);
  }

  /** Empty values delete the row, if there is one. */
  void set(RowId row, Optional<Values> values) {
    if (values.isPresent()) {
      disk.put(current, row, new Version(row, values.get(), Lsn.ZERO, Lsn.MAX));
    } else if (current.containsKey(row)) {
      disk.remove(current, row);
    }
  }

  static Values valuesOf(Tuple tuple, Supplier<Values> old) {
    return new Values(tuple.text(1), tuple.isUnchangedToast(2) ? old.get().large() : tuple.text(2));
  }

  void truncate(int table, Lsn commit) {
    List.copyOf(current.keySet()).stream()
        .filter(row -> row.table() == table)
        .forEach(row -> retire(row, commit));
  }

  /** On real tables: the table has only the rows that it has there, which loses them. */
  void replace(int table, Optional<Rows> generation) {
    rowsOf(table).forEach(version -> set(version.row(), Optional.empty()));
    for (Version version : generation.map(it -> it.rowsOf(table)).orElse(List.of())) {
      set(version.row(), Optional.of(version.values()));
      generation.orElseThrow().set(version.row(), Optional.empty());
    }
  }

  private List<Version> rowsOf(int table) {
    return current.values().stream().filter(version -> version.row().table() == table).toList();
  }

  /** What the writes would find under their keys, if they were made now. */
  List<Optional<Version>> foundBy(List<TableWrites> all) {
    List<Optional<Version>> found = new ArrayList<>();
    for (TableWrites writes : all) {
      Stream.of(writes.passing(), writes.deleted(), writes.updated(), writes.inserted())
          .flatMap(List::stream)
          .map(version -> RowId.of(writes.table().id(), version.row()))
          .forEach(row -> found.add(Optional.ofNullable(current.get(row))));
    }
    return found;
  }

  Version stored(RowId row) {
    DurableOnce.require(current.containsKey(row), row, "should exist and does not");
    return current.get(row);
  }

  /** As {@code revoke()}. Returns the tags that it has met. */
  List<Lsn> revoke(Predicate<RowId> wanted, Predicate<Lsn> isRevoked) {
    List<Lsn> met = new ArrayList<>();
    for (Version version : List.copyOf(current.values())) {
      if (wanted.test(version.row()) && isRevoked.test(version.from())) {
        met.add(version.from());
        disk.remove(current, version.row());
      }
    }
    for (long number : List.copyOf(undo.keySet())) {
      Version old = undo.get(number);
      if (wanted.test(old.row()) && isRevoked.test(old.to())) {
        met.add(old.to());
        disk.remove(undo, number);
        if (!isRevoked.test(old.from())) {
          DurableOnce.require(!current.containsKey(old.row()), old.row(), "is put back twice");
          disk.put(current, old.row(), new Version(old.row(), old.values(), old.from(), Lsn.MAX));
        }
      }
    }
    return met;
  }

  /** Whether the row would be stored once these tags are revoked. */
  boolean existsWithout(RowId row, Predicate<Lsn> isRevoked) {
    return Stream.concat(current.values().stream(), undo.values().stream())
        .filter(version -> version.row().equals(row) && !isRevoked.test(version.from()))
        .anyMatch(version -> version.to().equals(Lsn.MAX) || isRevoked.test(version.to()));
  }

  /** What a reader at this LSN sees. {@code lsnOf} gives the LSN for which a bound stands. */
  List<Version> visibleAt(Lsn lsn, UnaryOperator<Lsn> lsnOf) {
    List<Version> visible = new ArrayList<>(current.values());
    visible.addAll(undo.values());
    visible.removeIf(
        version ->
            !lsn.covers(lsnOf.apply(version.from())) || lsn.covers(lsnOf.apply(version.to())));
    return visible;
  }

  void collect(Lsn consistent, KeptLsns kept, UnaryOperator<Lsn> lsnOf) {
    for (long number : List.copyOf(undo.keySet())) {
      Lsn to = lsnOf.apply(undo.get(number).to());
      if (consistent.covers(to) && !kept.needVersion(lsnOf.apply(undo.get(number).from()), to)) {
        disk.remove(undo, number);
      }
    }
  }

  private void retire(RowId row, Lsn to) {
    Version old = stored(row);
    DurableOnce.require(to.covers(old.from()), row, "is changed again by an earlier transaction");
    disk.put(undo, world.nextId(), new Version(row, old.values(), old.from(), to));
    disk.remove(current, row);
  }

  private Version filled(int table, TableWrites.Version version, Lsn to) {
    Tuple tuple = version.row();
    RowId row = RowId.of(table, tuple);
    world.reachIf(tuple.isUnchangedToast(2), Rare.KEPT_COLUMN_FILLED);
    return new Version(row, valuesOf(tuple, () -> stored(row).values()), version.from(), to);
  }
}
