package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.Lsn;
import tidemark.core.log.VersionedFormat;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.ddl.FormerState;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.layouts.Layouts;
import tidemark.node.io.replica.reader.DemotedRole;
import tidemark.node.io.replica.reader.ReaderSchema;
import tidemark.node.io.replica.storage.RowArray;
import tidemark.node.io.replica.versions.VersionsLayout;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;
import tidemark.node.io.replica.versions.tag.TaggedRows;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.ViewFunctions;

/** Tidemark's own schemas on the replica, and the record there of who set them up. */
public final class Installation {

  /**
   * The replica's record.
   *
   * @param attempt a fencing token that counts the attempts to prepare it; only the latest may
   *     continue
   * @param setup present once the initial sync is complete
   */
  public record Stored(String id, int attempt, Optional<String> setup) {}

  /**
   * For a row of {@code pg_stat_activity}. Any role can give its session one of Tidemark's names.
   */
  public static final String HAS_OUR_RIGHTS =
      "pg_has_role(usesysid, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')";

  /** The number of polls to wait for readers: about five seconds. */
  private static final int GRACE_POLLS = 250;

  private final Session session;
  private final boolean mayBeOutdated;

  public Installation(Session session) {
    this(session, false);
  }

  private Installation(Session session, boolean mayBeOutdated) {
    this.session = session;
    this.mayBeOutdated = mayBeOutdated;
  }

  /** For the checks that come before an upgrade. They may read only what every format has. */
  public Installation ofAnyFormat() {
    return new Installation(session, true);
  }

  /** Connects to a copy, as "tidemark PURPOSE". */
  public static Installation open(Scope scope, DatabaseUri copy, String purpose)
      throws SQLException {
    return new Installation(Database.replica(copy).open(scope, purpose));
  }

  public Session session() {
    return session;
  }

  public ReplicaSuitability suitability() {
    return new ReplicaSuitability(session);
  }

  static boolean exists(Session session) throws SQLException {
    return session.hasRelation("tidemark_data.setup");
  }

  /**
   * Fails unless the database is in this release's format. {@code record} is the table that records
   * who owns the database; copies and heads have different ones. What an older release has promoted
   * is never upgraded, so the caller's {@link PromotedCheck} has to refuse that.
   */
  public static void requireReadable(Session session, String record) throws SQLException {
    Optional<StoredLayout> outdated =
        StoredLayout.read(session, record).filter(StoredLayout::isOutdated);
    if (outdated.isPresent() && !PromotedCheck.isPromoted(session)) {
      throw outdated.get().report();
    }
  }

  /**
   * A copy that is being restored from a dump has its LSN before it has all its rows. A view that a
   * user's {@code REFRESH} has emptied has a new file. A copy or head in which the restore has left
   * older tables is a mixture of two states.
   */
  public static void requireRestored(Session session) throws SQLException {
    Optional<String> mixed =
        session.first(
            Sql.load(Installation.class, "left-behind.sql"),
            row ->
                "a restore into the database %s could not replace %s; put an empty database in its place"
                    .formatted(row.getString(1), row.getString(2)));
    if (mixed.isPresent()) {
      throw new SQLException(mixed.get(), "57P03");
    }
    Optional<String> unfinished =
        session.first(
            "SELECT current_database() FROM pg_class"
                + " WHERE oid = to_regclass('tidemark_data.restore_has_finished') AND NOT relispopulated"
                + " AND relfilenode = oid",
            row -> row.getString(1));
    if (unfinished.isPresent()) {
      throw new SQLException(
          "the database %s is being restored, or its restore has failed; let that finish, or put an empty database in its place"
              .formatted(unfinished.get()),
          "57P03");
    }
  }

  public Optional<Stored> stored() throws SQLException {
    if (!exists(session)) {
      return Optional.empty();
    }
    requireRestored(session);
    if (mayBeOutdated) {
      StoredLayout.read(session, "setup");
    } else {
      requireReadable(session, "setup");
    }
    return session.first(
        "SELECT id, attempt, setup FROM tidemark_data.setup",
        row -> new Stored(row.getString(1), row.getInt(2), Optional.ofNullable(row.getString(3))));
  }

  public boolean isBeingFed() throws SQLException {
    return session.queryBoolean(
        "SELECT count(*) > 0 FROM pg_stat_activity"
            + " WHERE datname = current_database() AND application_name = 'tidemark publish'"
            // A gate asks several times a second. A dead machine's session stays for half a minute.
            + " AND (state = 'active' OR state_change > now() - interval '4 s') IS NOT FALSE AND "
            + HAS_OUR_RIGHTS);
  }

