package tidemark.node.role.gate.publish;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tidemark.core.controller.QueueCursors;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.Shard;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.ClonedReplicaCheck;
import tidemark.node.io.definitions.RoleSet;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.ddl.RestoredCopy;
import tidemark.node.io.replica.follow.BulkFollower;
import tidemark.node.io.replica.follow.DefinitionFollower;
import tidemark.node.io.replica.follow.RoleDelivery;
import tidemark.node.io.replica.follow.SingleServer;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.ddl.CopyMigrator;
import tidemark.node.io.replica.versions.head.ForeignServer;
import tidemark.node.io.replica.versions.head.SchemaMarker;

/** The connection that moves the consistent LSN. Each of its commits waits for the disk. */
public final class PublishSession {
  private static final String CURSOR =
      ", ARRAY(SELECT (SELECT %s FROM tidemark_data.channel WHERE channel = own ORDER BY applied_lsn DESC, commits DESC LIMIT 1) FROM unnest(?::int4[]) own)";

  /**
   * Whether one of the site's own apply nodes allows publishing, if it has any. They vouch for the
   * server while none does. The server keeps their list, since the nodes' files may differ.
   */
  private static final String ALLOWED = allowedBy("site_nodes");

  /** New queues begin the epochs again. The lock waits for a transaction that is doing so. */
  private static final String SAME_QUEUES =
      "EXISTS (SELECT FROM tidemark_data.setup WHERE queues = ? FOR SHARE)";

  private static final int PERMISSION_POLLS = 50;
  private static final String PUBLISH = statement("publish.sql", "");
  private static final String CURSORS = CURSOR.formatted("frames") + CURSOR.formatted("bytes");
  private static final String CHECKPOINT = statement("publish.sql", CURSORS);
  private static final String OBSERVE = statement("observe.sql", "");
  private static final String OBSERVE_CURSORS = statement("observe.sql", CURSORS);

  private static final String REVEAL =
      Sql.template(PublishSession.class, "reveal.sql", Map.of("allowed", ALLOWED));

  /** The consistent LSN, and how far each channel has durably got in its queue. */
  public record Checkpoint(TimedLsn consistent, QueueCursors cursors) {}

  private final Session session;
  private final RoleDelivery roles;

  private final Consumer<CatalogVersions.Entry> catalogs;
  private final long queues;
  private final int[] channels;
  private final Site site;
  private final BulkFollower bulk;
  private final long copiesOfShard;
  private Optional<SingleServer> definitions = Optional.empty();
  private int gateTerm;
  private boolean needsPermission;
  private boolean onlyObserves;
  private long catalogNumber = -1;
  private TimedLsn shown = TimedLsn.ZERO;
  private Lsn lastWhole = Lsn.ZERO;
  private long quarantineFingerprint = Long.MIN_VALUE;
  private List<QuarantinedRelation> quarantined = List.of();
  private Consumer<List<QuarantinedRelation>> quarantineListener = unused -> {};
  private Optional<Consumer<SchemaMarker>> markerListener = Optional.empty();

  /** {@code catalogs} is given the catalog at a consistent LSN before that LSN is returned. */
  public PublishSession(
      Scope scope,
      Replica replica,
      Site site,
      List<Integer> channels,
      Consumer<CatalogVersions.Entry> catalogs)
      throws SQLException, CopyNotBuiltException {
    this.catalogs = catalogs;
    this.site = site;
    this.channels = channels.stream().mapToInt(Integer::intValue).toArray();
    copiesOfShard =
        site.copies().stream().filter(copy -> copy.shard().equals(replica.shard())).count();
    queues = replica.queues();
    session = replica.openForKeys(scope, "publish");
    bulk = new BulkFollower(scope, inner -> replica.openForKeys(inner, "publish"));
    roles = new RoleDelivery(session, "tidemark_data.setup");
    // A dump that was restored into a younger server has a writer that no snapshot would see.
    session.execute(
        "UPDATE tidemark.consistent SET writer = pg_current_xact_id() WHERE writer > pg_snapshot_xmax(pg_current_snapshot())");
    session.call("DELETE FROM tidemark_data.shard_is_current WHERE copies <> ?", copiesOfShard);
  }

