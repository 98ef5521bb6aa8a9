package tidemark.core;

import java.util.List;
import java.util.stream.Collectors;

/** Stops work for reasons that are explained to the operator, without a stack trace. */
public class ProblemException extends RuntimeException {
  private final List<Problem> problems;

  public ProblemException(String message, String detail, String hint) {
    this(List.of(new Problem(message, detail, hint)));
  }

  public ProblemException(List<Problem> problems) {
    super(problems.stream().map(Problem::toString).collect(Collectors.joining("\n")));
    this.problems = List.copyOf(problems);
  }

  public List<Problem> problems() {
    return problems;
  }
}
