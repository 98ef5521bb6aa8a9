package tidemark.core.capture;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;

/**
 * The commits that capture adds to the WAL's, to close what unreported DDL has changed. Each lies
 * one byte after the last LSN that was vouched for, so nothing else can be published before it. WAL
 * records end at multiples of 8, so no real commit is there.
 *
 * <p>They do not follow from the WAL, so each is stored for later attempts before it is added.
 */
public final class EarlyClosures {
  private static final int ALIGNMENT = 8;

  private final NavigableMap<Lsn, List<SchemaChange>> byCommit = new TreeMap<>();

  public static Lsn commitAfter(Lsn vouched) {
    return new Lsn(vouched.bits() + 1);
  }

  public static boolean isCommit(Lsn lsn) {
    return lsn.bits() % ALIGNMENT == 1;
  }

  /** A stream that began at such a commit would skip the record that it lies in. */
  public static Lsn resumable(Lsn lsn) {
    return isCommit(lsn) ? new Lsn(lsn.bits() - 1) : lsn;
  }

  /** The first LSN from this one on at which a record can end. */
  public static Lsn aligned(Lsn lsn) {
    return new Lsn((lsn.bits() + ALIGNMENT - 1) / ALIGNMENT * ALIGNMENT);
  }

  public void add(Lsn commit, List<SchemaChange> changes) {
    byCommit.put(commit, changes);
  }

  /**
   * Removes those below {@code next}, and returns the ones among them that are above {@code read}.
   */
  Map<Lsn, List<SchemaChange>> takeBetween(Lsn read, Lsn next) {
    if (byCommit.isEmpty()) {
      return Map.of();
    }
    NavigableMap<Lsn, List<SchemaChange>> passed = byCommit.headMap(next, false);
    Map<Lsn, List<SchemaChange>> due = new TreeMap<>(passed).tailMap(read, false);
    passed.clear();
    return due;
  }
}
