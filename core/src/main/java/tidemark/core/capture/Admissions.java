package tidemark.core.capture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * The capture attempts of the source's present history, and what the source knew of Tidemark's
 * reading when each accepted it. A copy that was away then was no witness against a restore, and by
 * its return the WAL in question may be gone. This still tells whether it holds what the source has
 * lost.
 *
 * <p>No clock is trusted. An attempt that is not listed may be one of a history that was lost,
 * whatever its number. The source notes the last attempt that accepted it, which tells when the
 * list has lost entries.
 *
 * <p>It cannot tell two histories apart that one attempt has read. The receipts do that.
 *
 * @param list by capture attempt
 */
public record Admissions(List<Admission> list, Receipts receipts) {
  public static final Admissions NONE = of(List.of());

  static final int MOST = 1000;

  /**
   * How far a source's WAL is the one that earlier capture attempts have read.
   *
   * @param read they passed on nothing above this, if they read this WAL
   * @param commits the same for the commits alone, which is more exact
   */
  public record Limits(Lsn read, Lsn commits) {
    public static final Limits UNLIMITED = new Limits(Lsn.MAX, Lsn.MAX);
    public static final Limits NOTHING = new Limits(Lsn.ZERO, Lsn.ZERO);

    private Limits min(Limits other) {
      return new Limits(read.min(other.read), commits.min(other.commits));
    }
  }

  public enum Kind {
    /** It has not accepted the source, but cursors may name it. */
    BEGUN,
    /** Only the source remembers it. Any restore may lie before it. */
    FORGOTTEN,
    /** It accepted the same run of the source's server as the last one. */
    CONTINUED,
    /** It accepted another run, or the source for new queues. */
    RESTARTED,
    /** An operator has given up whatever came before. */
    RESYNCED,
    /** A resync has gone on with another run. Nobody has given up what that may have lost. */
    INTERRUPTED
  }

  /**
   * Stands for the attempts from {@code since} on. That is one, unless the list was full.
   *
   * @param run names the run of the source's server that it accepted; empty if that is not known
   */
  public record Admission(long since, long attempt, Kind kind, Limits limits, String run) {
    public Admission {
      run = Objects.requireNonNullElse(run, "");
    }

    private boolean hasAccepted() {
      return kind != Kind.BEGUN && kind != Kind.FORGOTTEN;
    }

    /** Of two entries for one attempt, the first that has accepted the source counts. */
    private Admission or(Admission other) {
      Admission better = hasAccepted() || kind.compareTo(other.kind) >= 0 ? this : other;
      return new Admission(
          Math.min(since, other.since), attempt, better.kind, better.limits, better.run);
    }

    /** Judges both's copies as strictly as either did. */
    private Admission foldInto(Admission next) {
      if (kind == Kind.BEGUN && next.kind == Kind.BEGUN) {
        return new Admission(since, next.attempt, Kind.BEGUN, limits, "");
      }
      boolean isGap = kind == Kind.FORGOTTEN || next.kind == Kind.FORGOTTEN;
      Limits lowest = isGap ? Limits.NOTHING : limits.min(next.limits);
      boolean isInterrupted = kind == Kind.INTERRUPTED || next.kind == Kind.INTERRUPTED;
      return new Admission(
          since, next.attempt, isInterrupted ? Kind.INTERRUPTED : Kind.RESTARTED, lowest, next.run);
    }
  }

  public Admissions {
    receipts = Objects.requireNonNullElse(receipts, Receipts.NONE);
  }

  private static Admissions of(List<Admission> list) {
    return new Admissions(list, Receipts.NONE);
  }

  public Admissions withReceipts(Receipts next) {
    return new Admissions(list, next);
  }

  /** Zero if there is none. A new attempt must have a higher number. */
  public long last() {
    return list.isEmpty() ? 0 : list.get(list.size() - 1).attempt();
  }

  /** The last attempt that has accepted the source, or else the last of all. */
  public long lastAccepted() {
    return list.stream()
        .filter(Admission::hasAccepted)
        .mapToLong(Admission::attempt)
        .max()
        .orElse(last());
  }

  public Admissions begun(long attempt) {
    return with(attempt, Kind.BEGUN, Limits.UNLIMITED, "");
  }

  /** The source has noted this attempt as the last that accepted it; zero if none has. */
  public Admissions noted(long attempt) {
    return attempt == 0 ? this : with(attempt, Kind.FORGOTTEN, Limits.UNLIMITED, "");
  }

  public Admissions accepted(long attempt, Limits limits, boolean hasRestarted, String run) {
    return with(attempt, hasRestarted ? Kind.RESTARTED : Kind.CONTINUED, limits, run);
  }

  /** No copy is judged by {@code commitLimit}, which is what the operator's command found. */
  public Admissions resynced(long attempt, Lsn commitLimit, String run) {
    Limits found = new Limits(Lsn.MAX, commitLimit);
    return with(of(List.of(new Admission(0, attempt, Kind.RESYNCED, found, run))))
        .withReceipts(receipts.cleared());
  }

  public Admissions interrupted(long attempt, Limits limits, String run) {
    return with(attempt, Kind.INTERRUPTED, limits, run);
  }

  /** Whether the last attempt that accepted the source saw another run of its server. */
  public boolean hasAcceptedAnotherRun(String run) {
    return latestAccepted().filter(last -> !last.run().equals(run)).isPresent();
  }

  /** Whether that attempt found a higher note of commits, so that the source has gone back. */
  public boolean hasAcceptedMoreThan(Lsn commitLimit) {
    return latestAccepted()
        .filter(last -> !commitLimit.covers(last.limits().commits()))
        .isPresent();
  }

