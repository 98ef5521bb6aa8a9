package tidemark.node.command.promote;

/** What a promotion uses a server for. */
public enum PromotedRole {
  /** It becomes the ordinary database, with all rows. */
  WHOLE,
  /** Its rows are copied to that one. */
  SHARD,
  /** Only in the decisions of format 5, which kept the shards apart. Those are refused. */
  HEAD
}
