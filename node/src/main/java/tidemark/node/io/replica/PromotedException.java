package tidemark.node.io.replica;

import java.util.List;
import tidemark.core.Problem;
import tidemark.core.ProblemException;

/** One of several sites has been promoted. The others go on without it. */
public final class PromotedException extends ProblemException {
  PromotedException(Problem problem) {
    super(List.of(problem));
  }
}
