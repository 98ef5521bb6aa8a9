package tidemark.node.io.source.objects;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import tidemark.node.Json;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The schema that a planned promotion leaves in the source that it stops. Its comment says whose
 * stop that is, and its functions serve the guards that refuse even a superuser's writes and DDL.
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

  /** The indexes whose predicate is the function of the given schema. */
  private static final String INDEXES =
      """
      SELECT indexrelid, indrelid, indisready FROM pg_proc p
      JOIN pg_depend ON (refclassid, refobjid, classid) = (p.tableoid, p.oid, 'pg_class'::regclass)
      JOIN pg_index ON indexrelid = objid WHERE pronamespace = to_regnamespace(?)
      """;

  /** Otherwise a vacuum clears {@code relhasindex}, and inserts no longer load any index. */
  private static final String HAS_READY_INDEX =
      "EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisready AND indisvalid AND indexrelid::regclass::text !~ 'tidemark_stop_')";

  private static final String UNGUARDED =
      """
      SELECT c.oid::regclass::text, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p') AND nspname !~ '^(pg_|information_schema$)'
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = ?)
        AND NOT (c.oid IN (SELECT indrelid FROM (%s) own WHERE NOT indisready) AND %s)
      """
          .formatted(INDEXES, HAS_READY_INDEX);

  private static final String PARTITIONS_WITH_TRIGGERS =
      "AND relkind = 'r' AND relispartition AND c.oid IN (SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal) AND "
          + HAS_READY_INDEX;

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

  /** How the source would be without what is left of this stop, whichever role has made it. */
  public SourceAccess undone(Session source) throws SQLException {
    String owner =
        source.text(
            "SELECT pg_get_userbyid(nspowner)::text FROM pg_namespace WHERE nspname = ?", schema);
    return SourceAccess.read(source)
        .undoneTo(note.before(), source.text("SELECT session_user::text"))
        .undoneTo(note.before(), owner);
  }

  /** What to tell an operator who leaves the source stopped. Empty if it is not. */
  public Optional<String> warning(Session source) throws SQLException {
    if (!isProvisional(source) && !isFinal(source)) {
      return Optional.empty();
    }
    return Optional.of(
        "WARNING: a promotion has stopped the source, and it stays stopped. If no site has been promoted, run there: BEGIN READ WRITE; %s COMMIT;"
            .formatted(
                SourceAccess.read(source)
                    .changeTo(undone(source), source.text("SELECT current_database()::text"))));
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
   * Makes the tables refuse writes, and the database DDL. Returns the tables that it could not
   * lock. Only a superuser can do that: anyone else's function would gain a superuser's rights.
   */
  public List<String> guard(Session source) throws SQLException {
    source.execute(
        Sql.template(
            SourceStop.class,
            "refuse-writes.sql",
            Map.of(
                "schema", schema,
                "event_trigger", eventTrigger(),
                "provisional", PROVISIONAL,
                "final", FINAL)));
    for (Map.Entry<String, Long> partition :
        source.list(
            UNGUARDED + PARTITIONS_WITH_TRIGGERS,
            row -> Map.entry(row.getString(1), row.getLong(2)),
            schema,
            schema)) {
      guardWithoutTrigger(source, partition.getKey(), schema + "_" + partition.getValue());
    }
    for (List<String> tables : Lists.partition(unguarded(source), TABLES_PER_TRANSACTION)) {
      source.call("SELECT " + schema + ".guard(?)", (Object) tables.toArray(String[]::new));
    }
    source.execute(
        "CREATE EVENT TRIGGER %1$s ON ddl_command_start EXECUTE FUNCTION %2$s.refuse_ddl(); ALTER EVENT TRIGGER %1$s ENABLE ALWAYS"
            .formatted(eventTrigger(), schema));
    return unguarded(source);
  }

  private List<String> unguarded(Session source) throws SQLException {
    return source.texts(UNGUARDED + "ORDER BY c.oid", schema, schema);
  }

  /** Its form tells an installation that it is none of the users'. */
  private String eventTrigger() {
    return "tidemark_" + schema.substring(schema.length() - 12) + "_stop";
  }

  /**
   * Which triggers fire on a partition is set for each one, and only {@code pg_trigger} shows it.
   * This leaves that list as it is, to be compared with the promoted database's.
   *
   * <p>PostgreSQL loads the expressions of a table's statistics to plan an update or a delete, and
   * its indexes' predicates to insert or truncate. The guard refuses its own index's build, so no
   * row is read, and queries, dumps and {@code VACUUM} pass the index over.
   */
  private void guardWithoutTrigger(Session source, String table, String name) throws SQLException {
    try {
      source.execute("SET lock_timeout = '2s'");
      // TRUNCATE or REINDEX on a source that was opened again has built an earlier one.
      for (String index :
          source.texts(
              "SELECT indexrelid::regclass::text FROM (%s) own WHERE indrelid = ?::regclass"
                  .formatted(INDEXES),
              schema,
              table)) {
        source.execute("DROP INDEX " + index);
      }
      source.execute(
          "CREATE STATISTICS IF NOT EXISTS %1$s.%2$s ON (%1$s.refuse_writer()) FROM %3$s; SET tidemark.own_session = off"
              .formatted(schema, name, table));
      source.execute(
          "CREATE INDEX CONCURRENTLY %s ON %s ((0)) WHERE %s.refuse_writer()"
              .formatted(name, table, schema));
    } catch (SQLException e) {
      // That is the refusal. If it came any earlier, the partition gets a trigger after all.
      if (Database.isUnavailable(e)) {
        throw e;
      }
    }
    source.execute("SET lock_timeout = 0; SET tidemark.own_session = on");
  }

  /** Takes one table's lock at a time, and waits for none long. It can be repeated. */
  public void removeGuards(Session source) throws SQLException {
    for (String guard :
        source.texts(
            """
            SELECT format('TRIGGER IF EXISTS %%I ON %%s', tgname, tgrelid::regclass) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
            WHERE pronamespace = to_regnamespace(?)
            UNION ALL SELECT 'INDEX IF EXISTS ' || indexrelid::regclass FROM (%s) own
            UNION ALL SELECT format('STATISTICS IF EXISTS %%s.%%I', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext
            WHERE stxnamespace = to_regnamespace(?)
            """
                .formatted(INDEXES),
            schema,
            schema,
            schema)) {
      source.execute("SET LOCAL lock_timeout = '2s'; DROP " + guard);
    }
  }

  public void remove(Session source) throws SQLException {
    removeGuards(source);
    source.execute(removal());
  }

  /** The statement that drops the stop's schema, and any of its guards that are left. */
  public String removal() {
    return "DROP SCHEMA IF EXISTS " + schema + " CASCADE";
  }
}
