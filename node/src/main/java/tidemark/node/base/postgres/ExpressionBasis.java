package tidemark.node.base.postgres;

/** What a generated column's result may depend on, which the source and a replica compare. */
public final class ExpressionBasis {
  /** A subquery for {@code Table.Computed.basis}; see {@code expression-basis.sql}. */
  public static final String QUERY =
      Sql.fill(
              Sql.load(ExpressionBasis.class, "expression-basis.sql"),
              unused -> DatabaseLocale.QUERY)
          .replaceAll("(?m)^ *--.*\\n", "");

  private ExpressionBasis() {}
}