  void recordLocation(DatabaseUri uri) throws SQLException {
    ClonedReplicaCheck.recordLocation(session, uri);
  }

  /** Comes before the copy is opened; see {@link RestoredCopy}. */
  void closeTablesThatARestoreLeftEmpty(RoutingPlan plan, Shard shard) throws SQLException {
    Installation.requireRestored(session); // This session may be older than the restore.
    new RestoredCopy(session)
        .closeEmptyTables(table -> plan.slicesOf(table).stream().anyMatch(shard::holds));
  }

  void forbidRowLocks() throws SQLException {
    new RestoredCopy(session).forbidRowLocks();
  }

  /**
   * From the next proposal on, the copy takes none from gates of earlier terms. A session without a
   * term only reads, once any gate has published.
   */
  public void setGateTerm(int term) {
    gateTerm = term;
  }

  /**
   * For a single server: if its site has apply nodes of its own, it publishes and opens only while
   * one of them allows it. Their list changes only with the same permission, or the former nodes
   * could vouch for an LSN that has been passed.
   *
   * @param recorded the nodes that the site had last, on this disk or on another that may come back
   */
  public void requirePermission(List<String> siteNodes, List<String> recorded) throws SQLException {
    needsPermission = true;
    Object names = siteNodes.toArray(String[]::new);
    List<String> former = recorded.equals(siteNodes) ? List.of() : recorded;
    Object formerNames = former.toArray(String[]::new);
    String same =
        "SELECT site_nodes IS NOT DISTINCT FROM nullif(?::text[], '{}') FROM tidemark_data.shard";
    if (former.isEmpty() && session.queryBoolean(same, names)) {
      return;
    }
    String change =
        "UPDATE tidemark_data.shard SET site_nodes = nullif(?::text[], '{}') FROM (SELECT ?::text[]) recorded(former)"
            + " WHERE site_nodes = '{}' OR %s AND %s RETURNING true"
                .formatted(ALLOWED, allowedBy("former"));
    for (int poll = 0; poll < PERMISSION_POLLS; poll++) {
      // The lock is that of a publishing statement, for which a node waits when it withdraws.
      session.execute("BEGIN; LOCK tidemark.consistent IN ROW EXCLUSIVE MODE");
      boolean changed = session.queryBoolean(change, names, formerNames);
      session.execute("COMMIT");
      if (changed) {
        return;
      }
      session.execute("SELECT pg_sleep(0.02)");
    }
    throw new SQLException(
        "the file names other apply nodes for the site than %s, and none of those is connected to both the server and the gate;"
                .formatted(
                    session.texts(
                        "SELECT DISTINCT unnest(site_nodes || ?::text[]) FROM tidemark_data.shard ORDER BY 1",
                        formerNames))
            + " once they are stopped or have the new file, run on the server: UPDATE tidemark_data.shard SET site_nodes = '{}'",
        "40001");
  }

  private static String allowedBy(String nodes) {
    return ("(SELECT coalesce(cardinality(%1$s), 0) = 0 OR EXISTS (SELECT FROM"
            + " tidemark_data.site_node WHERE node = ANY (%1$s) AND allows_publishing AND"
            + " tidemark.holds_here(since, made_in)) FROM tidemark_data.shard)")
        .formatted(nodes);
  }

  /**
   * Whether readers see an LSN only after {@link #reveal}. Behind a head, the head decides that.
   */
  private boolean withholds() {
    return site.waitsForClosedTables() && site.heads().isEmpty();
  }

  /** A site that does not wait for closed tables may have done so until now. */
  public void showDeferredViews(ReaderEviction eviction) throws SQLException {
    if (!site.waitsForClosedTables()) {
      CopyMigrator.showDeferredViews(session, !site.heads().isEmpty(), eviction);
    }
  }

