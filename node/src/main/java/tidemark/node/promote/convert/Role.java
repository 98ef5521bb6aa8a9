package tidemark.node.promote.convert;

/** What a server becomes. */
public enum Role {
  WHOLE,
  SHARD,
  HEAD
}
