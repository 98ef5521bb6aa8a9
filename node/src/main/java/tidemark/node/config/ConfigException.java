package tidemark.node.config;

import java.util.List;
import tidemark.core.Problem;
import tidemark.core.ProblemException;

/** Something that only a change of options or settings can mend. The exit code is 2. */
public final class ConfigException extends ProblemException {
  public ConfigException(String message, String detail, String hint) {
    super(message, detail, hint);
  }

  public ConfigException(List<Problem> problems) {
    super(problems);
  }
}
