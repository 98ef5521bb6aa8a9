package tidemark.core.keeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.Invariant;
import tidemark.core.log.Lsn;

/**
 * One keeper: where it goes on with a source, what it confirms, and what it keeps.
 *
 * <p>Within one history its end never falls, so the end bounds all that it has confirmed. Its
 * beginning may rise at any time: a full disk drops the oldest WAL and goes on confirming. Waiting
 * for room would deadlock, since the transaction that needs the oldest WAL cannot commit meanwhile.
 * {@link TailPlan} finds such a gap.
 *
 * <p>A restored source looks like one that has only restarted. So a keeper never gives up its WAL
 * to a source on the strength of an LSN alone: see {@link #isDispensable}. Nor does catching up
 * with a source make good an old or empty disk, until capture has {@link #accepted} that run.
 */
public final class Keeper {
  /** What an operator can do about a refusal. */
  public static final String WAYS_OUT =
      "To save those, run \"tidemark promote --source-lost\". To give them up, run \"tidemark resync --all\".";

  /** So much of its WAL is compared with the source's. Each commit record has its time. */
  static final long COMPARED_BYTES = 64 << 10;

  /** A tail's decoding begins up to so much earlier than it would after a new reading. */
  private static final long MOST_BYTES_BETWEEN_READINGS = 64 << 20;

  /**
   * What a keeper stores beside its WAL.
   *
   * @param slot that of its last reading; empty until capture has accepted a run that it follows
   * @param refusing whether the last server that it could compare had other WAL
   */
  public record Stored(
      WalHistory history, String slot, List<CatalogReading> readings, boolean refusing) {
    public static final Stored NOTHING = new Stored(WalHistory.NONE, "", List.of(), false);
  }

  /**
   * The server that answers at the source's address.
   *
   * @param run when it was started; empty if it answers no SQL
   * @param slot that of the keeper's last reading, if this server is known to have it
   * @param needed the lowest {@code restart_lsn} of Tidemark's logical slots; {@code flushed} if
   *     there is none
   * @param isCopiedAgain whether Tidemark has begun anew there, by a resync of all tables or a
   *     switchover. That is the operator's word that the kept WAL is of no more use.
   */
  public record Source(
      WalHistory history,
      String run,
      Lsn flushed,
      Optional<Slot> slot,
      Lsn needed,
      boolean isCopiedAgain) {}

  /** The logical slot's {@code restart_lsn}, and its confirmed flush LSN. */
  public record Slot(String name, Lsn restart, Lsn released) {}

  /** What to do with the kept WAL before streaming. */
  public sealed interface Start {}

  /**
   * Stream from {@code from}, and compare up to {@code end}. Any WAL beyond that has been cut off
   * by a failover.
   */
  public record GoOn(Lsn from, Lsn end) implements Start {}

  /** Drop all, and stream from there. */
  public record StartOver(Lsn from) implements Start {}

  /**
   * The keeper may have the only copy of acknowledged commits, so it stays as it is.
   *
   * @param isOtherWal whether the source is known to have other WAL
   */
  public record Refuse(String reason, boolean isOtherWal) implements Start {}

  /** Why a stream could not go on from the kept WAL. */
  public enum Finding {
    /** The source has other bytes there. */
    DIFFERS,
    /** The source no longer has that WAL. */
    REMOVED
  }

  private final String name;
  private final long capBytes;
  private final List<CatalogReading> readings = new ArrayList<>();
  private WalHistory history;
  private String slot;
  private CommitRule rule;
  private Lsn begin;
  private Lsn end;
  private boolean isFenced;
  private boolean isRefusing;

  /** The run of the source that is known to continue the kept WAL; empty if none is. */
  private String followed = "";

  private Optional<Finding> finding = Optional.empty();
  private String runOfFinding = "";

  /** Where the source's WAL ended when this stream began. */
  private Lsn awaited = Lsn.MAX;

  private boolean hasCaughtUp;

  /** Whether it has caught up with a run that has all that it may have confirmed and lost. */
  private boolean isMadeGood;

  /** Whether its disk had WAL at the start, of a source that capture has followed. */
  private final boolean wasInUse;

  /** Whether it still has that WAL. */
  private boolean isAsFound = true;

