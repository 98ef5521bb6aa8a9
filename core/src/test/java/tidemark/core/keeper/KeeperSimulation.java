package tidemark.core.keeper;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.Invariant;
import tidemark.core.keeper.SimulatedSource.Commit;
import tidemark.core.keeper.SimulatedSource.WalRecord;
import tidemark.core.log.Lsn;

/**
 * One seeded life of a source and its keepers, which ends in a promotion. The source goes on after
 * that, as one may that was only cut off.
 */
final class KeeperSimulation {
  /** What can be planted, for the invariants to catch. */
  enum Bug {
    NONE,
    CONFIRMS_BEFORE_THE_SYNC,
    CONFIRMS_AFTER_THE_FENCE,
    FORGETS_THE_FENCE,
    TRUSTS_ANY_DISK,
    KEEPS_THE_FIRST_RULE,
    FOLLOWS_ANY_SOURCE,
    TAKES_NO_SLOT_FOR_A_PASSED_ONE,
    FORGETS_THE_REFUSAL,
    CAPTURE_ASKS_NO_KEEPER,
    CAPTURE_COUNTS_ANY_DISK,
    CATCHING_UP_IS_ENOUGH,
    ONLY_THE_LAST_RULE_EXEMPTS,
    TRUSTS_WHAT_IT_HAS_NOT_WATCHED,
    COMPARES_NO_KEEPERS,
    TAKES_ONE_FOR_ALL,
    FORGETS_OPEN_TRANSACTIONS,
    TRIMS_TO_THE_QUEUES,
    WAITS_FOR_ROOM
  }

  /** Under which faults what has to hold. */
  enum Kind {
    /** Any faults. A promotion that claims every acknowledged commit has them. */
    HONEST,
    /** Restarts, and a minority that is lost. The promotion has to make that claim. */
    COMPLETE,
    /** Any faults but a restore, and then none. Commits return, and are protected again. */
    RECOVERS
  }

  private final Random random;
  private final Kind kind;
  private final Bug bug;
  private final List<String> names;
  private final SimulatedSource source;
  private final List<SimulatedKeeper> keepers;
  private final long largestRecordBytes;
  private final boolean hasExemptions;
  private boolean isCaptureUp = true;

  /** A keeper cannot speak of a weak rule that it has not seen, or has forgotten. */
  private boolean isRuleMissed;

  KeeperSimulation(long seed, Kind kind, Bug bug) {
    random = new Random(new SplittableRandom(seed).nextLong());
    this.kind = kind;
    this.bug = bug;
    int count = new int[] {1, 2, 3, 3, 3, 5}[random.nextInt(6)];
    names = IntStream.range(0, count).mapToObj(number -> "keeper" + number).toList();
    source = new SimulatedSource(StandbyNames.forKeepers(names));
    keepers = names.stream().map(name -> new SimulatedKeeper(name, source, bug)).toList();
    largestRecordBytes = kind == Kind.COMPLETE ? 512 << 10 : 128L << (10 + random.nextInt(7));
    hasExemptions = random.nextInt(4) == 0;
  }

  /** Returns whether the promotion has claimed every acknowledged commit. */
  boolean run() {
    settle();
    keepers.forEach(keeper -> keeper.image = keeper.disk.image());
    for (int step = random.nextInt(800); step > 0; step--) {
      work();
      if (random.nextInt(25) == 0) {
        fault();
      }
    }
    if (kind == Kind.RECOVERS) {
      recover();
    }
    return promote();
  }

