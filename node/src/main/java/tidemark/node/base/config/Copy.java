package tidemark.node.base.config;

import tidemark.core.routing.Shard;

/** A database that applies one shard's channels from the queues, independently of all others. */
public record Copy(String site, Shard shard, int index, DatabaseUri uri, boolean behindHead) {
  public String name() {
    return behindHead ? site + "/" + shard.number() + "/" + index : site;
  }

  /**
   * Which shard this copy holds. The database records it, so that swapped addresses are detected.
   */
  public String place() {
    return behindHead ? "shard " + shard.number() + " of " + shard.count() : "whole";
  }
}
