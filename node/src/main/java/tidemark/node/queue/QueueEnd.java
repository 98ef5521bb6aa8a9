package tidemark.node.queue;

import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tail;

/**
 * What a reader needs to know of a queue's end.
 *
 * @param segment the number of the writer's ledger. A reader whose copy of the chain is older must
 *     fetch it anew, or it could read a frame that was never acknowledged.
 */
public record QueueEnd(Tail tail, long segment) {
  public void writeTo(ByteWriter out) {
    tail.writeTo(out);
    out.varint(segment);
  }

  public static QueueEnd read(ByteReader in) {
    return new QueueEnd(Tail.read(in), in.varint());
  }
}
