package tidemark.core.versions.cutoff;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.log.Lsn;

/**
 * Decides, before each pass of a copy's collector, which cut-offs and pins the copy goes on
 * keeping.
 *
 * @param capBytes how much all of them together may keep
 */
public record CutoffPolicy(long capBytes) {
  /** Each one costs the collector and the planner a little, whatever its size. */
  static final int MOST = 1000;

  /** A job that moves a name all day must crowd out nothing else. And anyone can pin. */
  private static final Comparator<Cutoff> FIRST_TO_GO =
      Comparator.comparing((Cutoff each) -> !each.isDisplaced())
          .thenComparing(each -> !each.isPin())
          .thenComparing(Cutoff::lsn);

  /** So many of the displaced ones that are lost stay listed. */
  private static final int LOST_DISPLACED_LISTED = 10;

  /**
   * What the copy is to record.
   *
   * @param forgotten those that no reader can ask for any more
   */
  public record Decision(
      List<Lsn> newPins, List<Cutoff> forgotten, Map<Cutoff, Cutoff.Loss> lost) {}

  /** What they leave of the cap, for the storage of tables that have been rewritten since. */
  public long roomBeside(List<Cutoff> stored) {
    return capBytes - stored.stream().filter(each -> !each.isLost()).mapToLong(Cutoff::bytes).sum();
  }

  /**
   * Decides for one pass.
   *
   * @param pins the LSNs that the site's readers hold; empty if that is not known
   * @param horizon no new reader of the site is below this LSN
   */
  public Decision decide(List<Cutoff> stored, Optional<Set<Lsn>> pins, Lsn horizon) {
    Set<Lsn> newPins = new TreeSet<>(pins.orElse(Set.of()));
    List<Cutoff> forgotten = new ArrayList<>();
    Map<Cutoff, Cutoff.Loss> lost = new LinkedHashMap<>();
    List<Cutoff> kept = new ArrayList<>();
    for (Cutoff each : stored) {
      boolean isReleased = each.isPin() && pins.isPresent() && !newPins.remove(each.lsn());
      if (isReleased || horizon.covers(each.ended())) {
        forgotten.add(each);
      } else if (!each.isLost() && each.isExpired()) {
        lost.put(each, Cutoff.Loss.EXPIRED);
      } else if (!each.isLost() && each.ended().equals(Lsn.MAX)) {
        kept.add(each);
      }
    }

    stored.stream()
        .filter(each -> each.isLost() && each.isDisplaced() && !horizon.covers(each.ended()))
        .sorted(Comparator.comparing(Cutoff::lsn).reversed())
        .skip(LOST_DISPLACED_LISTED)
        .forEach(forgotten::add);

    kept.sort(FIRST_TO_GO);
    long bytes = kept.stream().mapToLong(Cutoff::bytes).sum();
    for (int i = 0; bytes > capBytes || kept.size() - i > MOST; i++) {
      lost.put(kept.get(i), Cutoff.Loss.OVER_CAP);
      bytes -= kept.get(i).bytes();
    }
    return new Decision(newPins.stream().limit(MOST).toList(), forgotten, lost);
  }
}
