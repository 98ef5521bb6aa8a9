package tidemark.node.io.replica;

import java.io.IOException;
import tidemark.node.base.config.Copy;

/**
 * A copy's database is not ready for the frames of these queues: it is new, emptied, or half built.
 */
public final class CopyNotBuiltException extends IOException {
  private final boolean withAllShards;

  CopyNotBuiltException(Copy copy, boolean withAllShards) {
    super("copy " + copy.name() + " at " + copy.uri() + " has to be built");
    this.withAllShards = withAllShards;
  }

  /** Whether it was emptied for a rebuild of all of its site's shards. */
  public boolean withAllShards() {
    return withAllShards;
  }
}
