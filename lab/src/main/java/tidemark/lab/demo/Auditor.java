package tidemark.lab.demo;

import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.lab.bank.Books;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** Adds up the replica's books, as the bank's risk dashboard would. */
final class Auditor {
  record Audit(String lsn, Books books) {}

  private final Site site;
  private long imbalances;

  Auditor(Site site) {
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
          replica.value("SELECT tidemark.consistent_lsn(), (" + Books.QUERY + ")").split("\\|");
    } catch (ProblemException refused) {
      return Optional.empty();
    }
    Books books = Books.parse(answer[1]);
    if (!books.balance()) {
      imbalances++;
    }
    return Optional.of(new Audit(answer[0], books));
  }

  long imbalances() {
    return imbalances;
  }
}
