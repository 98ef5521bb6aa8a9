package tidemark.core.versions.cutoff;

import java.util.List;
import tidemark.core.log.Lsn;

/** The LSNs that stay readable when the collector has passed them, in ascending order. */
public record KeptLsns(List<Lsn> lsns) {
  public static final KeptLsns NONE = new KeptLsns(List.of());

  public static KeptLsns of(List<Cutoff> cutoffs) {
    return new KeptLsns(
        cutoffs.stream()
            .filter(each -> !each.isLost())
            .map(Cutoff::lsn)
            .distinct()
            .sorted()
            .toList());
  }

  public boolean isEmpty() {
    return lsns.isEmpty();
  }

  /** Whether a version that was current from one commit up to another is so at one of the LSNs. */
  public boolean needVersion(Lsn from, Lsn to) {
    return lsns.stream().anyMatch(lsn -> lsn.covers(from) && !lsn.covers(to));
  }

  /** Those at which a transaction with this commit has to stay hidden. */
  public KeptLsns below(Lsn commit) {
    return new KeptLsns(lsns.stream().filter(lsn -> !lsn.covers(commit)).toList());
  }

  /** Whether versions that were kept for the earlier ones may have become free. */
  public boolean lackSomeOf(KeptLsns earlier) {
    return !lsns.containsAll(earlier.lsns);
  }
}