  private void work() {
    SimulatedKeeper keeper = any(keepers);
    long bytes = Keeper.COMPARED_BYTES + 8 * random.nextLong(largestRecordBytes / 8);
    switch (random.nextInt(17)) {
      case 0 -> source.commit(source.flushed(), bytes);
      case 1 -> {
        if (random.nextInt(4) == 0 && source.open.size() < 3) {
          source.open.add(source.write(bytes).start());
        } else if (!source.open.isEmpty() && random.nextInt(4) == 0) {
          source.commit(source.open.remove(random.nextInt(source.open.size())), bytes);
        }
      }
      case 2 -> keeper.connect(random.nextInt(10) > 0);
      case 3, 4, 5, 6 -> keeper.receive(1 + random.nextInt(8));
      case 7, 8, 9 -> keeper.sync();
      case 10, 11, 12 -> keeper.deliver();
      case 13 -> keeper.upkeep();
      case 14 -> {
        if (isCaptureUp) {
          capture();
        }
      }
      case 15 -> useASession(bytes);
      default -> source.advanceSlot();
    }
    Invariant.check(
        keeper.disk.end - keeper.disk.begin <= SimulatedKeeper.CAP_BYTES
            || keeper.report().fenced(),
        "its disk is bounded");
  }

  private void capture() {
    if (source.accepted != source.run) {
      List<KeeperReport> reports =
          keepers.stream().filter(keeper -> keeper.isUp).map(SimulatedKeeper::report).toList();
      if (bug == Bug.CAPTURE_COUNTS_ANY_DISK) {
        reports = reports.stream().map(it -> altered(it, it.rule(), true)).toList();
      }
      KeeperQuorum quorum = new KeeperQuorum(names, reports);
      if (quorum.against(source.started(), new Lsn(source.queued)).isEmpty()
          || bug == Bug.CAPTURE_ASKS_NO_KEEPER) {
        source.accepted = source.run;
        if (quorum.tooFew().isPresent()) {
          giveUpWhatNobodyHas();
        }
      }
    }
    source.capture();
  }

  /** Capture warns of a restore that may have met most keepers without their disks. */
  private void giveUpWhatNobodyHas() {
    source.acknowledged.removeIf(
        commit ->
            source.hasLost(commit.record())
                && keepers.stream().noneMatch(it -> it.disk.wal.containsValue(commit.record())));
  }

  private void useASession(long bytes) {
    if (source.sessions.isEmpty() || (source.sessions.size() < 3 && random.nextInt(4) == 0)) {
      source.logIn();
      return;
    }
    SimulatedSource.Session session = any(source.sessions);
    if (random.nextInt(8) == 0) {
      source.sessions.remove(session);
      keepers.forEach(SimulatedKeeper::look);
    } else if (session.exemption() != 0) {
      source.commitAtOnce(session, bytes);
    }
  }

  private void fault() {
    SimulatedKeeper keeper = any(keepers);
    switch (random.nextInt(kind == Kind.COMPLETE ? 5 : 15)) {
      case 0 -> keeper.disconnect();
      case 1 -> keeper.restart();
      case 2 -> {
        keeper.disconnect();
        keeper.isUp = false;
      }
      case 3 -> isCaptureUp = !isCaptureUp;
      case 4 -> source.restart();
      case 5 -> keeper.image = keeper.disk.image();
      case 6, 7 -> replaceDisk(keeper);
      case 8 -> changeRule();
      case 9 -> {
        if (!source.wasRestored) {
          source.failOver(
              anyEndFrom(Math.max(source.queued, source.history.current().begin().bits())));
        }
      }
      case 10, 11 -> {
        if (hasExemptions) {
          source.switchExemption();
          source.logIn();
          keepers.forEach(SimulatedKeeper::look);
        }
      }
      case 12 -> source.removeWal();
      case 13 -> runOnWithoutKeepers();
      default -> {
        if (kind == Kind.HONEST && isSteady() && !source.isSlotSpoiled) {
          source.restore(
              anyEndFrom(Math.max(source.queued, source.history.current().begin().bits())),
              random.nextBoolean());
        }
      }
    }
  }