  /** The WAL from {@code begin} to {@code end} is synced. Both are zero on an empty disk. */
  public Keeper(String name, long capBytes, Stored stored, CommitRule rule, Lsn begin, Lsn end) {
    this.name = name;
    this.capBytes = capBytes;
    this.rule = rule;
    this.end = end;
    wasInUse = !end.equals(Lsn.ZERO) && !stored.slot().isEmpty();
    history = stored.history();
    slot = stored.slot();
    isRefusing = stored.refusing();
    readings.addAll(stored.readings());
    trimmed(begin);
  }

  public Start startWith(Source source) {
    if (isFenced) {
      return new Refuse("A promotion has fenced it.", false);
    } else if (end.equals(Lsn.ZERO)) {
      return startOver(source);
    } else if (!source.history().continues(history)) {
      return diverged(source, "The source's timeline does not descend from that of the kept WAL.");
    }
    Lsn shared = end.min(source.history().endOf(history.current()));
    if (!source.flushed().covers(shared)) {
      return diverged(
          source,
          "The source's WAL ends at %s, and the kept WAL at %s."
              .formatted(source.flushed(), shared));
    }
    Optional<Finding> known = finding.filter(unused -> runOfFinding.equals(source.run()));
    if (known.equals(Optional.of(Finding.DIFFERS))) {
      return diverged(source, "The source has other WAL than was kept before %s.".formatted(end));
    } else if (!shared.covers(begin)) {
      return startOver(source);
    } else if (known.isPresent()) {
      return isDispensable(source, shared)
          ? new StartOver(startOver(source).from().max(shared))
          : new Refuse(
              "The source no longer has its WAL at %s, so it may have been restored to before that."
                  .formatted(shared),
              false);
    } else if (source.needed().bits() - shared.bits() > bytesBetweenReadings()
        && isDispensable(source, shared)) {
      return startOver(source);
    }
    // The source may have removed what lies before its slot.
    Lsn retained =
        source.slot().map(Slot::restart).filter(restart -> !restart.covers(shared)).orElse(begin);
    return new GoOn(begin.max(retained).max(new Lsn(shared.bits() - COMPARED_BYTES)), shared);
  }

  /**
   * Whether the WAL up to there can be dropped without a comparison. The slot passes only what the
   * queues have, and capture takes no run that a keeper refuses: see {@link KeeperQuorum#against}.
   * After a refusal the slot proves nothing, since an operator may have advanced it.
   */
  private boolean isDispensable(Source source, Lsn shared) {
    return begin.covers(shared)
        || isGivenUp(source)
        || follows(source.run())
        || (!isRefusing && source.slot().filter(it -> it.released().covers(shared)).isPresent());
  }

  /** Without a slot, the WAL is of no source that capture has followed. */
  private boolean isGivenUp(Source source) {
    return source.isCopiedAgain() || slot.isEmpty();
  }

  private Start diverged(Source source, String reason) {
    return isGivenUp(source) ? startOver(source) : new Refuse(reason, true);
  }

  /**
   * Commits may wait until it has caught up, so it fetches no backlog that it could not keep. It
   * confirms those all the same, and so needs some WAL by which to tell a restore.
   */
  private StartOver startOver(Source source) {
    boolean fits = source.flushed().bits() - source.needed().bits() <= capBytes / 2;
    return new StartOver(
        fits ? source.needed() : new Lsn(source.flushed().bits() - COMPARED_BYTES));
  }

  /** The keeper follows that source from now on. {@link #stored} has to be written next. */
  public void started(Source source, Start start) {
    if (start instanceof GoOn goOn) {
      end = goOn.end();
      Lsn fork = source.history().endOf(history.current());
      readings.removeIf(reading -> !fork.covers(reading.at()));
    } else {
      begin = ((StartOver) start).from();
      end = begin;
      readings.clear();
      hasCaughtUp = false;
      isAsFound = false;
      isRefusing = false;
    }
    if (start instanceof StartOver || !history.equals(source.history())) {
      rule = rule.forgotten(); // Its LSNs may be of another history.
      history = source.history();
    }
    followed = follows(source.run()) ? followed : "";
    finding = Optional.empty();
    awaited = source.flushed();
  }

