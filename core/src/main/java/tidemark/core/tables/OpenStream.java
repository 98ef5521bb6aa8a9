package tidemark.core.tables;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.Lsn;

/**
 * One try at writing a large transaction's staged chunks while it is open on the source, in a
 * transaction of its own on the replica. {@link EarlyWrites} owns it, and its lock guards all
 * fields.
 */
public final class OpenStream {
  /** A stream's number is valid only within its capture attempt. */
  record Name(long attempt, long stream) {}

  /** A rollback that the batch with this number has staged. A read before its commit misses it. */
  private record Undone(int savepoint, long batch) {}

  /** What is known of the stream on one channel. */
  static final class OnChannel {
    /** The last chunk that a committed batch has staged, and the last that was taken. */
    long staged = -1;

    long taken = -1;

    /** The highest savepoint among the changes that were taken. */
    int newestSavepoint = -1;

    /** The next chunk has something that must wait for the commit. */
    boolean isBlocked;

    private final List<Undone> undone = new ArrayList<>();

    boolean hasWork() {
      return staged > taken && !isBlocked;
    }

    void undo(int savepoint, long batch) {
      // Of one batch's rollbacks the lowest stands for all, which bounds the list.
      if (undone.stream().noneMatch(it -> it.batch() == batch && it.savepoint() <= savepoint)) {
        undone.add(new Undone(savepoint, batch));
      }
    }

    /** Forgets the rollbacks of the batches below this one, which every later read will see. */
    void seen(long batch) {
      undone.removeIf(it -> it.batch() < batch);
    }

    boolean mayHaveUndone(int savepoint) {
      return undone.stream().anyMatch(it -> it.savepoint() <= savepoint);
    }
  }

  enum State {
    /** It has no leader yet. */
    WAITING,
    WRITING,
    /** The batch of its commit is being written on its leader. */
    COMMITTING,
    /** Its leader has to roll back, unless it has committed. */
    OVER
  }

  final Name name;
  final Map<Integer, OnChannel> channels;
  private final Map<Integer, Long> takenAtCommit = new TreeMap<>();
  private final Set<Integer> withPart = new HashSet<>();
  final Set<Integer> tables = new HashSet<>();

  /** How many earlier tries have been rolled back. */
  final int restarts;

  long stagedBytes;
  long stagedNanos;
  State state = State.WAITING;

  /** Its commit, once a planner has come to that. */
  Lsn commit = Lsn.MAX;

  OpenStream(Name name) {
    this(name, new TreeMap<>(), 0);
  }

  private OpenStream(Name name, Map<Integer, OnChannel> channels, int restarts) {
    this.name = name;
    this.channels = channels;
    this.restarts = restarts;
  }

  /** The next try, which begins again with the first chunks. */
  OpenStream again() {
    OpenStream next = new OpenStream(name, new TreeMap<>(), restarts + 1);
    channels.forEach(
        (channel, old) -> {
          next.on(channel).staged = old.staged;
          next.on(channel).undone.addAll(old.undone);
        });
    next.stagedBytes = stagedBytes;
    next.stagedNanos = stagedNanos;
    next.commit = commit;
    return next;
  }

  OnChannel on(int channel) {
    return channels.computeIfAbsent(channel, unused -> new OnChannel());
  }

  /** The channel has come to its part of the commit. Returns the last chunk taken there, or -1. */
  synchronized long commitOn(int channel) {
    withPart.add(channel);
    return takenAtCommit.getOrDefault(channel, -1L);
  }

  /**
   * False if rows were written on a channel that has no part in the commit. They have been rolled
   * back then. The gate does not wait for that news, since it is no part.
   */
  synchronized boolean hasCommittedOnAllChannels() {
    return withPart.containsAll(takenAtCommit.keySet());
  }

  void beginCommit() {
    state = State.COMMITTING;
    channels.forEach((channel, own) -> takenAtCommit.put(channel, own.taken));
    takenAtCommit.values().removeIf(number -> number < 0);
  }

  /** The steps that remove the chunks which were written early. */
  public List<StagedChanges.Step> discardTaken() {
    return takenAtCommit.keySet().stream()
        .<StagedChanges.Step>map(channel -> new StagedChanges.RollBack(channel, name.stream(), 0))
        .toList();
  }

  boolean hasTakenAny() {
    return channels.values().stream().anyMatch(each -> each.taken >= 0);
  }

  @Override
  public String toString() {
    return "stream %d of attempt %d".formatted(name.stream(), name.attempt());
  }
}
