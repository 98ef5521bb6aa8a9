package tidemark.core.log;

import java.util.List;
import tidemark.core.Problem;
import tidemark.core.ProblemException;

/** Data that does not match its format. The reader must stop; corrupt data is never skipped. */
public sealed class CorruptException extends ProblemException permits VersionException {
  public CorruptException(String what, String detail) {
    super("cannot read " + what, detail, "Look for a failing disk or network.");
  }

  CorruptException(Problem problem) {
    super(List.of(problem));
  }
}
