package tidemark.node.base.config;

import tidemark.core.routing.Shard;

/** A database that applies one shard's channels from the queues, independently of all others. */
public record Copy(String site, Shard shard, int index, DatabaseUri uri, boolean behindHead) {
  public String name() {
    return behindHead ? site + "/" + shard.number() + "/" + index : site;
  }

  /** What it holds. The database records this, so that two addresses cannot be mixed up. */
  public String place() {
    return behindHead ? "shard " + shard.number() + " of " + shard.count() : "whole";
  }
}
