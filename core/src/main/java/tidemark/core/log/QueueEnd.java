package tidemark.core.log;

/**
 * The end of a queue. With this, a reader that keeps up never has to ask ZooKeeper.
 *
 * @param segment the writer's ledger, which has every frame from its first up to the tail
 * @param attempt the capture attempt that has reported this many frames; zero if none is known
 */
public record QueueEnd(DurableWatermark tail, Segment segment, long attempt) {
  public static final QueueEnd UNKNOWN = new QueueEnd(DurableWatermark.UNKNOWN, Segment.NONE);

  public QueueEnd(DurableWatermark tail, Segment segment) {
    this(tail, segment, 0);
  }

  /**
   * Whether a frame that did not come from the queue is known to be in it. The index alone does not
   * tell: an attempt may have been replaced before its frame became durable.
   */
  public boolean includes(Frame frame) {
    return frame.attempt() == attempt && frame.start().frames() < tail.frames();
  }

  /** A {@code LedgerChain.Segment}, in brief. */
  public record Segment(long number, long ledger, long firstFrame) {
    public static final Segment NONE = new Segment(0, 0, 0);

    public Segment later(Segment other) {
      return other.number > number ? other : this;
    }
  }

  public void writeTo(ByteWriter out) {
    tail.writeTo(out);
    out.varint(segment.number).varint(segment.ledger).varint(segment.firstFrame).varint(attempt);
  }

  public static QueueEnd read(ByteReader in) {
    return new QueueEnd(
        DurableWatermark.read(in), new Segment(in.varint(), in.varint(), in.varint()), in.varint());
  }
}
