package tidemark.core.apply;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;

/**
 * Finds out whether a stream begins with the very changes that an <em>orphan</em> has written: the
 * live ranges of a stream whose capture has ended. A new capture sends an open transaction again,
 * under another number, in other chunks, and maybe without a savepoint's changes. So only the
 * changes themselves can tell.
 */
final class OrphanMatch {
  /**
   * The chunk in which the orphan's changes end.
   *
   * @param rest its changes after that end
   * @param newestSavepoint of all the stream's changes up to the end of the chunk
   */
  record Seam(long chunk, List<Change> rest, int newestSavepoint) {}

  private final int channel;
  private final long stream;

  // Of the chunks that have been compared.
  private long chunk = -1;
  private long changes;
  private long contents;
  private int newestSavepoint;

  private boolean hasFailed;
  private boolean needsChunks;

  OrphanMatch(int channel, long stream) {
    this.channel = channel;
    this.stream = stream;
  }

  /** Continues a hash of changes, in their order and without their savepoints. It begins with 0. */
  static long hash(long before, List<Change> more) {
    MessageDigest sha;
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    long hash = before;
    for (Change change : more) {
      ByteWriter out = new ByteWriter(change.row().sizeBytes() + 24);
      change
          .row()
          .writeTo(out.int64(hash).int32(change.kind().name().hashCode()).int32(change.table()));
      hash = ByteBuffer.wrap(sha.digest(out.toArray())).getLong();
    }
    return hash;
  }

  /** Compares up to so many more chunks with an orphan's last slice, which may have moved back. */
  Optional<Seam> advance(TagRange.Slice last, StagedChanges staged, long maxChunks) {
    if (changes >= last.changes()) {
      chunk = -1;
      changes = 0;
      contents = 0;
      newestSavepoint = 0;
    }
    for (long left = maxChunks; left > 0; left--) {
      Optional<StagedChanges.Staged> next = staged.nextChunk(channel, stream, chunk);
      needsChunks = next.isEmpty();
      if (needsChunks) {
        break;
      }
      List<Change> more = next.get().changes();
      int newest = more.stream().mapToInt(Change::savepoint).reduce(newestSavepoint, Math::max);
      if (changes + more.size() >= last.changes()) {
        int end = (int) (last.changes() - changes);
        hasFailed = hash(contents, more.subList(0, end)) != last.contents();
        return Optional.of(new Seam(next.get().number(), more.subList(end, more.size()), newest))
            .filter(seam -> !hasFailed);
      }
      chunk = next.get().number();
      changes += more.size();
      contents = hash(contents, more);
      newestSavepoint = newest;
    }
    return Optional.empty();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Whether all that is staged has been compared, and is less than the orphan has. */
  boolean needsChunks() {
    return needsChunks;
  }
}
