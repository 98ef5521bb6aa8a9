package tidemark.core.quarantine;

import java.util.List;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;

/** A worker cannot apply one table's change, and trying again would not help. */
public final class TableFailureException extends ProblemException {
  private static final long serialVersionUID = 1;

  private final int table;
  private final long commit;

  public TableFailureException(int table, Lsn commit, List<Problem> problems) {
    super(problems);
    this.table = table;
    this.commit = commit.bits();
  }

  public int table() {
    return table;
  }

  public Lsn commit() {
    return new Lsn(commit);
  }
}