  /** For a single server: the source's definitions change with each LSN that readers get. */
  DefinitionFollower followDefinitions(ReaderEviction eviction) throws SQLException {
    definitions = Optional.of(new SingleServer(session, eviction, bulk, queues, gateTerm));
    return definitions.get().follower();
  }

  /** From now on the copy gets these before each LSN, and while there is none to publish. */
  void takeRolesFrom(Supplier<RoleSet> latest) {
    roles.takeFrom(latest);
  }

  private <T> Optional<T> withDefinitions(DefinitionFollower.Publication<T> statement)
      throws SQLException {
    roles.deliver();
    return definitions.isPresent() ? definitions.get().publish(statement, roles) : statement.run();
  }

  /**
   * For a site whose apply node publishes by its commits, once this session has stored its term.
   * From now on a proposal only delivers the roles, and reads where the server stands.
   */
  void leavePublishingToCommits() {
    onlyObserves = true;
  }

  /** Returns the LSN that readers now see. */
  public TimedLsn reveal(TimedLsn whole) throws SQLException {
    if (onlyObserves) {
      return publish(PublishProposal.NONE);
    }
    return withDefinitions(
            () ->
                session.first(
                    REVEAL,
                    Session::timedLsn,
                    whole.lsn().bits(),
                    whole.micros(),
                    gateTerm,
                    !needsPermission))
        .orElseThrow(() -> new SQLException("the replica is being rebuilt", "40001"));
  }

  /** Returns how far all channels are durably applied. */
  public TimedLsn publish(PublishProposal proposal) throws SQLException {
    return publish(proposal, false);
  }

  /** See {@link tidemark.core.controller.CopyAction.Publish}. */
  TimedLsn publish(PublishProposal proposal, boolean reveal) throws SQLException {
    return withDefinitions(
            () ->
                onlyObserves
                    ? session.first(OBSERVE, this::published, queues)
                    : session.first(PUBLISH, this::published, parameters(proposal, reveal)))
        .orElseThrow(PublishSession::unpublishable);
  }

  /** Publishes, and also returns the cursors, which costs more with many channels. */
  public Checkpoint checkpoint(PublishProposal proposal, boolean reveal) throws SQLException {
    return withDefinitions(
            () ->
                session.first(
                    onlyObserves ? OBSERVE_CURSORS : CHECKPOINT,
                    row ->
                        new Checkpoint(
                            published(row), new QueueCursors(numbers(row, 8), numbers(row, 9))),
                    onlyObserves
                        ? new Object[] {channels, channels, queues}
                        : parameters(proposal, reveal, channels, channels)))
        .orElseThrow(PublishSession::unpublishable);
  }

  /** What the server showed its readers after the last proposal. */
  TimedLsn shown() {
    return shown;
  }

  /** {@code listener} is told of a change before any LSN that it affects is returned. */
  public void watchQuarantine(Consumer<List<QuarantinedRelation>> listener) {
    quarantineListener = listener;
  }

  /**
   * Has the copy keep a marker of its schema. {@code listener} hears of each before an LSN that
   * needs it is returned.
   */
  public void keepSchemaMarker(Consumer<SchemaMarker> listener) {
    markerListener = Optional.of(listener);
  }

