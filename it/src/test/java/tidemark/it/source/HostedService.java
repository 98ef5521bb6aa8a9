package tidemark.it.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.regex.Pattern;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * Amazon RDS, as nearly as stock PostgreSQL can model it. The role {@code admin} has the attributes
 * and memberships that RDS documents for its master user, and is no superuser.
 *
 * <p>RDS patches the server so that this role can create event triggers, and replicate with {@code
 * rolreplication} false. Here a proxy hands each {@code CREATE EVENT TRIGGER} to a superuser's
 * function, and {@code pg_roles} hides the attribute. Everything else meets the stock checks.
 */
final class HostedService implements AutoCloseable {
  private static final String ROLES =
      """
      CREATE ROLE rds_superuser IN ROLE pg_monitor, pg_signal_backend, pg_read_all_data, pg_write_all_data;
      CREATE ROLE admin LOGIN CREATEROLE CREATEDB REPLICATION IN ROLE rds_superuser
      """;

  private static final String PLATFORM =
      """
      CREATE FUNCTION pg_catalog.platform_create_event_trigger(caller name, command text) RETURNS void
        LANGUAGE plpgsql SECURITY DEFINER AS $$
      BEGIN
        IF NOT pg_has_role(caller, 'rds_superuser', 'USAGE') THEN
          RAISE insufficient_privilege;
        END IF;
        EXECUTE command;
        UPDATE pg_event_trigger SET evtowner = caller::text::regrole WHERE evtowner = current_user::text::regrole;
      END $$;
      SET allow_system_table_mods = on;
      DO $$ BEGIN
        EXECUTE 'CREATE OR REPLACE VIEW pg_catalog.pg_roles AS '
          || replace(pg_get_viewdef('pg_roles'), 'pg_authid.rolreplication', 'false AS rolreplication');
      END $$
      """;

  private static final Pattern CREATE_EVENT_TRIGGER =
      Pattern.compile("CREATE EVENT TRIGGER [^;\\x00]*");

  private static final String ON_THE_PLATFORM =
      "DO \\$platform\\$ BEGIN PERFORM platform_create_event_trigger(current_user,"
          + " \\$command\\$$0\\$command\\$); END \\$platform\\$";

  private final Database database;
  private final ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  /** Gives the server a database that {@code admin} owns. */
  HostedService(Postgres server) throws IOException {
    server.database("postgres").execute(ROLES, "CREATE DATABASE hosted OWNER admin");
    database = server.database("hosted");
    database.execute(PLATFORM);
    spawn(this::accept);
  }

  /** As the service's own superuser, which customers do not have. */
  Database database() {
    return database;
  }

  /** Runs the statements as a customer's role would. */
  void execute(String role, String statements) {
    new Database(proxy.getLocalPort(), database.name())
        .execute("SET SESSION AUTHORIZATION " + role, statements);
  }

  String uri(String role) {
    return "postgresql://%s@127.0.0.1:%d/%s?sslmode=disable"
        .formatted(role, proxy.getLocalPort(), database.name());
  }

  private void accept() throws IOException {
    while (!proxy.isClosed()) {
      Socket client = proxy.accept();
      Socket server = new Socket(InetAddress.getLoopbackAddress(), database.port());
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      spawn(
          () -> {
            try (client) {
              server.getInputStream().transferTo(client.getOutputStream());
            }
          });
      spawn(
          () -> {
            try (server) {
              forwardRequests(
                  new DataInputStream(client.getInputStream()),
                  new DataOutputStream(new BufferedOutputStream(server.getOutputStream())));
            }
          });
    }
  }

  /** Ends with an exception, when the client goes. */
  private void forwardRequests(DataInputStream in, DataOutputStream out) throws IOException {
    while (!proxy.isClosed()) {
      int type = in.readUnsignedByte();
      // The messages that open a connection have no type: this is the first byte of their length.
      int length = type == 0 ? in.readUnsignedByte() << 16 | in.readUnsignedShort() : in.readInt();
      String body = new String(in.readNBytes(length - 4), ISO_8859_1);
      if (type == 'P' || type == 'Q') {
        body = CREATE_EVENT_TRIGGER.matcher(body).replaceAll(ON_THE_PLATFORM);
      }
      if (type != 0) {
        out.write(type);
      }
      out.writeInt(body.length() + 4);
      out.write(body.getBytes(ISO_8859_1));
      out.flush();
    }
  }

  @FunctionalInterface
  private interface SocketWork {
    void run() throws IOException;
  }

  private static void spawn(SocketWork work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // Either end may go at any time.
              }
            },
            "hosted service");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    proxy.close();
  }
}
