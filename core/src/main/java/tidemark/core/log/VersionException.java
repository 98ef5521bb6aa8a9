package tidemark.core.log;

import tidemark.core.Problem;

/**
 * Bytes that are intact, but in a {@link VersionedFormat}'s version that this release does not
 * read.
 */
public final class VersionException extends CorruptException {
  VersionException(Problem problem) {
    super(problem);
  }
}
