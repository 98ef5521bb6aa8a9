package tidemark.node.io.queue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import tidemark.core.log.Frame;

/**
 * The frames of one queue that have not been sent yet, oldest first. While the queue is stalled
 * they can be spilled to a file, so that memory does not grow with the stall. The file has no name
 * and is never synced: the source still has all that is in it.
 */
final class UnsentFrames implements AutoCloseable {
  private static final long MAX_BYTES = 4L << 30;

  private final SpillArea spillArea;

  /** They follow those in the file. */
  private final Deque<Frame> inMemory = new ArrayDeque<>();

  private Optional<RandomAccessFile> file = Optional.empty();
  private long readBytes;
  private long writtenBytes;

  UnsentFrames(SpillArea spillArea) {
    this.spillArea = spillArea;
  }

  void add(Frame frame) {
    inMemory.add(frame);
  }

  boolean isEmpty() {
    return inMemory.isEmpty() && readBytes == writtenBytes;
  }

  /** Moves the frames out of memory, as far as the disk takes them. */
  void spill() {
    try {
      while (!inMemory.isEmpty() && hasRoom()) {
        byte[] frame = inMemory.getFirst().encode();
        RandomAccessFile out = open();
        out.seek(writtenBytes);
        out.write(
            ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
        writtenBytes += Integer.BYTES + frame.length;
        spillArea.count(inMemory.removeFirst().sizeBytes());
      }
    } catch (IOException e) {
      // They stay in memory, and soon throttle capture.
    }
  }

  private boolean hasRoom() {
    return writtenBytes < MAX_BYTES && spillArea.hasRoom();
  }

  Frame take() throws IOException {
    if (readBytes == writtenBytes) {
      return inMemory.removeFirst();
    }
    RandomAccessFile in = file.orElseThrow();
    in.seek(readBytes);
    byte[] frame = new byte[in.readInt()];
    in.readFully(frame);
    readBytes += Integer.BYTES + frame.length;
    if (readBytes == writtenBytes) {
      removeFile();
    }
    Frame taken = Frame.decode(frame);
    spillArea.count(-taken.sizeBytes());
    return taken;
  }

  private RandomAccessFile open() throws IOException {
    if (file.isEmpty()) {
      file = Optional.of(spillArea.newFile());
    }
    return file.orElseThrow();
  }

  private void removeFile() throws IOException {
    Optional<RandomAccessFile> old = file;
    file = Optional.empty();
    readBytes = 0;
    writtenBytes = 0;
    if (old.isPresent()) {
      old.get().close();
    }
  }

  @Override
  public void close() throws IOException {
    removeFile();
  }
}
