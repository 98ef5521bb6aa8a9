package tidemark.node.base.postgres;

/** How an event trigger tells the catalog rows that its own transaction has written. */
public final class OwnTransactionIds {
  private OwnTransactionIds() {}

  /** The statement that creates {@code is_own_id(xid)} in this schema. */
  public static String functionIn(String schema) {
    return Sql.load(OwnTransactionIds.class, "own-ids.sql").replace("{name}", schema);
  }
}
