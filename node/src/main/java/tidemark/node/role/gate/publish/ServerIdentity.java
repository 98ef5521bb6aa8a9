package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import tidemark.node.base.postgres.Session;

/**
 * Tells the server that has an address from another that had it before, and may still be running.
 * Only one server at a time runs in a machine's data directory, so one that is found there has
 * outlived all earlier ones. Only a superuser can read the texts, which are otherwise empty.
 *
 * @param machine its {@code /etc/machine-id}, which a container may lack
 * @param startedMicros when the server was started
 */
record ServerIdentity(String machine, String host, String directory, long startedMicros) {
  static final ServerIdentity UNKNOWN = new ServerIdentity("", "", "", 0);

  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final String STARTED =
      "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8";

  /** The session must be in no transaction. */
  static ServerIdentity of(Session session) throws SQLException {
    long started = session.number(STARTED);
    if (!session.queryBoolean("SELECT current_setting('is_superuser')::bool")) {
      return new ServerIdentity("", "", "", started);
    }
    return new ServerIdentity(
        firstLine(session, "/etc/machine-id"),
        firstLine(session, "/proc/sys/kernel/hostname"),
        session.text("SELECT current_setting('data_directory')"),
        started);
  }

  private static String firstLine(Session session, String file) throws SQLException {
    try {
      return session.text(
          "SELECT coalesce(split_part(pg_read_file(?, 0, 256, true), chr(10), 1), '')", file);
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
      return "";
    }
  }

  /** Two servers that have the same are one, or one has ended before the other began. */
  String key() {
    return machine.isEmpty() && host.isEmpty()
        ? Long.toString(startedMicros)
        : String.join(" ", machine, host, directory);
  }

  /**
   * The host's name proves nothing here, since a container gets a new one when it is made again.
   */
  boolean isKnownToDifferFrom(ServerIdentity other) {
    return differ(machine, other.machine) || differ(directory, other.directory);
  }

  private static boolean differ(String one, String other) {
    return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
  }
}
