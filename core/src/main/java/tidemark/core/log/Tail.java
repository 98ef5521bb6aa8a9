package tidemark.core.log;

/**
 * A channel's mark with its proof: the first {@code frames} frames of its queue, {@code bytes} in
 * all, are durable and hold every part up to {@code mark}. With a manifest's help, the mark can be
 * higher than that of the last frame.
 */
public record Tail(long frames, long bytes, Moment mark) {
  public static final Tail UNKNOWN = new Tail(0, 0, Moment.ZERO);

  /** Both are true, and more frames never hold less, so the best of each is true as well. */
  public Tail merge(Tail other) {
    return new Tail(
        Math.max(frames, other.frames), Math.max(bytes, other.bytes), mark.max(other.mark));
  }

  public void writeTo(ByteWriter out) {
    mark.writeTo(out.varint(frames).varint(bytes));
  }

  public static Tail read(ByteReader in) {
    return new Tail(in.varint(), in.varint(), Moment.read(in));
  }
}