  /** A source that has been refused writes on, and its operator may free its disk. */
  private void runOnWithoutKeepers() {
    if (source.wasRestored) {
      IntStream.range(0, 16).forEach(unused -> source.write(SimulatedKeeper.CAP_BYTES / 64));
      keepers.forEach(keeper -> keeper.connect(true));
      if (keepers.stream().allMatch(keeper -> keeper.isUp && keeper.report().refusing())) {
        source.advanceSlotByHand();
      }
    }
  }

  /** Whether no keeper has yet to learn of a failover. */
  private boolean isSteady() {
    return keepers.stream()
        .map(keeper -> keeper.disk.stored.history())
        .allMatch(history -> history.equals(source.history) || history.equals(WalHistory.NONE));
  }

  private long anyEndFrom(long least) {
    List<Long> ends = new ArrayList<>(source.wal.tailMap(least, true).keySet());
    return ends.isEmpty() ? source.flushed() : any(ends);
  }

  /** Only a keeper's memory of its refusal tells that someone has advanced the slot by hand. */
  private void replaceDisk(SimulatedKeeper keeper) {
    if (!(source.isSlotSpoiled && source.hasSlot)) {
      keeper.disk = random.nextBoolean() ? keeper.image.image() : new SimulatedKeeper.Disk();
      keeper.restart();
      isRuleMissed = true;
    }
  }

  private void changeRule() {
    String all = String.join(", ", names);
    source.names = any(List.of("", "ANY 1 (" + all + ")", StandbyNames.forKeepers(names)));
    source.write(Keeper.COMPARED_BYTES);
    source.acknowledge();
    keepers.forEach(SimulatedKeeper::look);
    isRuleMissed |= keepers.stream().anyMatch(keeper -> !keeper.isUp);
  }

  /** Lets everything run until nothing is left to do. */
  private void settle() {
    for (int round = 0; round < 4; round++) {
      for (SimulatedKeeper keeper : keepers) {
        keeper.connect(true);
        keeper.look();
        for (int i = 0; i < source.wal.size() + 10; i++) {
          keeper.receive(1);
          keeper.sync();
          keeper.deliver();
        }
        keeper.upkeep();
      }
      capture();
      source.advanceSlot();
    }
  }

  private void recover() {
    keepers.forEach(SimulatedKeeper::restart);
    source.names = StandbyNames.forKeepers(names);
    source.exemption = 0;
    source.sessions.clear();
    for (long begin : List.copyOf(source.open)) {
      source.commit(begin, Keeper.COMPARED_BYTES);
    }
    source.open.clear();
    source.commit(source.flushed(), Keeper.COMPARED_BYTES);
    settle();
    Invariant.check(source.waiting.isEmpty(), "every commit returns");
    for (SimulatedKeeper keeper : keepers) {
      KeeperReport report = keeper.report();
      Invariant.check(
          report.current() && TailPlan.isSelfSufficient(report, new Lsn(source.queued)),
          "each keeper protects the source again");
    }
  }

