package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** Keeps the passwords in a head's user mappings the same as those in the password file. */
public final class ShardPasswords {
  private static final Logger LOG = LoggerFactory.getLogger(ShardPasswords.class);
  private static final Map<String, String> TIMEOUT = Map.of("socketTimeout", "10");

  private final DatabaseUri head;
  private final Map<Copy, Map<String, String>> known = new HashMap<>();

  /** Call it before the head is pointed at the copies. */
  public ShardPasswords(DatabaseUri head, List<Copy> copies) {
    this.head = head;
    copies.forEach(copy -> known.put(copy, copy.uri().keywordsWithPassword()));
  }

  /** The file may be changed before the role is, so the old password stays until the new works. */
  public void passOnChanges(long gateToken) {
    for (Copy copy : List.copyOf(known.keySet())) {
      Map<String, String> now = copy.uri().keywordsWithPassword();
      if (!now.equals(known.get(copy))) {
        known.put(copy, Map.of()); // The head may be pointed at the copy with this one meanwhile.
        try (Scope scope = new Scope()) {
          Database.replica(copy.uri()).open(scope, "probe", TIMEOUT);
          passOn(new Database("head", head).open(scope, "head", TIMEOUT), copy, gateToken);
          known.put(copy, now);
        } catch (SQLException e) {
          LOG.debug("the head has yet to get the new password of {}", copy.name(), e);
        }
      }
    }
  }

  /** The row's lock keeps the head from being pointed at another copy meanwhile. */
  private static void passOn(Session session, Copy copy, long gateToken) throws SQLException {
    session.execute("BEGIN");
    session.call("SELECT FROM tidemark.consistent WHERE gate_token = ? FOR UPDATE", gateToken);
    if (!session.queryBoolean("SELECT gate_token = ? FROM tidemark.consistent", gateToken)) {
      throw new SQLException("this gate is not the head's", "40001");
    }
    for (Map.Entry<String, Map<String, String>> server :
        ForeignServer.allOptions(session).entrySet()) {
      if (server.getKey().startsWith("tidemark_")
          && ForeignServer.hasAddressOf(copy, server.getValue())) {
        new ForeignServer(session, server.getKey()).pointAt(copy);
      }
    }
    session.execute("COMMIT");
  }
}
