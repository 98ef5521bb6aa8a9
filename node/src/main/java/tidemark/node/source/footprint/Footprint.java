package tidemark.node.source.footprint;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.node.Complaint;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/**
 * All that Tidemark puts on a source: a slot, a publication, and a schema with the function of four
 * event triggers; and the replica identity of tables that had none. They share one name, which
 * holds the number of the attempt at copying, so that a deposed attempt can never remove what its
 * successor made.
 */
public final class Footprint {
  private static final Pattern NAME = Pattern.compile("tidemark_([0-9a-f]{12})_(\\d+)");

  private static final Complaint BUSY = new Complaint(LoggerFactory.getLogger(Footprint.class));

  private static final String PURPOSE = "Tidemark's watch on schema changes, for ";

  /**
   * A footprint as it is now.
   *
   * @param replica the address that it was made for; empty if that is no longer known
   * @param objects what it consists of, in words
   */
  public record Found(
      String name, String replicator, String replica, boolean inUse, List<String> objects) {
    public boolean isFor(DatabaseUri uri) {
      return replica.equals(place(uri));
    }
  }

  private Footprint() {}

  public static String name(String replicator, int attempt) {
    return "tidemark_" + replicator + "_" + attempt;
  }

  /** Installs all but the slot, which must come last so that its snapshot sees the rest. */
  public static void install(
      Session session, String name, SourceCatalog catalog, DatabaseUri replica)
      throws SQLException {
    if (isSuperuser(session)) {
      session.execute("BEGIN;\n" + script(name, purpose(replica), catalog) + "\nCOMMIT");
    } else {
      delegation(session, catalog).install(session, name, purpose(replica));
    }
    for (long table : catalog.unidentified(session)) {
      persist(session, "SELECT true FROM %s.admit(%d::oid)".formatted(name, table));
    }
  }

  /** What {@link #install} and the making of the slot come to, for an operator to read. */
  public static String preview(
      Session session, String name, SourceCatalog catalog, DatabaseUri replica)
      throws SQLException {
    StringBuilder script = new StringBuilder("BEGIN;\n");
    script.append(script(name, purpose(replica), catalog)).append("COMMIT;\n\n");
    for (long table : catalog.unidentified(session)) {
      String shown = session.text("SELECT ?::oid::regclass", table);
      script.append(
          "SELECT %s.admit(%s::regclass); -- Gives it a replica identity.\n"
              .formatted(name, Sql.literal(shown)));
    }
    return script
        + "SELECT pg_create_logical_replication_slot('%s', 'pgoutput');\n".formatted(name);
  }

  /**
   * Runs a function that gives up on a table's lock rather than hold up the source, until it can.
   */
  private static boolean persist(Session session, String query) throws SQLException {
    while (true) {
      try {
        return session.holds(query);
      } catch (SQLException e) {
        if (!Database.isLockWait(e)) {
          throw e;
        }
        BUSY.warn("waiting for a table on the source to be free, to change its replica identity");
        session.execute("SELECT pg_sleep(1)");
      }
    }
  }

  /** Why this session could not install a footprint and read the tables. */
  public static List<Problem> missingRights(Session session, SourceCatalog catalog)
      throws SQLException {
    return isSuperuser(session)
        ? List.of()
        : session.problems(
            catalog.query("check-role.sql", Map.of()), delegation(session, catalog).schema());
  }

  private static Delegation delegation(Session session, SourceCatalog catalog) throws SQLException {
    return new Delegation(session.text("SELECT current_user"), catalog);
  }

  private static boolean isSuperuser(Session session) throws SQLException {
    return session.holds("SELECT current_setting('is_superuser')::bool");
  }

  static String script(String name, String purpose, SourceCatalog catalog) {
    Map<String, String> named = Map.of("name", name);
    Map<String, String> values = new HashMap<>(named);
    values.put("spelling", Database.SPELLING_CLAUSES);
    values.put("purpose", Sql.literal(purpose));
    values.put("secret", catalog.query("secret.sql", named));
    values.put("report", Sql.literal(catalog.report(name)));
    for (String function :
        List.of("announce", "recopy", "watch", "unpublish", "admit", "withdraw", "publish")) {
      values.put(function, Sql.literal(catalog.query(function + ".sql", named)));
    }
    return catalog.query("install.sql", values);
  }