  private boolean promote() {
    List<SimulatedKeeper> reached = new ArrayList<>(keepers);
    Collections.shuffle(reached, random);
    int fewest = kind == Kind.HONEST ? 1 : names.size() - StandbyNames.majorityOf(names.size()) + 1;
    reached = reached.subList(0, fewest + random.nextInt(names.size() - fewest + 1));
    List<KeeperReport> reports = new ArrayList<>();
    isCaptureUp = false;
    int lookedAfter = 0; // Nobody can know of an exemption that began after the last look.
    for (SimulatedKeeper keeper : reached) {
      if (!keeper.isUp || random.nextBoolean()) {
        keeper.restart();
      }
      keeper.fence();
      reports.add(keeper.report());
      lookedAfter = Math.max(lookedAfter, keeper.disk.lookedAfter);
      IntStream.range(0, random.nextInt(10)).forEach(unused -> work());
    }
    if (bug == Bug.ONLY_THE_LAST_RULE_EXEMPTS) {
      Lsn last = reports.stream().map(it -> it.rule().since()).reduce(Lsn.ZERO, Lsn::max);
      reports.replaceAll(it -> it.rule().since().equals(last) ? it : withoutExemptions(it));
    }
    KeeperQuorum quorum =
        new KeeperQuorum(bug == Bug.TAKES_ONE_FOR_ALL ? List.of(names.get(0)) : names, reports)
            .of(source.history.system());
    Optional<Set<WalRecord>> tail = tail(quorum);
    boolean claims =
        tail.isPresent()
            && quorum.doubts().stream()
                .allMatch(
                    doubt -> bug == Bug.TAKES_ONE_FOR_ALL && doubt.message().contains("enough"));
    Invariant.check(
        claims || !mustClaim(),
        "the promotion has every commit after %s: %s, %s",
        new Lsn(source.queued),
        quorum.doubts(),
        quorum);
    long queued = source.queued;
    Set<WalRecord> inQueues = Set.copyOf(source.inQueues);
    source.sessions.clear();
    for (int step = 0; step < 300; step++) {
      work();
      if (step == 100) {
        any(keepers).restart();
      }
    }
    if (claims) {
      for (Commit commit : source.acknowledged) {
        Invariant.check(
            inQueues.contains(commit.record())
                || (commit.record().end() > queued && isWholeIn(tail.get(), commit))
                || source.exempted.getOrDefault(commit, 0) > lookedAfter
                || (isRuleMissed && source.underWeakRule.contains(commit)),
            "no acknowledged commit is missing: %s after %s, in %s of %s",
            new Lsn(commit.record().end()),
            new Lsn(queued),
            quorum,
            source.history);
      }
    }
    return claims;
  }

  private static KeeperReport withoutExemptions(KeeperReport it) {
    CommitRule rule = it.rule();
    return altered(
        it,
        new CommitRule(
            rule.names(), List.of(), rule.unvouched(), rule.since(), rule.changed(), List.of()),
        it.current());
  }

  private static KeeperReport altered(KeeperReport it, CommitRule rule, boolean current) {
    return new KeeperReport(
        it.name(),
        it.history(),
        it.begin(),
        it.end(),
        it.readings(),
        rule,
        current,
        it.fenced(),
        it.followed(),
        it.refusing());
  }

  /** A keeper that has been away for long starts over, and covers nothing for a moment. */
  private boolean mustClaim() {
    return kind == Kind.RECOVERS
        || (kind == Kind.COMPLETE && keepers.stream().allMatch(keeper -> keeper.startsOver == 1));
  }

  private static boolean isWholeIn(Set<WalRecord> tail, Commit commit) {
    return tail.contains(commit.record())
        && tail.stream().anyMatch(record -> record.start() == commit.begin());
  }

  /** The records that capture decodes, if it gets to the end of the keepers' WAL. */
  private Optional<Set<WalRecord>> tail(KeeperQuorum quorum) {
    Lsn queued = new Lsn(source.queued);
    if (!quorum.history().has(source.queuedTimeline, queued)) {
      return Optional.empty();
    } else if (queued.covers(quorum.end())) {
      return Optional.of(Set.of());
    }
    for (KeeperQuorum.Overlap overlap : quorum.overlaps()) {
      long to = overlap.to().bits();
      if (!diskOf(overlap.shorter()).before(to).equals(diskOf(overlap.longer()).before(to))
          && bug != Bug.COMPARES_NO_KEEPERS) {
        return Optional.empty();
      }
    }
    return TailPlan.all(quorum, SimulatedSource.SLOT, queued).stream()
        .findFirst()
        .filter(plan -> plan.end().covers(quorum.end()))
        .map(
            plan ->
                plan.stretches().stream()
                    .flatMap(
                        stretch ->
                            diskOf(stretch.keeper())
                                .wal
                                .subMap(stretch.from().bits(), false, stretch.to().bits(), true)
                                .values()
                                .stream())
                    .collect(Collectors.toSet()));
  }

  private SimulatedKeeper.Disk diskOf(String name) {
    return keepers.get(names.indexOf(name)).disk;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