  private Optional<Admission> latestAccepted() {
    return list.stream().filter(Admission::hasAccepted).reduce((earlier, later) -> later);
  }

  /**
   * For judging alone: without the gaps since an attempt accepted this run of the source's server.
   * They hide no restore, unless the server came back with its memory.
   */
  public Admissions withoutGapsIn(String run) {
    long first =
        list.stream()
            .filter(it -> !run.isEmpty() && it.run().equals(run))
            .mapToLong(Admission::attempt)
            .min()
            .orElse(Long.MAX_VALUE);
    return new Admissions(
        list.stream()
            .map(
                it ->
                    it.kind() == Kind.FORGOTTEN && it.attempt() > first
                        ? new Admission(it.since(), it.attempt(), Kind.BEGUN, it.limits(), "")
                        : it)
            .toList(),
        receipts);
  }

  private Admissions with(long attempt, Kind kind, Limits limits, String run) {
    return with(of(List.of(new Admission(attempt, attempt, kind, limits, run))));
  }

  /**
   * Takes from a duplicate what this list has lost. If the two have gone separate ways, the
   * duplicate's way is a history that the source has lost.
   */
  public Admissions completedBy(Admissions duplicate) {
    List<Long> ours =
        list.stream().filter(it -> it.kind() != Kind.BEGUN).map(Admission::attempt).toList();
    if (ours.isEmpty() || duplicate.lists(ours.get(ours.size() - 1))) {
      return with(duplicate).withReceipts(receipts.completedBy(duplicate.receipts));
    }
    long shared = ours.stream().filter(duplicate::lists).reduce(0L, Math::max);
    return with(
        of(
            duplicate.list.stream()
                .takeWhile(it -> it.attempt() <= shared || (shared > 0 && it.kind() == Kind.BEGUN))
                .toList()));
  }

  public Admissions completedBySource(Admissions duplicate) {
    return completedBy(duplicate).withReceipts(receipts.orLater(duplicate.receipts));
  }

  /** The last so many entries, behind a gap that stands for the others. */
  public Admissions latest(int count) {
    int cut = Math.max(0, list.size() - count);
    long dropped =
        list.subList(0, cut).stream()
            .filter(it -> it.kind() != Kind.BEGUN)
            .mapToLong(Admission::attempt)
            .max()
            .orElse(0);
    return new Admissions(list.subList(cut, list.size()), receipts).noted(dropped);
  }

  private boolean lists(long attempt) {
    return list.stream().anyMatch(it -> it.since() <= attempt && attempt <= it.attempt());
  }

  private Admissions with(Admissions others) {
    TreeMap<Long, Admission> byAttempt = new TreeMap<>();
    Stream.concat(list.stream(), others.list.stream())
        .forEach(each -> byAttempt.merge(each.attempt(), each, Admission::or));
    byAttempt.values().stream()
        .filter(each -> each.kind() == Kind.RESYNCED)
        .max(Comparator.comparingLong(Admission::attempt))
        .ifPresent(last -> byAttempt.headMap(last.attempt()).clear());
    List<Admission> all = new ArrayList<>(byAttempt.values());
    while (all.size() > MOST) {
      // A long outage adds only attempts that have read nothing. It must not cost the others'
      // place.
      int first =
          IntStream.range(0, all.size() - 1)
              .filter(i -> all.get(i).kind() == Kind.BEGUN && all.get(i + 1).kind() == Kind.BEGUN)
              .findFirst()
              .orElse(all.get(0).kind() == Kind.RESYNCED ? 1 : 0);
      Admission folded = all.remove(first);
      all.set(first, folded.foldInto(all.get(first)));
    }
    return new Admissions(List.copyOf(all), receipts);
  }

  /**
   * Whether the source may have been restored since a copy was last fed.
   *
   * @param attempt the last that has fed any of its channels
   */
  public boolean hasRestartAfter(long attempt) {
    return after(attempt)
        .anyMatch(
            it ->
                it.kind() == Kind.RESTARTED
                    || it.kind() == Kind.FORGOTTEN
                    || it.kind() == Kind.INTERRUPTED);
  }

  /**
   * Whether {@link #lostAbove} would know of any restore since this attempt. Nothing is listed for
   * a source that cannot be restored.
   */
  public boolean canJudge(long attempt) {
    return list.isEmpty()
        || (lists(attempt) && after(attempt).noneMatch(it -> it.kind() == Kind.FORGOTTEN));
  }

  /**
   * The LSN above which a channel of a copy has applied what the source has lost, if that is known.
   * Each is judged alone: one that has lost nothing may go on with the frames of later attempts.
   *
   * @param attempt the last that has fed the channel
   * @param applied its last commit or, without a time, the snapshot that it was filled from
   */
  public Optional<Lsn> lostAbove(long attempt, TimedLsn applied) {
    boolean isOfTheSource = applied.micros() != 0 && !EarlyClosures.isCommit(applied.lsn());
    return after(attempt)
        .map(each -> isOfTheSource ? each.limits().commits() : each.limits().read())
        .reduce(Lsn::min)
        .filter(limit -> !limit.covers(EarlyClosures.resumable(applied.lsn())));
  }

  /** Whether an operator has since given up what this attempt put into the copies. */
  public boolean isGivenUp(long attempt) {
    return list.stream().anyMatch(it -> it.kind() == Kind.RESYNCED && it.attempt() > attempt);
  }

  private Stream<Admission> after(long attempt) {
    return isGivenUp(attempt)
        ? list.stream().filter(each -> each.kind() == Kind.INTERRUPTED)
        : list.stream().filter(each -> each.attempt() > attempt);
  }
}
