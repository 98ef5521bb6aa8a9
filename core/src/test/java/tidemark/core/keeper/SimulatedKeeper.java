package tidemark.core.keeper;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import tidemark.core.Invariant;
import tidemark.core.keeper.KeeperSimulation.Bug;
import tidemark.core.keeper.SimulatedSource.WalRecord;
import tidemark.core.log.Lsn;

/**
 * A node that carries out a {@link Keeper}'s decisions, on a disk that forgets what is unsynced.
 */
final class SimulatedKeeper {
  static final long CAP_BYTES = 64 << 20;

  /** What outlasts a loss of power. */
  static final class Disk {
    NavigableMap<Long, WalRecord> wal = new TreeMap<>();
    long begin;
    long end;
    Keeper.Stored stored = Keeper.Stored.NOTHING;
    CommitRule rule = CommitRule.UNKNOWN;
    boolean isFenced;

    /** {@link SimulatedSource#lastExemption} at its last look. */
    int lookedAfter;

    /** False once the witnesses know of a later state, or of none. */
    boolean isWitnessed;

    Disk image() {
      Disk image = new Disk();
      image.wal = new TreeMap<>(wal);
      image.begin = begin;
      image.end = end;
      image.stored = stored;
      image.rule = rule;
      image.lookedAfter = lookedAfter;
      return image;
    }

    /** The record that has the byte before this LSN. */
    Optional<WalRecord> before(long lsn) {
      return Optional.ofNullable(wal.ceilingEntry(lsn))
          .map(Map.Entry::getValue)
          .filter(record -> record.start() < lsn);
    }
  }

  final String name;
  Disk disk = new Disk();
  Disk image = new Disk();
  boolean isUp = true;
  int startsOver;

  private final SimulatedSource source;
  private final Bug bug;
  private final List<WalRecord> unsynced = new ArrayList<>();
  private final Deque<Lsn> inFlight = new ArrayDeque<>();
  private Keeper keeper;
  private boolean hasWatched;

  /** The run of the source that it streams from. */
  private OptionalInt connected = OptionalInt.empty();

  SimulatedKeeper(String name, SimulatedSource source, Bug bug) {
    this.name = name;
    this.source = source;
    this.bug = bug;
    restart();
  }

  void restart() {
    disconnect();
    if (bug == Bug.FORGETS_THE_REFUSAL) {
      disk.stored =
          new Keeper.Stored(
              disk.stored.history(), disk.stored.slot(), disk.stored.readings(), false);
    }
    keeper =
        new Keeper(name, CAP_BYTES, disk.stored, disk.rule, new Lsn(disk.begin), new Lsn(disk.end));
    if (disk.isFenced) {
      keeper.fence();
    } else if (disk.end - disk.begin > CAP_BYTES) {
      trim(disk.end - CAP_BYTES);
    }
    isUp = true;
    hasWatched = false;
  }

  void disconnect() {
    connected = OptionalInt.empty();
    unsynced.clear();
    inFlight.clear();
    source.confirmed.remove(name);
  }

  boolean isConnected() {
    return isUp && connected.equals(OptionalInt.of(source.run));
  }

  /** A blind stream ends once the source takes SQL again. */
  void connect(boolean takesSql) {
    if (!isUp || (isConnected() && (!takesSql || keeper.follows(source.started())))) {
      return;
    }
    disconnect();
    Keeper.Source found = describeSource(takesSql);
    Keeper.Start start = keeper.startWith(found);
    if (start instanceof Keeper.Refuse refuse) {
      keeper.refused(refuse);
      disk.stored = keeper.stored();
      return;
    }
    keeper.started(found, start);
    if (start instanceof Keeper.StartOver over) {
      Invariant.check(
          disk.stored.slot().isEmpty() || disk.wal.values().stream().noneMatch(source::hasLost),
          "a keeper drops no acknowledged commit that the source has lost");
      startsOver++;
      disk.wal.clear();
      disk.begin = over.from().bits();
    }
    disk.end = keeper.report(false).end().bits();
    disk.wal.tailMap(disk.end, false).clear();
    disk.stored = keeper.stored();
    disk.rule = keeper.rule();
    Optional<Keeper.Finding> finding =
        start instanceof Keeper.GoOn goOn ? compare(goOn) : Optional.empty();
    if (finding.isPresent()) {
      keeper.found(found.run(), finding.get());
      connect(takesSql);
      return;
    }
    keeper.compared(found.run());
    disk.stored = keeper.stored();
    connected = OptionalInt.of(source.run);
    if (takesSql) {
      look();
    }
    confirm(keeper.synced(new Lsn(disk.end)));
  }

