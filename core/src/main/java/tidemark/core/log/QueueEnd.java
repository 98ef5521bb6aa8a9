package tidemark.core.log;

/**
 * The end of a queue. With this, a reader that keeps up never has to ask ZooKeeper.
 *
 * @param segment the writer's ledger, which has every frame from its first up to the tail
 */
public record QueueEnd(DurableWatermark tail, Segment segment) {
  public static final QueueEnd UNKNOWN = new QueueEnd(DurableWatermark.UNKNOWN, Segment.NONE);

  /** A {@code LedgerChain.Segment}, in brief. */
  public record Segment(long number, long ledger, long firstFrame) {
    public static final Segment NONE = new Segment(0, 0, 0);

    public Segment later(Segment other) {
      return other.number > number ? other : this;
    }
  }

  public void writeTo(ByteWriter out) {
    tail.writeTo(out);
    out.varint(segment.number).varint(segment.ledger).varint(segment.firstFrame);
  }

  public static QueueEnd read(ByteReader in) {
    return new QueueEnd(
        DurableWatermark.read(in), new Segment(in.varint(), in.varint(), in.varint()));
  }
}
