package tidemark.node.base.config;

import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.VersionedFormat;

/** A failure that only a change of options or settings can fix. The exit code is 2. */
public final class ConfigException extends ProblemException {
  public ConfigException(String message, String detail, String hint) {
    super(message, detail, hint);
  }

  public ConfigException(List<Problem> problems) {
    super(problems);
  }

  /**
   * The same problems as a failure that a node reports and retries, and does not exit for. This is
   * for a node that is already running: the right source may come back, and meanwhile the replica
   * still serves readers.
   */
  public ProblemException asRetryable() {
    return new ProblemException(problems());
  }

  /** Fails unless this release can read the given version of a stored format. */
  public static void requireReadable(VersionedFormat format, String what, int version) {
    Optional<Problem> refusal = format.refusal(what, version);
    if (refusal.isPresent()) {
      throw new ConfigException(List.of(refusal.get()));
    }
  }
}
