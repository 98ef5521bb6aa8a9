package tidemark.core.log;

import tidemark.core.Problem;

/**
 * Data that is intact, but in a version of its {@link VersionedFormat} that this release cannot
 * read.
 */
public final class VersionException extends CorruptException {
  VersionException(Problem problem) {
    super(problem);
  }
}
