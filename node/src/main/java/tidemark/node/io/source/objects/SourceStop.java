package tidemark.node.io.source.objects;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The schema that a planned promotion leaves in the source that it stops. Its comment says whose
 * stop that is, and its function serves the triggers that refuse even a superuser's writes.
 *
 * <p>Both count only while the database's read-only default is the promotion's. That is spelled
 * {@code TRUE} as long as no site can have been fenced, and {@code ON} from then on. An
 * administrator's is in lower case, unless it is quoted. Changing it is no DDL, and so gives the
 * replica nothing more to apply.
 */
public record SourceStop(String schema, Note note) {
  private static final int TABLES_PER_TRANSACTION = 50;
  private static final String PROVISIONAL = "TRUE";
  private static final String FINAL = "ON";

  private static final String UNGUARDED =
      """
      SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|information_schema$)'
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = ?) ORDER BY c.oid
      """;

  /**
   * Whose stop it is.
   *
   * @param before how the source was
   */
  public record Note(String replicator, String site, SourceAccess before) {}

  /** With a name that no other role can have taken. It is not on the source yet. */
  public static SourceStop of(Note note) {
    return new SourceStop("tidemark_stop_" + UUID.randomUUID().toString().replace("-", ""), note);
  }

  /** Only one that a role with our rights has made counts. */
  public static Optional<SourceStop> find(Session source) throws SQLException {
    return source.first(
        """
        SELECT nspname, description FROM pg_namespace n JOIN pg_description ON (classoid, objoid) = (n.tableoid, n.oid)
        WHERE nspname ~ '^tidemark_stop_[0-9a-f]{32}$' AND pg_has_role(nspowner, current_user, 'USAGE') ORDER BY n.oid DESC
        """,
        row -> new SourceStop(row.getString(1), Json.read(row.getString(2), Note.class)));
  }

  /** Whether the source can be given back without asking the site. */
  public static boolean isProvisional(Session source) throws SQLException {
    return isMarked(source, PROVISIONAL);
  }

  /** Whether the site that it was stopped for may have been fenced. */
  public static boolean isFinal(Session source) throws SQLException {
    return isMarked(source, FINAL);
  }

  private static boolean isMarked(Session source, String spelling) throws SQLException {
    return source.queryBoolean(
        """
        SELECT EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
          WHERE datname = current_database() AND setrole = 0 AND 'default_transaction_read_only=' || ? = ANY (setconfig))
        """,
        spelling);
  }

  /** The statement that makes the stop provisional, or final. */
  public static String marking(String database, boolean provisional) {
    return "ALTER DATABASE %s SET default_transaction_read_only = '%s';"
        .formatted(Sql.name(database), provisional ? PROVISIONAL : FINAL);
  }

  /** The statements that put it on the source, or replace its note. */
  public String recording() {
    return "CREATE SCHEMA IF NOT EXISTS %1$s; COMMENT ON SCHEMA %1$s IS %2$s; %3$s"
        .formatted(
            schema,
            Sql.literal(Json.write(note)),
            Sql.template(
                SourceStop.class, "revoke-default-privileges.sql", Map.of("name", schema)));
  }

  /**
   * Makes the tables refuse writes, and returns those that it could not lock. Only a superuser can
   * do that: anyone else's function would gain a superuser's rights.
   */
  public List<String> guard(Session source) throws SQLException {
    source.execute(
        Sql.template(
            SourceStop.class,
            "refuse-writes.sql",
            Map.of("schema", schema, "provisional", PROVISIONAL, "final", FINAL)));
    for (List<String> tables :
        Lists.partition(source.texts(UNGUARDED, schema), TABLES_PER_TRANSACTION)) {
      source.call("SELECT " + schema + ".guard(?)", (Object) tables.toArray(String[]::new));
    }
    return source.texts(UNGUARDED, schema);
  }

  /** Takes one table's lock at a time, and waits for none long. It can be repeated. */
  public void removeTriggers(Session source) throws SQLException {
    for (String table :
        source.texts(
            "SELECT tgrelid::regclass::text FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace = to_regnamespace(?)",
            schema)) {
      source.execute(
          "SET LOCAL lock_timeout = '2s'; DROP TRIGGER IF EXISTS %s ON %s"
              .formatted(schema, table));
    }
  }

  public void remove(Session source) throws SQLException {
    removeTriggers(source);
    source.execute(removal());
  }

  /** The statement that drops the stop's schema, and any of its triggers that are left. */
  public String removal() {
    return "DROP SCHEMA IF EXISTS " + schema + " CASCADE";
  }
}