  /**
   * Whether {@link #markCurrent} has been called since the server started, the copy was last built,
   * and its shard last gained or lost a copy in the file.
   */
  public boolean isCurrent() throws SQLException {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM %s WHERE %s)".formatted(currentMark(), markHolds()));
  }

  /** Keeps a single server's mark valid if its database is altered, as by a {@code GRANT}. */
  public void renewMark() throws SQLException {
    session.call(
        "UPDATE tidemark.serving SET version = DEFAULT, witness = DEFAULT"
            + " WHERE (version <> tidemark.database_version() OR witness <> pg_backend_pid()) AND "
            + markHolds());
  }

  /** See {@link tidemark.core.controller.CopyEvent.Connected}. */
  public Lsn unwaited() throws SQLException {
    return new Lsn(session.number("SELECT unwaited_lsn FROM tidemark.consistent"));
  }

  public void raiseUnwaited(Lsn lsn) throws SQLException {
    new Installation(session).raiseUnwaited(lsn);
  }

  public Lsn floor() throws SQLException {
    return new Installation(session).floor();
  }

  public Lsn rebuiltAt() throws SQLException {
    return new Installation(session).rebuiltAt();
  }

  /**
   * Records that the copy has all that its site has published. On a single server, that lets
   * readers in.
   */
  public void markCurrent() throws SQLException {
    roles.deliver();
    if (definitions.isPresent()) {
      definitions.get().followAll();
    }
    String statement =
        "WITH old AS (DELETE FROM %1$s WHERE NOT (%4$s)) INSERT INTO %1$s SELECT pg_postmaster_start_time()%3$s WHERE ? OR %2$s RETURNING true"
            .formatted(
                currentMark(),
                ALLOWED,
                site.heads().isEmpty() ? "" : ", " + copiesOfShard,
                markHolds());
    for (int poll = 0; !session.queryBoolean(statement, !needsPermission); poll++) {
      if (poll == PERMISSION_POLLS) {
        throw new SQLException(
            "no apply node of the site is connected to both the server and the gate", "40001");
      }
      session.execute("SELECT pg_sleep(0.02)");
    }
  }

  /** On a single server, that shuts new readers out. */
  public void unmarkCurrent() throws SQLException {
    session.execute("DELETE FROM " + currentMark());
  }

  /**
   * Makes the copy refuse heads with earlier fencing tokens, and terminates their open sessions: a
   * frozen head's snapshots would keep old rows forever. Returns the copy's token, which may be
   * higher still.
   *
   * @param hasOwnNodes whether the site has apply nodes of its own, which may reopen an only head
   */
  public long fence(long epoch, boolean hasOwnNodes) throws SQLException {
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            + " AND "
            + ForeignServer.READERS_SESSIONS
            + " AND xact_start < now() - interval '500 ms' AND (SELECT fence FROM tidemark_data.shard) < ? AND "
            + SAME_QUEUES,
        epoch,
        queues);
    boolean only = site.heads().size() == 1;
    return session
        .first(
            "UPDATE tidemark_data.shard SET fence = greatest(fence, ?), fenced_at_start ="
                + " pg_postmaster_start_time(), fenced_in = tidemark.incarnation(), (only_head,"
                + " reopens) = (SELECT CASE WHEN late THEN only_head ELSE ? END, CASE WHEN late"
                + " THEN reopens ELSE ? END FROM (SELECT fence > ? OR (SELECT gate_term > ? FROM"
                + " tidemark.consistent)) ours(late)) WHERE "
                + SAME_QUEUES
                + " RETURNING fence",
            row -> row.getLong(1),
            epoch,
            only ? Json.write(EndlessLease.of(site.heads().get(0), site)) : null,
            only && hasOwnNodes ? site.heads().get(0).location() : null,
            epoch,
            gateTerm,
            queues)
        .orElseThrow(() -> new SQLException("the copy now belongs to other queues", "40001"));
  }

  long storedFence() throws SQLException {
    return session.number("SELECT fence FROM tidemark_data.shard");
  }

  int unreservedConnections() throws SQLException {
    return (int)
        session.number(
            "SELECT current_setting('max_connections')::int -"
                + " current_setting('superuser_reserved_connections')::int -"
                + " coalesce(current_setting('reserved_connections', true)::int, 0)");
  }

  Session session() {
    return session;
  }

  public void ping() throws SQLException {
    roles.deliver();
    session.ping();
  }

  private String markHolds() {
    return "tidemark.holds_here(since, made_in)"
        + (site.heads().isEmpty() ? " AND tidemark.kept_its_name(version, witness)" : "");
  }

  private String currentMark() {
    return site.heads().isEmpty() ? "tidemark.serving" : "tidemark_data.shard_is_current";
  }

  private Object[] parameters(PublishProposal proposal, boolean reveal, Object... more) {
    List<PublishProposal.Demand> demands = proposal.demands();
    return Stream.concat(
            Stream.of(
                proposal.to().lsn().bits(),
                proposal.to().micros(),
                proposal.from().bits(),
                site.waitsForClosedTables(),
                withholds(),
                gateTerm,
                queues,
                !needsPermission,
                reveal,
                catalogNumber,
                quarantineFingerprint,
                demands.stream().mapToInt(PublishProposal.Demand::channel).toArray(),
                demands.stream().mapToLong(demand -> demand.applied().bits()).toArray()),
            Arrays.stream(more))
        .toArray();
  }

  private TimedLsn published(ResultSet row) throws SQLException {
    if (gateTerm > 0 && row.getInt("gate_term") > gateTerm) {
      throw new SQLException(
          "another gate has taken this copy over (its term is %d, and this gate's %d)"
              .formatted(row.getInt("gate_term"), gateTerm),
          "40001");
    }
    TimedLsn consistent = Session.timedLsn(row);
    shown = new TimedLsn(new Lsn(row.getLong("shown_lsn")), row.getLong("shown_micros"));
    boolean catalogChanged = row.getLong(3) != catalogNumber;
    boolean quarantineChanged = row.getLong("quarantine") != quarantineFingerprint;
    catalogNumber = row.getLong(3);
    quarantineFingerprint = row.getLong("quarantine");
    CatalogVersions catalogVersions = new CatalogVersions(session);
    // The rest of its transaction may attach a new table to a parent, for which the site waits.
    if (quarantineChanged
        || (catalogChanged && quarantined.stream().anyMatch(QuarantinedRelation::isNew))) {
      quarantined = new LastWholeRows(session).quarantined();
      quarantineListener.accept(quarantined);
    }
    if (site.waitsForClosedTables() && (catalogChanged || quarantineChanged)) {
      Lsn whole = catalogVersions.lastWhole(consistent).lsn();
      if (!whole.equals(consistent.lsn()) && !whole.equals(lastWhole)) {
        lastWhole = whole; // The site stops there, though this copy may have passed over it.
        catalogs.accept(catalogVersions.at(whole).ofSource());
      }
    }
    if (catalogChanged) {
      CatalogVersions.Entry latest = catalogVersions.at(consistent.lsn());
      if (site.waitsForClosedTables() && !site.heads().isEmpty() && latest.since().bits() > 0) {
        // If the head cannot create the latest, the site stops just before it.
        catalogs.accept(catalogVersions.at(new Lsn(latest.since().bits() - 1)).ofSource());
      }
      catalogs.accept(latest.ofSource());
    }
    if (markerListener.isPresent() && (catalogChanged || quarantineChanged)) {
      // A waiting site has no views after its last whole LSN, and a new copy none before its floor.
      TimedLsn viewed =
          site.waitsForClosedTables() ? catalogVersions.lastWhole(consistent) : consistent;
      CatalogVersions.Entry held = catalogVersions.at(viewed.lsn().max(floor()));
      markerListener.get().accept(SchemaMarker.ensure(session, held.source(), held.since()));
    }
    return consistent;
  }

  private static SQLException unpublishable() {
    return new SQLException(
        "the copy is being rebuilt, or is still held as a site that waits", "40001");
  }

  private static String statement(String file, String cursors) {
    return Sql.template(
        PublishSession.class,
        file,
        Map.of("allowed", ALLOWED, "cursors", cursors, "quarantine", QuarantineTable.FINGERPRINT));
  }

  private static List<Long> numbers(ResultSet row, int column) throws SQLException {
    return List.of((Long[]) row.getArray(column).getArray());
  }
}
