package tidemark.core.capture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * What the source knew of Tidemark's reading, each time that capture accepted a new run of its
 * server. A copy that was away then was no witness against a restore, and by its return the WAL in
 * question may be gone. This still tells whether it holds what the source has lost.
 *
 * @param list by capture attempt
 */
public record Admissions(List<Admission> list) {
  public static final Admissions NONE = new Admissions(List.of());

  static final int MOST = 1000;

  /**
   * How far a source's WAL is the one that earlier capture attempts have read.
   *
   * @param read they passed on nothing above this, if they read this WAL
   * @param commits the same for the commits alone, which is more exact
   */
  public record Limits(Lsn read, Lsn commits) {
    /** Whatever they read may be overwritten. */
    public static final Limits NONE = new Limits(Lsn.MAX, Lsn.MAX);
  }

  public record Admission(long attempt, Limits limits) {}

  public Admissions with(long attempt, Limits limits) {
    return with(new Admissions(List.of(new Admission(attempt, limits))));
  }

  /** An attempt's first admission counts, and one without limits ends all earlier ones. */
  public Admissions with(Admissions others) {
    TreeMap<Long, Admission> all = new TreeMap<>();
    Stream.concat(list.stream(), others.list.stream())
        .forEach(each -> all.putIfAbsent(each.attempt(), each));
    all.values().stream()
        .filter(each -> each.limits().equals(Limits.NONE))
        .max(Comparator.comparingLong(Admission::attempt))
        .ifPresent(last -> all.headMap(last.attempt()).clear());
    while (all.size() > MOST) {
      // The older limits are the lower ones, so a copy of that age is kept rather than overwritten.
      Limits oldest = all.pollFirstEntry().getValue().limits();
      all.put(all.firstKey(), new Admission(all.firstKey(), oldest));
    }
    return new Admissions(List.copyOf(all.values()));
  }

  /**
   * Whether the source may have been restored since a copy was last fed.
   *
   * @param attempt the last whose frames any of its channels has taken; zero if none has taken any
   */
  public boolean hasAnyAfter(long attempt) {
    return list.stream()
        .skip(attempt == 0 ? 1 : 0) // That of the first start.
        .anyMatch(each -> each.attempt() > attempt && !each.limits().equals(Limits.NONE));
  }

  /**
   * The LSN above which a channel of a copy has applied what the source has lost, if it has. Each
   * is judged alone: one that has lost nothing may go on with the frames of later attempts.
   *
   * @param attempt the last whose frames the channel has taken; zero if it has taken none
   * @param applied its last commit or, without a time, the snapshot that it was filled from
   */
  public Optional<Lsn> lostAbove(long attempt, TimedLsn applied) {
    boolean isOfTheSource = applied.micros() != 0 && !EarlyClosures.isCommit(applied.lsn());
    return list.stream()
        .filter(each -> attempt != 0 && each.attempt() > attempt)
        .findFirst()
        .map(each -> isOfTheSource ? each.limits().commits() : each.limits().read())
        .filter(limit -> !limit.covers(EarlyClosures.resumable(applied.lsn())));
  }
}