  /**
   * Installs the schemas if necessary, and starts a new attempt, which fences all earlier ones.
   * What the database held becomes invalid, for its readers too, but is kept as its {@link
   * FormerState}.
   *
   * @param found what {@link #stored} returned when it was decided to fill the database; it must
   *     not have changed
   */
  public Stored beginSync(String id, Copy copy, Optional<Stored> found) throws SQLException {
    return beginSync(id, copy, found, 1);
  }

  /** The same, with an attempt of at least this number. */
  public Stored beginSync(String id, Copy copy, Optional<Stored> found, int least)
      throws SQLException {
    return begin(id, copy, found, least, false);
  }

  /** The same, for a rebuild of all of the site's shards. The copy remembers that. */
  public Stored beginSyncWithAllShards(String id, Copy copy, Optional<Stored> found)
      throws SQLException {
    return begin(id, copy, found, 1, true);
  }

  static boolean wasEmptiedWithAllShards(Session session) throws SQLException {
    // Another release may lack the column. Its format is refused when the copy is to be built.
    return session.queryBoolean(
        "SELECT to_jsonb(s) @> '{\"with_all_shards\": true, \"setup\": null}' FROM tidemark_data.setup s");
  }

  /**
   * Fails if the database holds another of the same shards, as after a slip in the configuration.
   * Filling it anew would keep no {@link FormerState}.
   */
  public void checkNotAnotherShard(Copy copy) throws SQLException {
    Optional<String> other =
        stored().isEmpty() || !copy.behindHead()
            ? Optional.empty()
            : session.first(
                "SELECT place FROM tidemark_data.setup WHERE place <> ? AND place LIKE ?"
                    + " AND (setup IS NOT NULL OR EXISTS (TABLE tidemark_data.former))",
                row -> row.getString(1),
                copy.place(),
                "shard % of " + copy.shard().count());
    if (other.isPresent()) {
      throw new ProblemException(
          "%s holds %s, but is listed as %s".formatted(copy.uri(), other.get(), copy.place()),
          "",
          "Correct the order of the shards in the configuration, or put an empty database in its place.");
    }
  }

  private Stored begin(
      String id, Copy copy, Optional<Stored> found, int least, boolean withAllShards)
      throws SQLException {
    Layouts.require(copy, session);
    if (found.isEmpty()) {
      session.execute(
          "BEGIN; %s INSERT INTO tidemark_data.setup VALUES (%s, 0); COMMIT"
              .formatted(script(copy), Sql.literal(id)));
    } else if (!found.get().id().equals(id)) {
      throw new ProblemException(
          copy.uri() + " belongs to another Tidemark", "", "Give the copy a new, empty database.");
    }
    checkNotAnotherShard(copy);
    endWorkers();
    int last = found.map(Stored::attempt).orElse(0);
    Stored begun = new Stored(id, Math.max(least, last + 1), Optional.empty());
    new DemotedRole(session).takeViewsBack();
    session.execute("BEGIN");
    new FormerState(session).save(copy.place());
    if (!Layouts.of(copy).keepsFormerState()) {
      new FormerState(session).forget();
    }
    session.execute(TaggedRows.RETIRE_ALL);
    new FreedNames(session).revokeFromPublic();
    if (!session.queryBoolean(
        "UPDATE tidemark_data.setup SET attempt = ?, place = ?, with_all_shards = ?, queues = NULL, setup = NULL WHERE attempt = ? RETURNING true",
        begun.attempt(),
        copy.place(),
        withAllShards,
        last)) {
      throw takenOver();
    }
    session.execute(
        """
        DELETE FROM tidemark.consistent; DELETE FROM tidemark.serving; DELETE FROM tidemark_data.channel;
        DELETE FROM tidemark_data.stage; DELETE FROM tidemark_data.spared;
        DELETE FROM tidemark_data.handover; DELETE FROM tidemark_data.inserted;
        DELETE FROM tidemark_data.fragment; DELETE FROM tidemark_data.arrival; DELETE FROM tidemark_data.quarantine;
        DELETE FROM tidemark_data.view_deferral; DELETE FROM tidemark_data.shard_is_current; DELETE FROM tidemark.definitions;
        DELETE FROM tidemark_data.redefinition; DELETE FROM tidemark_data.cutoff; DELETE FROM tidemark_data.kept_storage;
        DELETE FROM tidemark_data.awaited_row; UPDATE tidemark_data.shard SET fence = 0; COMMIT
        """);
    if (found.isPresent()) {
      // A deposed gate's rebuild may come this far. The leader's session would notice nothing.
      endSessions("application_name = 'tidemark publish' AND pg_has_role(usesysid, 'USAGE')");
      awaitPresentReaders(session);
      refuseOldSnapshots(copy, begun);
    }
    return begun;
  }

