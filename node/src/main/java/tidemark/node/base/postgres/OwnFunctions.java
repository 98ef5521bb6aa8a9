package tidemark.node.base.postgres;

/** The users' functions in a generated column, which the source and a replica must agree on. */
public final class OwnFunctions {
  /**
   * A subquery for {@code Table.Computed.functions}, given the expression's parse tree as "tree".
   */
  public static final String QUERY =
      Sql.load(OwnFunctions.class, "own-functions.sql").replaceAll("(?m)^ *--.*\\n", "");

  private OwnFunctions() {}
}
