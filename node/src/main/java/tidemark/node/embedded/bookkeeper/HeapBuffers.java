package tidemark.node.embedded.bookkeeper;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;

/**
 * Has BookKeeper's client receive into plain arrays, which the garbage collector frees.
 *
 * <p>The client (4.18) never releases the answer to a batch read that comes second or too late.
 * With pooled buffers, a node that drains a backlog from slow bookies runs out of direct memory
 * within a minute, and then cannot read at all.
 */
public final class HeapBuffers extends AbstractByteBufAllocator {
  @Override
  public ByteBuf ioBuffer(int initialCapacity) {
    return heapBuffer(initialCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
  }

  /** Netty asks for these only to write to a socket, and releases them itself. */
  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return PooledByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
