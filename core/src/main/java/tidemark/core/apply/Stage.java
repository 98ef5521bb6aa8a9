package tidemark.core.apply;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.ByteReader;
import tidemark.core.log.Change;
import tidemark.core.log.Item;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;

/**
 * What earlier, committed batches have set aside in the replica. Keeping it there, in the
 * transaction that moves the cursor, lets the queue be trimmed under an open transaction of any
 * size, and lets any worker take over.
 */
public interface Stage {
  /**
   * A chunk as it was staged.
   *
   * @param number orders the chunks of a stream
   * @param rolledBack changes with this savepoint or a higher one have been undone
   */
  record Staged(long number, int rolledBack, byte[] encoded) {
    List<Change> changes() {
      List<Change> changes = Change.readAll(new ByteReader("a staged chunk", encoded));
      changes.removeIf(change -> change.savepoint() >= rolledBack);
      return changes;
    }
  }

  /** The stream's first chunk with a number above {@code after}. */
  Optional<Staged> nextChunk(int channel, long stream, long after);

  /** The row that another channel, or this one, has handed over under that name, once it has. */
  Optional<Tuple> handedOver(long handover);

  /** A change to the stage. A batch makes them in order, after its writes to rows. */
  sealed interface Step {}

  /** Stages a chunk, with nothing rolled back. */
  record Put(int channel, long number, Item.Chunk chunk) implements Step {}

  /** Lowers {@code rolledBack} of the stream's chunks; at savepoint 0, removes them. */
  record RollBack(int channel, long stream, int savepoint) implements Step {}

  /** Removes a chunk that has been applied. */
  record Remove(int channel, long stream, long number) implements Step {}

  /** Removes all of the channel's chunks. */
  record Clear(int channel) implements Step {}

  /** Copies the current row with this key, and keeps it until {@code commit} is published. */
  record HandOver(Table table, Tuple key, long handover, Lsn commit) implements Step {}
}
