package tidemark.node.io.replica;

import java.sql.SQLException;
import java.time.Duration;
import tidemark.core.log.QueuesId;
import tidemark.core.routing.Shard;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.ReturnWatch;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.site.SiteLayout;

/** One copy's database, as it belongs to one set of queues. */
public final class Replica {
  /** After this long a silence, a connection counts as lost. Tests shorten it. */
  public static final Duration NETWORK_TIMEOUT =
      Duration.ofSeconds(Long.getLong("tidemark.replicaTimeoutSeconds", 120));

  /** Our statements find rows by key. Other plans only look good on tables that seem empty. */
  private static final String PLANS =
      """
      SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off;
      SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off;
      SET enable_memoize = off; SET enable_tidscan = on; SET enable_indexscan = on;
      SET enable_nestloop = on; SET max_parallel_workers_per_gather = 0; SET work_mem = '32MB'
      """;

  /**
   * While the server's WAL is still growing, the backend that begins a new WAL segment fills it
   * with zeros first, and all commits wait. This turns that off. Recycled segments are not
   * affected.
   */
  private static final String SPARSE_WAL =
      "SELECT set_config('wal_init_zero', 'off', false) WHERE has_parameter_privilege('wal_init_zero', 'SET')";

  /**
   * A copy of ours with other queues has an old disk, unless a gate is publishing there. Our own
   * gate's sessions end as soon as they have seen those queues.
   */
  private static final String FED_BY_ANOTHER =
      "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tidemark publish' AND pid <> pg_backend_pid() AND backend_start < now() - interval '3 s' AND "
          + Installation.HAS_OUR_RIGHTS
          + ")";

  private final Config config;
  private final Copy copy;
  private final String replicator;
  private final Database database;
  private final long queues;
  private final boolean onlyCopy;
  private final boolean onlySite;
  private final Site site;

  /** {@code queues} is the id of the queues that the copy's cursors must refer to. */
  public Replica(Config config, Copy copy, String replicator, long queues) {
    this.config = config;
    this.replicator = replicator;
    this.copy = copy;
    this.queues = queues;
    database = Database.replica(copy.uri());
    onlyCopy = config.copies().size() == 1;
    onlySite = config.sites().size() == 1;
    site = config.site(copy.site());
  }

  public Session openForKeys(Scope scope, String purpose)
      throws SQLException, CopyNotBuiltException {
    Session session = openAsOwner(scope, purpose).withNetworkTimeout(NETWORK_TIMEOUT);
    session.execute(PLANS);
    session.execute(SPARSE_WAL);
    return session;
  }

  public Session open(Scope scope, String purpose) throws SQLException, CopyNotBuiltException {
    Session session = database.open(scope, purpose);
    boolean installed = Installation.exists(session);
    Installation.requireRestored(session);
    if (installed) {
      Installation.requireReadable(session, "setup");
    }
    if (installed
        && session.queryBoolean(
            "SELECT queues = ? AND place = ? FROM tidemark_data.setup", queues, copy.place())) {
      return session;
    }
    if (PromotedCheck.isPromoted(session)
        && !SwitchoverRecord.isSuperseded(session, database.uri(), config)) {
      PromotedCheck.refuse(
          session, database.uri(), onlySite && PromotedPeers.closeHeadsBeside(copy, site));
    }
    if (onlyCopy
        && installed
        && session.queryBoolean(
            // After "resync --all", whoever still works on the old queues is about to start again.
            "SELECT ? NOT IN (queues, previous_queues) AND (id <> ? OR "
                + FED_BY_ANOTHER
                + ") FROM tidemark_data.setup, tidemark_data.full_resync",
            queues,
            replicator)) {
      if (session.queryBoolean(
          "SELECT id = ? AND queues & ? = ? FROM tidemark_data.setup",
          replicator,
          QueuesId.LINEAGE_BITS,
          QueuesId.lineage(queues))) {
        throw new SQLException("the copy has gone on to the queues of a replan", "40001");
      }
      throw new ConfigException(
          "the replica is not the one that these queues were set up for",
          database.uri() + " has been set up or taken over by another Tidemark.",
          "Check the replica's URI. An empty database in its place is filled from the source.");
    }
    throw new CopyNotBuiltException(
        copy, installed && Installation.wasEmptiedWithAllShards(session));
  }

  /** For a session that changes the copy's tables. */
  public Session openAsOwner(Scope scope, String purpose)
      throws SQLException, CopyNotBuiltException {
    Session session = open(scope, purpose);
    Layouts.require(copy, session);
    layout().admit(session);
    return session;
  }

  /** {@code work} is what the session does there, such as "applying to". */
  public ReturnWatch watchForReturn(Scope scope, String work, Session session) {
    return new ReturnWatch(scope, work + " " + copy.name(), session, copy.uri());
  }

  public SiteLayout layout() {
    return Layouts.of(copy);
  }

  public Shard shard() {
    return copy.shard();
  }

  public long queues() {
    return queues;
  }
}
