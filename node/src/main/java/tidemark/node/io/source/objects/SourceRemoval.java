package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Takes an installation of {@link SourceObjects} off the source, without holding up any of its
 * users.
 */
public final class SourceRemoval {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRemoval.class);
  private static final RateLimitedLog BUSY = new RateLimitedLog(LOG);

  /** The SQLSTATE of the warning in {@code restore-identity.sql}. */
  private static final String IDENTITY_LEFT = "TM005";

  private SourceRemoval() {}

  /** Fails, having changed nothing, if the slot is in use. */
  public static void remove(Session session, String name) throws SQLException {
    withdraw(session, name);
    while (!tryDropping(session, name)) {
      BUSY.warn("waiting for a transaction on the source that has read Tidemark's objects to end");
      session.execute("SELECT pg_sleep(1)");
    }
    session.execute(new SourceCatalog(name).query("remove-cutoff.sql", Map.of()));
  }

  public static void removeEarlier(Session session, String replicator, int attempt)
      throws SQLException {
    for (Matcher name : SourceObjects.all(session)) {
      if (name.group(1).equals(replicator) && Integer.parseInt(name.group(2)) < attempt) {
        WalReaders.terminateWalsender(session, name.group());
        withdraw(session, name.group());
        tryDropping(session, name.group()); // What is left does nothing, and a later call finds it.
      }
    }
  }

  /** For a superuser: ends the slot's reader, and drops the slot and the event triggers. */
  public static void stopWatching(Session session, String name) throws SQLException {
    WalReaders.terminateWalsender(session, name);
    WalReaders.terminateEarlierPhysicalWalsenders(session, name);
    dropSlot(session, name);
    for (String trigger :
        session.texts("SELECT evtname " + SourceObjects.TRIGGERS_OF.formatted(name))) {
      session.execute("DROP EVENT TRIGGER " + Sql.name(trigger));
    }
  }

  /** Its spare copies go first, or a capture would make it again. */
  private static void dropSlot(Session session, String name) throws SQLException {
    WalReaders.endSpares(session, name);
    session.call("SELECT pg_drop_replication_slot(slot_name) " + SourceObjects.SLOT, name);
  }

  private static void withdraw(Session session, String name) throws SQLException {
    dropSlot(session, name);
    // Anyone could make a schema of this name, so we call it only if the owner is a member of our
    // role.
    String ours =
        "FROM pg_proc f JOIN pg_namespace n ON n.oid = pronamespace AND nspowner = proowner"
            + " WHERE nspname = '%s' AND proname = 'withdraw' AND has_function_privilege(f.oid, 'EXECUTE')"
                .formatted(name)
            + " AND pg_has_role(proowner, current_user, 'MEMBER')";
    boolean more = session.queryBoolean("SELECT count(*) > 0 " + ours);
    while (more) {
      more =
          retryUntilLocked(
              session.guardedBy(
                  "SELECT pg_get_object_address('function', '{%s,withdraw}', '{}')".formatted(name),
                  "SELECT 1 / count(*) " + ours),
              "SELECT " + name + ".withdraw()");
      if (!more) {
        awaitRunningDdl(session);
      }
    }
  }

  /**
   * Runs a function that gives up on a table's lock rather than hold up the source, until it can.
   */
  private static boolean retryUntilLocked(Session session, String query) throws SQLException {
    session.execute("SET client_min_messages = warning");
    while (true) {
      try {
        return session
            .first(
                query,
                row -> {
                  for (SQLWarning each = row.getStatement().getWarnings();
                      each != null;
                      each = each.getNextWarning()) {
                    if (IDENTITY_LEFT.equals(each.getSQLState())) {
                      LOG.warn(each.getMessage());
                    }
                  }
                  return row.getBoolean(1);
                })
            .orElse(false);
      } catch (SQLException e) {
        if (!Database.isLockWait(e)) {
          throw e;
        }
        BUSY.warn(
            "waiting for a table on the source to be unlocked, to change its replica identity");
        session.execute("SELECT pg_sleep(1)");
      }
    }
  }

  private static void awaitRunningDdl(Session session) throws SQLException {
    String running = Sql.load(SourceRemoval.class, "running-ddl.sql");
    List<String> earlier = new ArrayList<>(session.texts(running));
    while (!earlier.isEmpty()) {
      BUSY.warn("waiting for DDL on the source to end, to drop the functions of its triggers");
      session.execute("SELECT pg_sleep(0.1)");
      earlier.retainAll(session.texts(running));
    }
  }

  /** A dump keeps the notes locked, and the next must not queue up behind us. */
  private static boolean tryDropping(Session session, String name) throws SQLException {
    try {
      session.execute("BEGIN; SET LOCAL lock_timeout = '200ms'");
      if (!DelegatedInstall.remove(session, name)) {
        session.execute(
            "%s DROP SCHEMA IF EXISTS %s, %<s_notes CASCADE; DROP PUBLICATION IF EXISTS %s"
                .formatted(
                    new SourceCatalog(name).query("silence-triggers.sql", Map.of()),
                    name,
                    String.join(", ", SourceObjects.publications(name))));
      }
      session.execute("COMMIT");
      return true;
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw e;
      }
      session.execute("ROLLBACK");
      return false;
    }
  }
}
