package tidemark.core.keeper;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;

/** A PostgreSQL server as keepers see it, with the capture that follows it. */
final class SimulatedSource {
  static final String SLOT = "slot";
  static final long FIRST_LSN = 1L << 30;

  /** A record of the WAL. No two are equal, even at the same LSN. */
  record WalRecord(long start, long end, int id) {}

  /** A transaction's commit record, and where the transaction began. */
  record Commit(long begin, WalRecord record) {}

  /** {@code exemption} numbers the time in which its role's commits waited for nobody, or is 0. */
  record Session(int pid, int exemption) {}

  /** By where each ends. */
  final NavigableMap<Long, WalRecord> wal = new TreeMap<>();

  /** What each connection has confirmed, by its name. */
  final Map<String, Long> confirmed = new HashMap<>();

  final List<Commit> waiting = new ArrayList<>();
  final List<Commit> acknowledged = new ArrayList<>();
  final Set<Commit> underWeakRule = new HashSet<>();
  final Set<WalRecord> inQueues = new HashSet<>();
  final List<Session> sessions = new ArrayList<>();

  /** The commits that have waited for nobody, with their sessions' {@link Session#exemption}. */
  final Map<Commit, Integer> exempted = new HashMap<>();

  final List<Long> open = new ArrayList<>();
  WalHistory history = new WalHistory("1/5", List.of(new WalHistory.Timeline(1, Lsn.ZERO)));
  String names;

  /** Counts the server's starts. */
  int run;

  long queued = FIRST_LSN;
  WalHistory.Timeline queuedTimeline = history.current();
  long released = FIRST_LSN;
  long restart = FIRST_LSN;

  /** The run that capture has accepted. */
  int accepted;

  /** What a session gets that logs in now. */
  int exemption;

  /** The last {@link #exemption} that there has been. */
  int lastExemption;

  /** How many have begun or ended. */
  long changes;

  /** The WAL before this has been removed. */
  long oldest = FIRST_LSN;

  boolean wasRestored;
  boolean hasSlot = true;

  /** Capture refuses a source whose slot someone else has moved or dropped. */
  boolean isSlotSpoiled;

  private final String firstNames;
  private int records;

  SimulatedSource(String names) {
    this.names = names;
    firstNames = names;
  }

  long flushed() {
    return wal.isEmpty() ? FIRST_LSN : wal.lastKey();
  }

  WalRecord write(long bytes) {
    WalRecord record = new WalRecord(flushed(), flushed() + bytes, records++);
    wal.put(record.end(), record);
    return record;
  }

  void commit(long begin, long bytes) {
    waiting.add(new Commit(begin, write(bytes)));
    acknowledge();
  }

  void commitAtOnce(Session session, long bytes) {
    Commit commit = new Commit(flushed(), write(bytes));
    acknowledged.add(commit);
    exempted.put(commit, session.exemption());
  }

  void logIn() {
    sessions.add(new Session(records++, exemption));
  }

  void switchExemption() {
    changes++;
    exemption = exemption == 0 ? write(Keeper.COMPARED_BYTES).id() + 1 : 0;
    lastExemption = Math.max(lastExemption, exemption);
    write(Keeper.COMPARED_BYTES);
  }

  void removeWal() {
    oldest = Math.max(oldest, hasSlot ? restart : flushed());
  }

  void advanceSlotByHand() {
    isSlotSpoiled = true;
    released = flushed();
    restart = released;
  }

  boolean isFollowed() {
    return accepted == run && !isSlotSpoiled;
  }

  /** Whether only keepers can have this record of a commit that has waited for them. */
  boolean hasLost(WalRecord record) {
    return !inQueues.contains(record)
        && !record.equals(wal.get(record.end()))
        && acknowledged.stream().anyMatch(commit -> commit.record().equals(record));
  }

  void acknowledge() {
    StandbyNames rule = StandbyNames.parse(names);
    for (Commit commit : List.copyOf(waiting)) {
      long have =
          rule.names().stream()
              .filter(name -> confirmed.getOrDefault(name, 0L) >= commit.record().end())
              .count();
      if (have >= rule.needed()) {
        waiting.remove(commit);
        acknowledged.add(commit);
        if (!names.equals(firstNames)) {
          underWeakRule.add(commit);
        }
      }
    }
  }

  /** Capture holds a commit until the source shows it. */
  void capture() {
    if (isFollowed()) {
      long before = queued;
      queued = Math.max(queued, waiting.isEmpty() ? flushed() : waiting.get(0).record().start());
      inQueues.addAll(wal.subMap(before, false, queued, true).values());
      queuedTimeline = history.current();
    }
  }

  void advanceSlot() {
    if (isFollowed()) {
      released = queued;
      restart =
          Stream.concat(
                  open.stream(),
                  Stream.concat(waiting.stream(), acknowledged.stream())
                      .filter(commit -> commit.record().end() > released)
                      .map(Commit::begin))
              .reduce(released, Math::min);
    }
  }

  /** Commits that were waiting are in the WAL, and their clients get an error. */
  void restart() {
    run++;
    confirmed.clear();
    waiting.clear();
    open.clear();
    sessions.clear();
  }

  /** The operator has given up what the standby lacked. */
  void failOver(long fork) {
    restart();
    wal.tailMap(fork, false).clear();
    acknowledged.removeIf(commit -> commit.record().end() > fork);
    List<WalHistory.Timeline> timelines = new ArrayList<>(history.timelines());
    timelines.add(new WalHistory.Timeline(history.current().number() + 1, new Lsn(fork)));
    history = new WalHistory(history.system(), timelines);
  }

  /** Only keepers can save what it loses. */
  void restore(long to, boolean withSlot) {
    restart();
    wal.tailMap(to, false).clear();
    acknowledged.removeIf(
        commit ->
            commit.record().end() > to
                && (underWeakRule.contains(commit) || exempted.containsKey(commit)));
    wasRestored = true;
    hasSlot &= withSlot;
    isSlotSpoiled |= !withSlot;
    oldest = Math.min(oldest, to);
  }

  String started() {
    return "run " + run;
  }

  /** A login that takes no SQL shows neither the run nor the slot. */
  Keeper.Source describe(boolean takesSql) {
    Optional<Keeper.Slot> seen = Optional.of(slot()).filter(unused -> takesSql && hasSlot);
    Lsn end = new Lsn(flushed());
    return new Keeper.Source(
        history,
        takesSql ? started() : "",
        end,
        seen,
        seen.map(Keeper.Slot::restart).orElse(end),
        false);
  }

  Keeper.Slot slot() {
    return new Keeper.Slot(SLOT, new Lsn(restart), new Lsn(released));
  }

  CommitRule ruleAfter(CommitRule former, boolean hasWatched) {
    List<CommitRule.Login> logins =
        sessions.stream().map(it -> new CommitRule.Login(it.pid(), 7)).toList();
    return CommitRule.seen(
            names, exemption == 0 ? List.of() : List.of("role batch (OID 7)"), new Lsn(flushed()))
        .withSessionsOf(former, logins)
        .with(former.unvouched().after(changes, hasWatched, logins));
  }
}
