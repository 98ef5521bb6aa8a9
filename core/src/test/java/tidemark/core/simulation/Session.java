package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An open transaction on the source: its savepoints, its locks and what it has written. */
final class Session {
  /** A subtransaction, with the ids of those released into it and what was written before it. */
  private record Level(List<Integer> xids, Map<RowId, Optional<Values>> before) {}

  private final List<Level> levels = new ArrayList<>();
  private final Set<RowId> locked = new HashSet<>();
  private Map<RowId, Optional<Values>> written = new HashMap<>();

  Session(int xid) {
    savepoint(xid);
  }

  int xid() {
    return levels.get(0).xids().get(0);
  }

  int subXid() {
    return levels.get(depth()).xids().get(0);
  }

  int depth() {
    return levels.size() - 1;
  }

  void savepoint(int subXid) {
    levels.add(new Level(new ArrayList<>(List.of(subXid)), new HashMap<>(written)));
  }

  void release() {
    Level released = levels.remove(depth());
    levels.get(depth()).xids().addAll(released.xids());
  }

  /** Undoes the level and those inside it, and returns their ids, the latest first. */
  List<Integer> rollBack(int level) {
    written = levels.get(level).before();
    List<Integer> aborted = new ArrayList<>();
    List<Level> undone = levels.subList(level, levels.size());
    undone.forEach(each -> each.xids().forEach(xid -> aborted.add(0, xid)));
    undone.clear();
    return aborted;
  }

  void write(RowId row, Optional<Values> values) {
    locked.add(row);
    written.put(row, values);
  }

  boolean writesTo(int table) {
    return locked.stream().anyMatch(row -> row.table() == table);
  }

  boolean hasLocked(RowId row) {
    return locked.contains(row);
  }

  /** Empty values stand for a deleted row. */
  Map<RowId, Optional<Values>> written() {
    return written;
  }
}
