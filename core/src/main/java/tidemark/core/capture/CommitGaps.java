package tidemark.core.capture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * Times in which the source's present history has no commit. A source that returns to a snapshot
 * with its memory has one where its lost commits were, once its clock is right again. That tells a
 * copy of the lost history even if one capture attempt has fed both, which {@link Admissions}
 * cannot.
 *
 * <p>The times are those that capture gave the commits, which only rise within one set of queues.
 * So no clock can put a commit of the present history into a gap.
 */
public record CommitGaps(List<Gap> list) {
  public static final CommitGaps NONE = new CommitGaps(List.of());

  static final int MOST = 100;
  private static final long SHORTEST_MICROS = 10_000_000;

  /** In these queues, {@code next} followed a commit with the time {@code since}. */
  public record Gap(long queues, long since, TimedLsn next) {
    /** Long gaps and recent ones are the last to be forgotten. */
    private double weight(long now) {
      double length = next.micros() - since;
      return length / (length + Math.abs(now - next.micros()));
    }
  }

  /** {@code since} is zero for the queues' first commit. */
  public CommitGaps seen(long queues, long since, TimedLsn next) {
    return since == 0 || next.micros() - since < SHORTEST_MICROS
        ? this
        : with(List.of(new Gap(queues, since, next)));
  }

  /** Those that end above the first LSN, and at or below the second. */
  public List<Gap> between(Lsn after, Lsn upTo) {
    return list.stream()
        .filter(gap -> !after.covers(gap.next().lsn()) && upTo.covers(gap.next().lsn()))
        .toList();
  }

  public CommitGaps with(List<Gap> further) {
    List<Gap> all = new ArrayList<>(list);
    for (Gap gap : further) {
      if (!all.contains(gap)) {
        all.add(gap);
      }
      if (all.size() > MOST) {
        all.remove(
            Collections.min(all, Comparator.comparingDouble(it -> it.weight(gap.next().micros()))));
      }
    }
    return new CommitGaps(List.copyOf(all));
  }

  /** Whether a commit that came through these queues is not of the present history. */
  public boolean exclude(long queues, TimedLsn commit) {
    return list.stream()
        .anyMatch(
            gap ->
                gap.queues() == queues
                    && gap.since() < commit.micros()
                    && commit.micros() < gap.next().micros());
  }
}
