package tidemark.node.base.postgres;

import java.sql.SQLException;

/**
 * A database's encoding and default locale, which decide how it sorts and folds text.
 *
 * @param options as they would follow {@code CREATE DATABASE name TEMPLATE template0}
 */
public record DatabaseLocale(String options) {
  /** Gives {@link #options} as one value, so it can be a subquery. */
  public static final String QUERY = Sql.load(DatabaseLocale.class, "locale.sql");

  public static DatabaseLocale of(Session session) throws SQLException {
    return new DatabaseLocale(session.text(QUERY));
  }

  /** The statement that makes a database with this locale. */
  public String createDatabase(String name) {
    return "CREATE DATABASE %s TEMPLATE template0 %s;".formatted(name, options);
  }
}
