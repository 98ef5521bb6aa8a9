package tidemark.node.io.replica;

import tidemark.node.base.postgres.Sql;

/**
 * A database's {@code default_transaction_read_only}, by which a client that asks for a writable
 * server skips a replica. It takes effect in new sessions, and protects nothing: any session can
 * turn it off.
 */
public final class ReadOnlyDefault {
  private static final String CHANGE =
      """
      BEGIN
        IF (SELECT pg_has_role(datdba, 'USAGE') FROM pg_database WHERE datname = current_database()) AND (
          SELECT split_part(setting, '=', 2)::bool
          FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
          WHERE datname = current_database() AND setrole = 0 AND setting ^@ 'default_transaction_read_only=') %s
        THEN
          EXECUTE format('ALTER DATABASE %%I %s', current_database());
        END IF;
      END
      """;

  /** The statement that turns it on, unless an operator has set it, or a promotion has begun. */
  public static final String SET =
      change(
          "IS NULL AND to_regclass('tidemark.promotion') IS NULL",
          "SET default_transaction_read_only = on");

  /** The statement that takes that back, and the {@link RestoreExemption} too. */
  public static final String RESET =
      change("IS TRUE", "RESET default_transaction_read_only") + "; " + RestoreExemption.RESET;

  private ReadOnlyDefault() {}

  private static String change(String condition, String clause) {
    return "DO " + Sql.literal(CHANGE.formatted(condition, clause));
  }
}
