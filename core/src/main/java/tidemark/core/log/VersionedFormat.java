package tidemark.core.log;

import java.util.Locale;
import java.util.Optional;
import tidemark.core.Problem;

/**
 * The formats of everything that one process writes and another, perhaps of another release, reads.
 *
 * <p>A new version is brought in over two releases: the first only reads it, and the second also
 * writes it. So neighbouring releases read each other, and an upgrade can roll either way. {@code
 * docs/upgrading.md} has the rule in full.
 */
public enum VersionedFormat {
  /**
   * A message between nodes. In every version, the first byte is the version and the last four are
   * a checksum.
   */
  MESSAGE(5, 5, 5),
  /** A frame in a queue. Like a message, it starts with its version and ends with a checksum. */
  FRAME(5, 5, 5),
  /**
   * The values in ZooKeeper, and the functions on the source with the logical messages that they
   * write.
   */
  STATE(5, 5, 5),
  /** Tidemark's tables and functions on a copy or a head. */
  LAYOUT(5, 5, 5),
  /** A node's data directory. */
  FOLDER(5, 5, 5);

  private final int oldest;
  private final int written;
  private final int newest;

  VersionedFormat(int oldest, int written, int newest) {
    this.oldest = oldest;
    this.written = written;
    this.newest = newest;
  }

  public int written() {
    return written;
  }

  public boolean reads(int version) {
    return oldest <= version && version <= newest;
  }

  /** Why this release cannot use {@code what}, which is of this format in that version. */
  public Optional<Problem> refusal(String what, int version) {
    if (reads(version)) {
      return Optional.empty();
    }
    boolean newer = version > newest;
    return Optional.of(
        new Problem(
            "%s is from %s release of Tidemark".formatted(what, newer ? "a newer" : "an older"),
            "The %s format is %d, and this release reads %s.".formatted(this, version, range()),
            "Only consecutive releases are compatible, so upgrade one release at a time. See docs/upgrading.md."));
  }

  /** The range of versions that this release can read. */
  public String range() {
    return oldest == newest ? Integer.toString(oldest) : oldest + " to " + newest;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