  public static boolean isWatching(Session session, String name) throws SQLException {
    return session.holds(
        "SELECT count(*) = 3 FROM pg_event_trigger"
            + " WHERE evtenabled = 'A' AND evtfoid = to_regproc(? || '.watch')",
        name);
  }

  /** All footprints in the database, whoever made them, and however little is left of them. */
  public static List<Found> find(Session session) throws SQLException {
    String query = Sql.load(Footprint.class, "footprint.sql");
    List<Found> found = new ArrayList<>();
    for (Matcher name : all(session)) {
      found.addAll(
          session.list(
              query,
              row ->
                  new Found(
                      name.group(),
                      name.group(1),
                      row.getString(1).replaceFirst("^" + PURPOSE, ""),
                      row.getBoolean(2),
                      List.of((String[]) row.getArray(3).getArray())),
              name.group()));
    }
    return found;
  }

  /**
   * Whether the slot that was made at this LSN is here, or the footprint of a later attempt, which
   * asked this before it began. An image from before the slot was finished has neither.
   */
  public static boolean reaches(Session session, String slot, Lsn lsn) throws SQLException {
    Matcher made = NAME.matcher(slot);
    if (!made.matches()) {
      return false;
    }
    return all(session).stream()
            .filter(name -> name.group(1).equals(made.group(1)))
            .anyMatch(name -> Integer.parseInt(name.group(2)) > Integer.parseInt(made.group(2)))
        || session.holds(
            "SELECT confirmed_flush_lsn = ?::pg_lsn FROM pg_replication_slots WHERE slot_name = ?",
            lsn.toString(),
            slot);
  }

  public static void removeEarlier(Session session, String replicator, int attempt)
      throws SQLException {
    for (Matcher name : all(session)) {
      if (name.group(1).equals(replicator) && Integer.parseInt(name.group(2)) < attempt) {
        evict(session, name.group());
        remove(session, name.group());
      }
    }
  }

  /** Fails, having changed nothing, if the slot is in use. */
  public static void remove(Session session, String name) throws SQLException {
    session.call(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        name);
    // Anyone could make a schema of this name, so only a superuser's function is trusted.
    boolean more =
        session.holds(
            "SELECT rolsuper FROM pg_proc f JOIN pg_roles r ON r.oid = proowner"
                + " JOIN pg_namespace n ON n.oid = pronamespace AND nspowner = proowner"
                + " WHERE nspname = ? AND proname = 'withdraw' AND has_function_privilege(f.oid, 'EXECUTE')",
            name);
    while (more) {
      more = persist(session, "SELECT " + name + ".withdraw()");
    }
    if (isSuperuser(session)) {
      session.execute(
          "DROP SCHEMA IF EXISTS %1$s CASCADE; DROP PUBLICATION IF EXISTS %1$s".formatted(name));
    } else {
      Delegation.remove(session, name);
    }
  }

  /**
   * Ends the walsender that holds the slot: a dead or paused reader's would linger. One whose
   * socket is full hangs while it sends its last error, until it is told a second time.
   */
  public static void evict(Session session, String name) throws SQLException {
    for (int patienceMillis : new int[] {200, 5000}) {
      session.call(
          "SELECT pg_terminate_backend(active_pid, ?) FROM pg_replication_slots"
              + " WHERE slot_name = ? AND active",
          patienceMillis,
          name);
    }
  }

  private static List<Matcher> all(Session session) throws SQLException {
    return session
        .texts(
            "SELECT nspname FROM pg_namespace UNION SELECT pubname FROM pg_publication UNION"
                + " SELECT slot_name FROM pg_replication_slots WHERE database = current_database()")
        .stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .toList();
  }

  private static String purpose(DatabaseUri replica) {
    return PURPOSE + place(replica);
  }

  private static String place(DatabaseUri replica) {
    return replica.address() + "/" + replica.database();
  }
}
