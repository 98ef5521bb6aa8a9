package tidemark.lab.demo;

import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.lab.bank.LedgerTotals;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** Adds up the replica's books, as the bank's risk dashboard would. */
final class BalanceChecker {
  record Audit(String lsn, LedgerTotals books) {}

  private final Site site;
  private long imbalances;

  BalanceChecker(Site site) {
    this.site = site;
  }

  /** Empty if the read failed. Whether a failure was allowed is for the checker to say. */
  Optional<Audit> audit() {
    return site.heads().stream().flatMap(head -> audit(head.database()).stream()).findFirst();
  }

  private Optional<Audit> audit(Database replica) {
    String[] answer;
    try {
      answer =
          replica
              .value("SELECT tidemark.consistent_lsn(), (" + LedgerTotals.QUERY + ")")
              .split("\\|");
    } catch (ProblemException refused) {
      return Optional.empty();
    }
    LedgerTotals totals = LedgerTotals.parse(answer[1]);
    if (!totals.balance()) {
      imbalances++;
    }
    return Optional.of(new Audit(answer[0], totals));
  }

  long imbalances() {
    return imbalances;
  }
}
