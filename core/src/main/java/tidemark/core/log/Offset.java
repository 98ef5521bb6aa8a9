package tidemark.core.log;

/**
 * A place between two frames of a queue.
 *
 * @param frames how many frames lie before it, which is also the index of the next one
 * @param bytes their total size
 * @param mark the mark of the last of them
 */
public record Offset(long frames, long bytes, Moment mark) {
  /** The start of a queue that follows the log from {@code mark} on. */
  public static Offset start(Moment mark) {
    return new Offset(0, 0, mark);
  }

  public void writeTo(ByteWriter out) {
    mark.writeTo(out.int64(frames).int64(bytes));
  }

  public static Offset read(ByteReader in) {
    return new Offset(in.int64(), in.int64(), Moment.read(in));
  }
}
