package tidemark.node.io.replica;

import tidemark.node.base.postgres.Sql;

/**
 * Lets a superuser restore a dump that creates its database. That dump sets the {@link
 * ReadOnlyDefault}, and then connects. So each superuser gets the opposite setting for this
 * database, at index 0 of its {@code setconfig}: {@code pg_dump} prints the whole array, and a
 * login reads it from index 1. A restore makes that an ordinary setting, which is known by its
 * spelling.
 */
public final class RestoreExemption {
  private static final String ENTRY = "'default_transaction_read_only=fAlSe'::text";
  private static final String DATABASE =
      "(SELECT oid FROM pg_database WHERE datname = current_database())";
  private static final String OTHERS =
      "ARRAY(SELECT each FROM unnest(setconfig) each WHERE each <> %s)".formatted(ENTRY);

  /** The statement that makes it. A server with assertions would crash at such an array. */
  public static final String SET =
      asSuperuser(
          """
          IF current_setting('debug_assertions')::bool OR to_regclass('tidemark.promotion') IS NOT NULL THEN
            RETURN;
          END IF;
          INSERT INTO pg_db_role_setting
          SELECT %2$s, oid, ARRAY[%1$s] FROM pg_roles r
          WHERE rolsuper AND rolcanlogin AND NOT EXISTS (SELECT FROM pg_db_role_setting WHERE (setdatabase, setrole) = (%2$s, r.oid));
          UPDATE pg_db_role_setting SET setconfig = array_fill(%1$s, ARRAY[1], ARRAY[0]) || %3$s
          WHERE setdatabase = %2$s AND setconfig[0] IS NULL
            AND (setrole IN (SELECT oid FROM pg_roles WHERE rolsuper AND rolcanlogin) OR %1$s = ANY (setconfig));
          """);

  /** The statement that takes it back. */
  public static final String RESET =
      asSuperuser(
          """
          DELETE FROM pg_db_role_setting WHERE setdatabase = %2$s AND setrole <> 0 AND cardinality(%3$s) = 0;
          UPDATE pg_db_role_setting SET setconfig = %3$s WHERE setdatabase = %2$s AND %1$s = ANY (setconfig);
          """);

  private RestoreExemption() {}

  private static String asSuperuser(String statements) {
    return "DO "
        + Sql.literal(
            "BEGIN IF current_setting('is_superuser')::bool THEN %s END IF; END"
                .formatted(statements.formatted(ENTRY, DATABASE, OTHERS)));
  }
}
