package tidemark.lab.demo;

import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.lab.bank.Books;
import tidemark.lab.rig.Database;

/** Adds up the replica's books, as the bank's risk dashboard would. */
final class Auditor {
  record Audit(String lsn, Books books) {}

  private final Database replica;
  private long imbalances;

  Auditor(Database replica) {
    this.replica = replica;
  }

  /** Empty if the read failed. Whether a failure was allowed is for the checker to say. */
  Optional<Audit> audit() {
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
