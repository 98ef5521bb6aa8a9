package tidemark.node.command.promote.convert;

/** What a server becomes. */
public enum PromotedRole {
  WHOLE,
  SHARD,
  HEAD
}
