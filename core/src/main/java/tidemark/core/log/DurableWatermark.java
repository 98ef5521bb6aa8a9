package tidemark.core.log;

/**
 * A channel's watermark and the frames behind it: the first {@code frames} frames of its queue,
 * {@code bytes} in all, are durable and hold every part up to {@code watermark}. With a manifest's
 * help, the watermark can be higher than that of the last frame.
 */
public record DurableWatermark(long frames, long bytes, TimedLsn watermark) {
  public static final DurableWatermark UNKNOWN = new DurableWatermark(0, 0, TimedLsn.ZERO);

  /**
   * Combines two reports on one channel. Both are true and a queue only grows, so the maximum of
   * each field is true as well.
   */
  public DurableWatermark merge(DurableWatermark other) {
    return new DurableWatermark(
        Math.max(frames, other.frames),
        Math.max(bytes, other.bytes),
        watermark.max(other.watermark));
  }

  public void writeTo(ByteWriter out) {
    watermark.writeTo(out.varint(frames).varint(bytes));
  }

  public static DurableWatermark read(ByteReader in) {
    return new DurableWatermark(in.varint(), in.varint(), TimedLsn.read(in));
  }
}
