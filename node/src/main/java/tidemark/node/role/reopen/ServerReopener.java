package tidemark.node.role.reopen;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.ddl.RestoredCopy;

/**
 * Vouches for a site's single server while this apply node has no gate.
 *
 * <p>A gate may publish on such a server only while one of the site's apply nodes allows it, which
 * each does while it hears from a gate. A node that no longer does withdraws its permission, and
 * remembers the consistent LSN. So once all have, the highest LSN that they remember is all that
 * readers can have seen. If the server then restarts, they tell it, and it opens if it still has
 * that LSN. Which nodes those are is the server's to say, and not this node's file.
 */
public final class ServerReopener {
  private static final Logger LOG = LoggerFactory.getLogger(ServerReopener.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * How soon a change of the link to the gate is noticed. After a change of gate, publishing waits
   * for that.
   */
  private static final long POLL_MILLIS = 20;

  private static final long PING_NANOS = Duration.ofMillis(200).toNanos();
  private static final long RECONNECT_MILLIS = 200;

  /**
   * Only this session can change the row, so a statement of an earlier one has no effect however
   * late it arrives.
   */
  private static final String OWN_ROW =
      " WHERE pid = pg_backend_pid() AND tidemark.holds_here(since, made_in)";

  private static final String CLAIM =
      "INSERT INTO tidemark_data.site_node VALUES (?, pg_postmaster_start_time(), pg_backend_pid(), false, NULL) ON CONFLICT (node)"
          + " DO UPDATE SET (since, made_in, pid, allows_publishing, published) = (excluded.since, excluded.made_in, excluded.pid, false, NULL)";

  private static final String SERVING =
      "EXISTS (SELECT FROM tidemark.serving WHERE tidemark.holds_here(since, made_in) AND tidemark.kept_its_name(version, witness))";

  /**
   * The lock waits for a publishing statement that has already seen the permission. It holds up no
   * reader.
   */
  private static final String WITHDRAW =
      "BEGIN; LOCK tidemark.consistent IN SHARE MODE; UPDATE tidemark_data.site_node SET allows_publishing = false"
          + OWN_ROW
          + "; COMMIT";

  private static final String REOPEN =
      """
      INSERT INTO tidemark.serving SELECT pg_postmaster_start_time() FROM tidemark.consistent, tidemark_data.shard,
        LATERAL (SELECT count(published), max(published) FROM tidemark_data.site_node
         WHERE node = ANY (site_nodes) AND tidemark.holds_here(since, made_in)) remembered(nodes, published)
      WHERE nodes = cardinality(site_nodes) AND lsn = published AND lsn >= collected AND to_regclass('tidemark.promotion') IS NULL
        AND NOT %s
      RETURNING true
      """
          .formatted(SERVING);

  /** What this node saw when it withdrew its permission, and among which other nodes. */
  private record Remembered(long lsn, String replicator, String siteNodes) {}

  private final Site site;
  private final String self;
  private final BooleanSupplier hasGate;

  /** Forgotten before any permission is given. */
  private volatile Optional<Remembered> remembered = Optional.empty();

  public ServerReopener(Site site, NodeConfig self, BooleanSupplier hasGate) {
    this.site = site;
    this.self = self.name();
    this.hasGate = hasGate;
  }

  /** The gate and the workers report a server that is down, so this does not. */
  public void start(Scope scope) {
    scope.spawnWithRetry(
        new Retry("watching the server of " + site.name()),
        unused -> {
          for (; ; Thread.sleep(RECONNECT_MILLIS)) {
            try (Scope attempt = new Scope()) {
              attempt.runInterruptibly("reopen", () -> watch(attempt));
            } catch (SQLException e) {
              LOG.debug("lost the server of {}", site.name(), e);
            }
          }
        });
  }

  private void watch(Scope scope) throws SQLException, InterruptedException {
    Session session =
        Database.replica(site.copies().get(0).uri())
            .open(scope, "reopen")
            .withNetworkTimeout(TIMEOUT);
    while (!PromotedCheck.isPromoted(session) && !session.hasRelation("tidemark_data.site_node")) {
      Thread.sleep(RECONNECT_MILLIS);
    }
    if (PromotedCheck.isPromoted(session)) {
      return;
    }
    Installation.requireRestored(session);
    new RestoredCopy(session).forbidRowLocks();
    session.call(CLAIM, self);
    boolean allowing = false;
    for (long queriedNanos = System.nanoTime() - PING_NANOS; ; Thread.sleep(POLL_MILLIS)) {
      boolean linked = hasGate.getAsBoolean();
      if (linked == allowing && System.nanoTime() - queriedNanos < PING_NANOS) {
        continue;
      }
      queriedNanos = System.nanoTime();
      if (linked) {
        allow(session, allowing);
      } else if (remembered.isPresent() && new RestoredCopy(session).emptyTables().isEmpty()) {
        vouch(session, remembered.get());
      } else if (allowing || session.queryBoolean("SELECT " + SERVING)) {
        withdraw(session);
      }
      allowing = linked;
    }
  }

  private void allow(Session session, boolean already) throws SQLException {
    remembered = Optional.empty();
    String statement =
        already
            ? "SELECT true FROM tidemark_data.site_node" + OWN_ROW
            : "UPDATE tidemark_data.site_node SET allows_publishing = true, published = NULL"
                + OWN_ROW
                + " RETURNING true";
    if (!session.queryBoolean(statement)) {
      throw new SQLException("another session has taken this node's row", "40001");
    }
  }

  /**
   * Nothing is remembered unless the server is serving, since only then does it have all that was
   * published.
   */
  private void withdraw(Session session) throws SQLException {
    session.execute(WITHDRAW);
    remembered =
        session.first(
            "SELECT lsn, id, site_nodes::text FROM tidemark.consistent, tidemark_data.setup, tidemark_data.shard WHERE "
                + SERVING,
            row -> new Remembered(row.getLong(1), row.getString(2), row.getString(3)));
  }

  /**
   * Tells the server what this node remembers, and opens it if it needs that and all nodes have.
   */
  private void vouch(Session session, Remembered seen) throws SQLException {
    session.call(
        "UPDATE tidemark_data.site_node SET published = ? FROM tidemark_data.setup, tidemark_data.shard"
            + OWN_ROW
            + " AND id = ? AND site_nodes::text = ? AND published IS NULL",
        seen.lsn(),
        seen.replicator(),
        seen.siteNodes());
    if (session.queryBoolean(REOPEN)) {
      LOG.info(
          "site {} has all that was published, and is open for reading without a gate",
          site.name());
    }
  }
}