  /**
   * An older snapshot would still pass the guard, and see the new tables empty. But it sees a
   * truncated table empty too, so this truncates one that the guard needs, whether or not our role
   * can find its session. A reader that has already passed has a lock on that table, and is ended.
   */
  private void refuseOldSnapshots(Copy copy, Stored begun) throws SQLException {
    Database database = Database.replica(copy.uri());
    try (Scope scope = new Scope()) {
      Session closing = database.open(scope, "close");
      scope.own(ReaderEviction.clearClosedServer(database, "close"));
      closing.execute("BEGIN; SET LOCAL lock_timeout = '10s'");
      if (!closing.queryBoolean(
          // A promotion may have brought the former state back.
          "SELECT attempt = ? AND NOT EXISTS (TABLE tidemark.consistent) FROM tidemark_data.setup FOR SHARE",
          begun.attempt())) {
        throw takenOver();
      }
      closing.execute(
          "TRUNCATE tidemark.%s; COMMIT".formatted(copy.behindHead() ? "consistent" : "serving"));
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw e;
      }
      throw new SQLException(
          "a session that Tidemark may not terminate keeps %s from being filled again; end its transaction"
              .formatted(copy.uri()),
          e.getSQLState(),
          e);
    }
  }

  /** Gives the readers that hold a snapshot now some time to finish, if our role can see them. */
  public static void awaitPresentReaders(Session session) throws SQLException {
    String old =
        "backend_xmin IS NOT NULL AND xact_start <= "
            + Sql.literal(session.text("SELECT clock_timestamp()"));
    String readers =
        "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'"
            + " AND (application_name !~ '^tidemark ' OR application_name = 'tidemark reader') AND "
            + old
            + ")";
    for (int look = 0; look < GRACE_POLLS && session.queryBoolean(readers); look++) {
      session.execute("SELECT pg_sleep(0.02)");
    }
  }

  /**
   * Records the setup, and points every channel at the start of its queue. After an initial sync
   * this creates the first consistent state; later, the channels keep their positions, and the copy
   * its states from before that start: a site that waits may still publish one.
   */
  public void attach(Stored expected, String setup, long queues, List<Integer> channels, Lsn start)
      throws SQLException {
    attach(
        expected,
        setup,
        queues,
        """
        UPDATE tidemark_data.shard SET collected = greatest(collected, %1$d) WHERE NOT EXISTS (SELECT FROM tidemark.consistent);
        INSERT INTO tidemark.consistent SELECT %1$d, 0 WHERE NOT EXISTS (SELECT FROM tidemark.consistent);
        UPDATE tidemark_data.shard SET fence = 0;
        UPDATE tidemark.consistent SET gate_term = 0;
        UPDATE tidemark_data.handover SET commit_micros = 0;
        INSERT INTO tidemark_data.channel (channel, commits, applied_lsn, applied_micros, ordinal, resolved_lsn, resolved_micros)
          SELECT unnest(ARRAY%2$s), 0, %1$d, 0, 0, %1$d, 0 WHERE NOT EXISTS (SELECT FROM tidemark_data.channel);
        UPDATE tidemark_data.channel SET epoch = 0, commits = commits + 1,
          frames = 0, bytes = 0, watermark_lsn = %1$d, watermark_micros = 0, item = 0, passed = 0, passed_digest = 0, attempt = 0
        """
            .formatted(start.bits(), channels));
  }

  /**
   * Like {@link #attach}, for a copy that was filled from the source while the queues were running.
   * It shows nothing below {@code floor}, and its consistent LSN gets there only as the gate does.
   *
   * @param positions all with the same resolved LSN, at or below the gate
   */
  public void attachAt(
      Stored expected, String setup, long queues, List<ChannelPosition> positions, Lsn floor)
      throws SQLException {
    RowArray rows = new RowArray(positions.size());
    positions.forEach(position -> position.addTo(rows, 0));
    ChannelProgress any = positions.get(0).progress();
    beginAttaching(expected, setup, queues);
    session.call(
        "INSERT INTO tidemark_data.channel SELECT * FROM unnest(?::text[]::tidemark_data.channel[]);"
            + " INSERT INTO tidemark.consistent VALUES (?, ?);"
            + " UPDATE tidemark_data.shard SET collected = ?, rebuilt_at = ?; COMMIT",
        rows,
        any.resolved().lsn().bits(),
        any.resolved().micros(),
        floor.bits(),
        floor.bits());
  }

  public void attach(Stored expected, String setup, long queues, String script)
      throws SQLException {
    beginAttaching(expected, setup, queues);
    session.execute(script + "; COMMIT");
  }

  private void beginAttaching(Stored expected, String setup, long queues) throws SQLException {
    session.execute("BEGIN");
    attachInTransaction(expected, setup, queues);
  }

  /** Records the setup. The caller's transaction has to point the channels at its queues. */
  public void attachInTransaction(Stored expected, String setup, long queues) throws SQLException {
    if (!session.queryBoolean(
        "UPDATE tidemark_data.setup SET attempt = attempt + 1, queues = ?, setup = ? WHERE attempt = ? RETURNING true",
        queues,
        setup,
        expected.attempt())) {
      throw takenOver();
    }
    session.execute("DELETE FROM tidemark_data.piece");
  }

  /** Ends the sessions that write rows. */
  public void endWorkers() throws SQLException {
    endSessions("application_name ~ '^tidemark (load|apply)' AND pg_has_role(usesysid, 'USAGE')");
  }

  private void endSessions(String condition) throws SQLException {
    session.execute(
        "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND pid <> pg_backend_pid() AND "
            + condition);
  }

  /** The published LSN, whether or not the server may answer readers. */
  public Optional<Lsn> consistent() throws SQLException {
    return !exists(session)
        ? Optional.empty()
        : session.first("SELECT lsn FROM tidemark.consistent", row -> new Lsn(row.getLong(1)));
  }

  /** How far all channels are durably applied: the published LSN, unless the site is waiting. */
  public Lsn applied() throws SQLException {
    return new Lsn(session.number("SELECT greatest(lsn, durable_lsn) FROM tidemark.consistent"));
  }

  /**
   * The LSN above which no channel has taken or passed a commit. Empty if one is amid a commit,
   * whose LSN it does not record.
   */
  public Optional<Lsn> taken() throws SQLException {
    return session.first(Sql.load(Installation.class, "taken.sql"), row -> new Lsn(row.getLong(1)));
  }

  /** The early closures above an LSN that a channel has finished, and so all have reached. */
  public List<Lsn> earlyClosuresAbove(Lsn lsn) throws SQLException {
    return session.list(
        "SELECT DISTINCT lsn FROM tidemark_data.catalog WHERE lsn > ? AND lsn % 8 = 1"
            + " AND lsn <= (SELECT max(applied_lsn) FROM tidemark_data.channel WHERE channel >= 0)",
        row -> new Lsn(row.getLong(1)), lsn.bits());
  }

  /** See {@code leave-early-closure.sql}. */
  public void leaveEarlyClosure() throws SQLException {
    session.execute(Sql.load(Installation.class, "leave-early-closure.sql"));
  }

  /**
   * The lowest LSN that the copy's rows can show. After a build from the source, it is above the
   * consistent LSN at first.
   */
  public Lsn floor() throws SQLException {
    return new Lsn(session.number("SELECT collected FROM tidemark_data.shard"));
  }

  /** The floor that a rebuild gave it, until the collector has got there; otherwise zero. */
  public Lsn rebuiltAt() throws SQLException {
    return new Lsn(session.number("SELECT rebuilt_at FROM tidemark_data.shard"));
  }

  /** See {@code unwaited_lsn} in {@code install.sql}. */
  public void raiseUnwaited(Lsn lsn) throws SQLException {
    session.call(
        "UPDATE tidemark.consistent SET unwaited_lsn = greatest(unwaited_lsn, ?), writer = greatest(writer, pg_current_xact_id())",
        lsn.bits());
  }

  /** How far each of the copy's channels has come. */
  public List<ChannelProgress> progress() throws SQLException {
    return session.list(
        "SELECT * FROM tidemark_data.channel WHERE channel >= 0",
        row -> ChannelPosition.read(row).progress());
  }

  /** The cursors of the copy's channels. */
  public Map<Integer, ChannelProgress.Cursor> cursors() throws SQLException {
    return session.list("TABLE tidemark_data.channel", ChannelPosition::read).stream()
        .collect(Collectors.toMap(ChannelPosition::channel, each -> each.progress().cursor()));
  }

  public static SQLException takenOver() {
    return new SQLException("another node has taken over preparing the replica", "40001");
  }

  /** All that a new copy gets before its tables. */
  public static String script(Copy copy) {
    return script() + Layouts.of(copy).installScript();
  }

  /** The part of that which is the same for every layout. */
  public static String script() {
    Map<String, String> values =
        Map.of(
            "schemas",
            ReaderSchema.schemas(),
            "format",
            Integer.toString(VersionedFormat.LAYOUT.written()),
            "restore",
            Sql.load(Installation.class, "restore.sql"),
            "readable",
            ReaderSchema.functions(false),
            "versions",
            VersionsLayout.bookkeepingScript(),
            "status",
            ReaderSchema.statusViews(false) + CutoffTable.installScript(false),
            "make_private",
            ReaderSchema.privileges());
    return Sql.template(Installation.class, "install.sql", values)
        + ViewFunctions.allClear()
        + ReaderSchema.waiting()
        + ViewFunctions.refusingGrants()
        + ReaderSchema.pinSearchPath();
  }
}