  /** {@link #stored} has to be written next. */
  public void refused(Refuse refuse) {
    if (refuse.isOtherWal()) {
      isRefusing = true;
      followed = "";
    }
  }

  /** It holds for the next start, if that is with the same run of the source. */
  public void found(String run, Finding what) {
    finding = Optional.of(what);
    runOfFinding = run;
  }

  /** That run of the source has shown the same WAL. {@link #stored} should be written next. */
  public void compared(String run) {
    followed = run;
    isRefusing = false;
  }

  /**
   * Capture follows that run through that slot, so the run has every commit that was acknowledged
   * before it: see {@link KeeperQuorum#against}. Returns whether this makes good whatever the disk
   * has lacked. {@link #stored} has to be written before the disk's witnesses learn of that.
   */
  public boolean accepted(String run, String slotName) {
    if (follows(run) && hasCaughtUp && end.covers(awaited)) {
      isMadeGood = true;
      slot = slot.isEmpty() ? slotName : slot;
    }
    return isMadeGood;
  }

  public boolean follows(String run) {
    return !run.isEmpty() && run.equals(followed);
  }

  /** The disk has synced the WAL up to here. Returns what to confirm, which is zero for nothing. */
  public Lsn synced(Lsn upTo) {
    Invariant.check(upTo.covers(end), "a keeper's end never falls");
    if (isFenced) {
      return Lsn.ZERO;
    }
    end = upTo;
    hasCaughtUp |= end.covers(awaited);
    return end.covers(awaited) ? end : Lsn.ZERO;
  }

  /** The WAL before this LSN is gone, needed or not. */
  public void trimmed(Lsn before) {
    begin = before;
    readings.removeIf(reading -> !reading.from().covers(before));
  }

  /**
   * Forgets the readings that are needed no more, and returns the LSN before which no WAL is. The
   * queues have all that the slot has released.
   */
  public Lsn release(Slot position) {
    if (isFenced) {
      return begin;
    }
    readings.removeIf(reading -> !reading.slot().equals(position.name()));
    while (readings.size() > 1 && readings.get(1).holdsAfter(position.released())) {
      readings.remove(0);
    }
    return readings.stream().map(CatalogReading::from).reduce(position.restart(), Lsn::min);
  }

  /** A reading is of use only once the queues have passed it, so at most one waits for that. */
  public boolean wantsReading(Slot position) {
    if (isFenced || !hasCaughtUp || !position.restart().covers(begin)) {
      return false;
    } else if (readings.isEmpty()) {
      return true;
    }
    CatalogReading last = readings.get(readings.size() - 1);
    return last.holdsAfter(position.released())
        && position.restart().bits() - last.from().bits() >= bytesBetweenReadings();
  }

  /** Whether the next reading should not be put off to spare the source. */
  public boolean needsReadingSoon() {
    return readings.isEmpty() || end.bits() - begin.bits() > capBytes / 2;
  }

  private long bytesBetweenReadings() {
    return Math.min(MOST_BYTES_BETWEEN_READINGS, capBytes / 8);
  }

  /** The reading's file is durable. */
  public void add(CatalogReading reading) {
    if (reading.from().covers(begin)) {
      slot = reading.slot();
      readings.add(reading);
    }
  }

  /**
   * See {@link CommitRule#then}. Returns whether {@link #rule} has changed, and has to be stored.
   */
  public boolean saw(CommitRule seen, String run) {
    CommitRule before = rule;
    rule = rule.then(seen, follows(run));
    return !rule.equals(before);
  }

  /** Must be durable before any report says so. */
  public void fence() {
    isFenced = true;
  }

  public boolean isFenced() {
    return isFenced;
  }

  public CommitRule rule() {
    return rule;
  }

  public Stored stored() {
    return new Stored(history, slot, List.copyOf(readings), isRefusing);
  }

  /** {@code isDiskCurrent} is whether witnesses show the disk to be as the last run left it. */
  public KeeperReport report(boolean isDiskCurrent) {
    boolean isCurrent =
        (isMadeGood && hasCaughtUp) || (isDiskCurrent && wasInUse && (isAsFound || hasCaughtUp));
    return new KeeperReport(
        name,
        history,
        begin,
        end,
        List.copyOf(readings),
        rule,
        isCurrent,
        isFenced,
        followed,
        isRefusing);
  }
}
