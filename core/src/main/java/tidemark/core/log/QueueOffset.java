package tidemark.core.log;

/**
 * A place between two frames of a queue.
 *
 * @param frames how many frames lie before it, which is also the index of the next one
 * @param bytes their total size
 * @param watermark the watermark of the last of them
 */
public record QueueOffset(long frames, long bytes, TimedLsn watermark) {
  /** The start of a queue that follows the WAL from {@code watermark} on. */
  public static QueueOffset start(TimedLsn watermark) {
    return new QueueOffset(0, 0, watermark);
  }

  public void writeTo(ByteWriter out) {
    watermark.writeTo(out.int64(frames).int64(bytes));
  }

  public static QueueOffset read(ByteReader in) {
    return new QueueOffset(in.int64(), in.int64(), TimedLsn.read(in));
  }
}
