package tidemark.node.io.keeper;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.keeper.CommitRule;
import tidemark.core.keeper.Keeper;
import tidemark.core.keeper.UnvouchedSessions;
import tidemark.core.keeper.WalHistory;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.source.MessageSignature;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TimelineHistory;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.io.source.physical.CatalogReader;

/** A keeper's questions to the source. */
public record KeeperSession(Session session) {
  private static final String RULE = Sql.load(KeeperSession.class, "commit-rule.sql");

  /**
   * Those of any replicator in this database, since a first sync has not said yet which is ours.
   */
  private static final String LOWEST_RESTART =
      """
      SELECT coalesce(min(restart_lsn), pg_current_wal_flush_lsn())::text FROM pg_replication_slots
      WHERE database = current_database() AND slot_name ~ '^tidemark_[0-9a-f]{12}_[0-9]+$'""";

  private static final String LOGINS =
      """
      SELECT pid, usesysid FROM pg_stat_activity
      WHERE datname = current_database() AND usesysid IS NOT NULL
        AND (usename = session_user AND application_name ^@ 'tidemark') IS NOT TRUE ORDER BY pid""";

  private static final String CHANGES = Sql.load(KeeperSession.class, "setting-changes.sql");

  /** With an XID it ends in a commit record, which has the WAL writer flush that far. */
  private static final String INSERTED =
      "SELECT pg_current_wal_insert_lsn()::text, pg_current_xact_id()";

  private static final String SLOT =
      """
      SELECT restart_lsn::text, confirmed_flush_lsn::text FROM pg_replication_slots
      WHERE slot_name = ? AND database = current_database()
        AND restart_lsn IS NOT NULL AND confirmed_flush_lsn IS NOT NULL""";

  /**
   * Changes when a published table gets a type that no other has, or loses the last such column.
   */
  private static final String TYPES =
      """
      SELECT coalesce(md5(array_agg(DISTINCT atttypid)::text), '') FROM pg_attribute
      WHERE attnum > 0 AND NOT attisdropped AND attrelid IN (
        SELECT prrelid FROM pg_publication_rel UNION ALL SELECT oid FROM pg_class WHERE relkind = 'c')""";

  /**
   * Needs a replication connection.
   *
   * @param slot the one whose WAL the keeper has kept; may be empty
   */
  public Keeper.Source examine(String slot) throws SQLException {
    Lsn needed = lowestRestart();
    List<WalHistory.Timeline> timelines = timelinesOf(identify());
    return new Keeper.Source(
        new WalHistory(system(), timelines),
        started(),
        session.lsn("SELECT pg_current_wal_flush_lsn()::text"),
        slot(slot),
        needed,
        SourceObjects.hasSuccessorOf(session, slot));
  }

  /**
   * The same without SQL, which can see neither the slots nor the database's OID.
   *
   * @param kept the history of the kept WAL
   */
  public Keeper.Source examineBlindly(WalHistory kept) throws SQLException {
    Identity server = identify();
    String prefix = server.id() + "/";
    return new Keeper.Source(
        new WalHistory(
            kept.system().startsWith(prefix) ? kept.system() : prefix, timelinesOf(server)),
        "",
        server.flushed(),
        Optional.empty(),
        server.flushed(),
        false);
  }

  private record Identity(String id, int timeline, Lsn flushed) {}

  /** SQL shows the system identifier with a sign. */
  private Identity identify() throws SQLException {
    return session
        .first(
            "IDENTIFY_SYSTEM",
            row ->
                new Identity(
                    Long.toString(Long.parseUnsignedLong(row.getString(1))),
                    row.getInt(2),
                    Lsn.parse(row.getString(3))))
        .orElseThrow();
  }

  private List<WalHistory.Timeline> timelinesOf(Identity server) throws SQLException {
    return TimelineHistory.read(session, server.timeline()).branches().stream()
        .map(branch -> new WalHistory.Timeline(branch.timeline(), branch.begin()))
        .toList();
  }

  public Lsn lowestRestart() throws SQLException {
    return session.lsn(LOWEST_RESTART);
  }

  /** As {@link Source.Slot#system}. */
  public String system() throws SQLException {
    return Source.system(session);
  }

  /** As {@link Source.Incarnation#started}. */
  public String started() throws SQLException {
    return session.text("SELECT pg_postmaster_start_time()::text");
  }

  /**
   * With the sessions that still have a setting of the {@code former} rule, or may have one that
   * the keeper has missed. Those that have ended may have left commits that are not flushed yet.
   *
   * @param hasWatched as for {@link UnvouchedSessions#suspectsAll}, given a digest of the settings
   */
  public CommitRule ruleAfter(CommitRule former, Predicate<String> hasWatched) throws SQLException {
    Changes changes =
        session
            .first(CHANGES, row -> new Changes(row.getLong(1), row.getBoolean(2), row.getString(3)))
            .orElseThrow();
    boolean knowsEach = hasWatched.test(changes.digest()) && !changes.hidesTheServer();
    CommitRule seen = rule();
    UnvouchedSessions before = former.unvouched();
    List<CommitRule.Login> logins =
        former.exempt().isEmpty()
                && before.pids().isEmpty()
                && !before.suspectsAll(changes.count(), knowsEach)
            ? List.of()
            : session.list(LOGINS, row -> new CommitRule.Login(row.getInt(1), row.getLong(2)));
    seen =
        seen.withSessionsOf(former, logins).with(before.after(changes.count(), knowsEach, logins));
    return seen.exempt().equals(former.exempt()) && seen.unvouched().equals(before)
        ? seen
        : CommitRule.seen(seen.names(), seen.exempt(), session.lsn(INSERTED))
            .with(seen.unvouched());
  }

  private record Changes(long count, boolean hidesTheServer, String digest) {}

  public CommitRule rule() throws SQLException {
    return session
        .first(
            RULE,
            row ->
                CommitRule.seen(
                    row.getString(1),
                    List.of((String[]) row.getArray(2).getArray()),
                    Lsn.parse(row.getString(3))))
        .orElseThrow();
  }

  public Optional<Keeper.Slot> slot(String name) throws SQLException {
    return session.first(
        SLOT,
        row -> new Keeper.Slot(name, Lsn.parse(row.getString(1)), Lsn.parse(row.getString(2))),
        name);
  }

  public String typesFingerprint() throws SQLException {
    return session.text(TYPES);
  }

  public KeptCatalogs readCatalogs(String slot) throws SQLException {
    CatalogReader.checkServer(session);
    String secret = MessageSignature.requireSecret(session, slot);
    return new KeptCatalogs(CatalogReader.read(session, SourceObjects.publications(slot)), secret);
  }
}
