package tidemark.node.base.config;

import static java.util.Objects.requireNonNullElse;

import tidemark.core.routing.Shard;

/** A database that applies one shard's channels from the queues, independently of all others. */
public record Copy(
    String site, Shard shard, int index, DatabaseUri uri, boolean behindHead, Layout layout) {
  public Copy {
    layout = requireNonNullElse(layout, Layout.VERSIONS); // Records before format 8 have none.
  }

  /** A copy with the layout {@code versions}, which every shard has. */
  public Copy(String site, Shard shard, int index, DatabaseUri uri, boolean behindHead) {
    this(site, shard, index, uri, behindHead, Layout.VERSIONS);
  }

  Copy with(DatabaseUri otherUri, Layout otherLayout) {
    return new Copy(site, shard, index, otherUri, behindHead, otherLayout);
  }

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