  private Keeper.Source describeSource(boolean takesSql) {
    Keeper.Source found = source.describe(takesSql);
    if (bug != Bug.TAKES_NO_SLOT_FOR_A_PASSED_ONE || found.slot().isPresent()) {
      return found;
    }
    Lsn end = found.flushed();
    Keeper.Slot passed = new Keeper.Slot(SimulatedSource.SLOT, end, end);
    return new Keeper.Source(found.history(), found.run(), end, Optional.of(passed), end, false);
  }

  private Optional<Keeper.Finding> compare(Keeper.GoOn goOn) {
    long end = goOn.end().bits();
    if (goOn.from().bits() < source.oldest) {
      return Optional.of(Keeper.Finding.REMOVED);
    }
    boolean differs =
        !goOn.from().equals(goOn.end())
            && !disk.before(end).equals(Optional.ofNullable(source.wal.get(end)))
            && bug != Bug.FOLLOWS_ANY_SOURCE;
    return differs ? Optional.of(Keeper.Finding.DIFFERS) : Optional.empty();
  }

  void receive(int most) {
    if (isConnected()) {
      long at = unsynced.isEmpty() ? disk.end : unsynced.get(unsynced.size() - 1).end();
      source.wal.tailMap(at, false).values().stream().limit(most).forEach(unsynced::add);
      if (bug == Bug.CONFIRMS_BEFORE_THE_SYNC && !unsynced.isEmpty() && !keeper.isFenced()) {
        inFlight.add(new Lsn(unsynced.get(unsynced.size() - 1).end()));
      }
    }
  }

  void sync() {
    if (!isConnected() || unsynced.isEmpty()) {
      return;
    }
    long end = unsynced.get(unsynced.size() - 1).end();
    if (bug == Bug.WAITS_FOR_ROOM && end - disk.begin > CAP_BYTES) {
      return;
    }
    unsynced.forEach(record -> disk.wal.put(record.end(), record));
    unsynced.clear();
    disk.end = end;
    if (!keeper.isFenced()) {
      trim(end - CAP_BYTES); // After the fence, the node would fail a read of what it has dropped.
    }
    Lsn confirmable = keeper.synced(new Lsn(end));
    confirm(bug == Bug.CONFIRMS_AFTER_THE_FENCE ? new Lsn(end) : confirmable);
  }

  private void confirm(Lsn lsn) {
    if (!lsn.equals(Lsn.ZERO)) {
      inFlight.add(lsn);
      if (bug == Bug.CATCHING_UP_IS_ENOUGH) {
        learnOf(source.started());
      }
    }
  }

  private void learnOf(String accepted) {
    disk.isWitnessed |= keeper.accepted(accepted, SimulatedSource.SLOT);
    disk.stored = keeper.stored();
  }

  void deliver() {
    if (isConnected() && !inFlight.isEmpty()) {
      source.confirmed.merge(name, inFlight.remove().bits(), Math::max);
      source.acknowledge();
    }
  }

  private void trim(long before) {
    while (disk.wal.size() > 1 && disk.wal.firstEntry().getValue().start() < before) {
      if (disk.wal.firstKey() > before && disk.end - disk.begin <= CAP_BYTES) {
        break;
      }
      disk.begin = disk.wal.pollFirstEntry().getKey();
    }
    keeper.trimmed(new Lsn(disk.begin));
  }

  void look() {
    if (isUp
        && disk.stored.history().system().equals(source.history.system())
        && (bug != Bug.KEEPS_THE_FIRST_RULE || keeper.rule().equals(CommitRule.UNKNOWN))) {
      hasWatched |= bug == Bug.TRUSTS_WHAT_IT_HAS_NOT_WATCHED;
      keeper.saw(source.ruleAfter(keeper.rule(), hasWatched), source.started());
      hasWatched = true;
      disk.rule = keeper.rule();
      disk.lookedAfter = source.lastExemption;
    }
  }

  void upkeep() {
    if (isUp) {
      learnOf("run " + source.accepted);
    }
    if (!isConnected() || !keeper.follows(source.started())) {
      return;
    }
    Keeper.Slot slot =
        source.hasSlot
            ? source.slot()
            : new Keeper.Slot(SimulatedSource.SLOT, new Lsn(source.flushed()), Lsn.ZERO);
    Lsn needed = keeper.release(slot);
    trim(bug == Bug.TRIMS_TO_THE_QUEUES ? source.queued : needed.bits());
    if (keeper.wantsReading(slot) && source.isFollowed()) {
      Lsn from = bug == Bug.FORGETS_OPEN_TRANSACTIONS ? slot.released() : slot.restart();
      keeper.add(new CatalogReading(slot.name(), from, slot.released(), new Lsn(source.flushed())));
    }
    disk.stored = keeper.stored();
  }

  void fence() {
    keeper.fence();
    disk.isFenced = bug != Bug.FORGETS_THE_FENCE;
  }

  KeeperReport report() {
    return keeper.report(disk.isWitnessed || bug == Bug.TRUSTS_ANY_DISK);
  }
}
