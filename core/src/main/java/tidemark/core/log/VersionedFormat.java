package tidemark.core.log;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.Problem;

/**
 * The formats of everything that one process writes and another, perhaps of another release, reads.
 *
 * <p>A release reads every stored format since the first release, and writes only its own. Messages
 * are not stored, so nodes of different formats refuse each other. See {@code
 * docs/operating/upgrading.md}.
 */
public enum VersionedFormat {
  /**
   * A message between nodes. In every version, the first byte is the version and the last four are
   * a checksum.
   */
  MESSAGE(8, 8),
  /** A frame in a queue. Like a message, it starts with its version and ends with a checksum. */
  FRAME(5, 8),
  /**
   * The values in ZooKeeper, and the functions on the source with the logical messages that they
   * write.
   */
  STATE(5, 8),
  /** Tidemark's tables and functions on a copy or a head. */
  LAYOUT(5, 8),
  /** A node's data directory. */
  FOLDER(5, 8);

  private final int oldest;
  private final int written;

  VersionedFormat(int oldest, int written) {
    this.oldest = oldest;
    this.written = written;
  }

  public int written() {
    return written;
  }

  public boolean reads(int version) {
    return oldest <= version && version <= written;
  }

  /** The versions that an upgrade may lead to, in order. */
  public List<Integer> upgrades() {
    return IntStream.rangeClosed(oldest + 1, written).boxed().toList();
  }

  /** Why this release cannot use {@code what}, which is of this format in that version. */
  public Optional<Problem> refusal(String what, int version) {
    if (reads(version)) {
      return Optional.empty();
    }
    boolean newer = version > written;
    return Optional.of(
        new Problem(
            "%s is from %s release of Tidemark".formatted(what, newer ? "a newer" : "an older"),
            "The %s format is %d, and this release reads %s.".formatted(this, version, range()),
            (this == MESSAGE
                    ? "All nodes and commands must be of one release."
                    : newer
                        ? "Use that release: an upgrade cannot be undone."
                        : "Destroy it with the build that made it, and sync again.")
                + " See docs/operating/upgrading.md."));
  }

  /** The range of versions that this release can read. */
  public String range() {
    return oldest == written ? Integer.toString(oldest) : oldest + " to " + written;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
