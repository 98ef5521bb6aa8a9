package tidemark.node.base.postgres;

/** The users' functions in a generated column, which the source and a replica must agree on. */
public final class OwnFunctions {
  /** A subquery for the one expression of a function whose body is a string, if it is just that. */
  public static final String STRING_EXPRESSION = withoutComments("string-expression.sql");

  /**
   * A subquery for {@code Table.Computed.functions}, given the expression's parse tree as "tree".
   */
  public static final String QUERY =
      Sql.fill(withoutComments("own-functions.sql"), unused -> STRING_EXPRESSION);

  private OwnFunctions() {}

  private static String withoutComments(String resource) {
    return Sql.load(OwnFunctions.class, resource).replaceAll("(?m)^ *--.*\\n", "");
  }
}
