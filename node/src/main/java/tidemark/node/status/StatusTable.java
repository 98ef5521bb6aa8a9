package tidemark.node.status;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.reader.ReaderSchema;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;

/**
 * The row behind {@code tidemark.status} and the related views, on one server that readers connect
 * to. Nothing but those views depends on it.
 */
public final class StatusTable {
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Writes only where this replicator still may. During the initial sync a copy has no queues id
   * yet; a head always has one. A post that the network has held up must not replace a later one,
   * so it names the post that it follows.
   */
  private static final String POST =
      """
      INSERT INTO tidemark_data.posted_status AS old
      SELECT true, clock_timestamp(), pg_backend_pid(), ?, clock_timestamp(), ?, ? FROM tidemark_data.%s
      WHERE (queues IS NULL OR queues = ?) AND to_regclass('tidemark.promotion') IS NULL
      ON CONFLICT (one) DO UPDATE SET posted_at = excluded.posted_at, pid = excluded.pid, document = excluded.document,
        channels_at = CASE excluded.channels WHEN '' THEN old.channels_at ELSE excluded.channels_at END,
        channels = CASE excluded.channels WHEN '' THEN old.channels ELSE excluded.channels END,
        unanswered = excluded.unanswered
      WHERE old.posted_at::text = ?
      RETURNING channels <> ''
      """;

  /**
   * What a server can tell about a Tidemark that does not answer.
   *
   * @param stored the LSN on its disk
   * @param readable whether it answers readers, in which case that LSN is the latest that was
   *     published
   * @param lagMs an upper bound on the lag
   * @param connected whether a gate's session is still there
   * @param reporting whether that session has also written a status recently
   * @param closed the closed tables, as of the last status written
   */
  public record LastKnown(
      boolean promoted,
      Optional<Lsn> stored,
      boolean readable,
      Optional<Long> lagMs,
      boolean connected,
      boolean reporting,
      Optional<ClosedTables> closed) {}

  /**
   * The calls of {@code wait_for_lsn} that have asked for word of the source.
   *
   * @param below they have asked in transactions below this
   * @param published the server's LSN, which is no lower than theirs
   */
  public record Waits(String below, Lsn published) {}

  private final Session session;
  private final boolean head;
  private boolean installed;

  public StatusTable(Scope scope, Site site, DatabaseUri server) throws SQLException {
    head = !site.heads().isEmpty();
    session = Database.replica(server).open(scope, "report").withNetworkTimeout(NETWORK_TIMEOUT);
    session.execute(
        "SET synchronous_commit = off; SET lock_timeout = '200ms'; LISTEN tidemark_wait");
  }

  /**
   * Identifies the post that the server has now; empty if it takes none yet. Call it before the
   * status is asked for: a gate that was replaced before this post was made then gets no status.
   */
  public Optional<String> lastPost() throws SQLException {
    installed = installed || install();
    return installed
        ? Optional.of(
            session.text(
                "SELECT coalesce(max(posted_at)::text, '') FROM tidemark_data.posted_status"))
        : Optional.empty();
  }

  /**
   * Writes the status, unless there has been another since {@code lastPost}. Returns whether the
   * row now has the channels, from this call or an earlier one.
   *
   * @param document the status without the channels
   */
  public boolean post(
      String lastPost, long queues, String document, Optional<String> channels, boolean unanswered)
      throws SQLException {
    return session.queryBoolean(
        POST.formatted(owner()), document, channels.orElse(""), unanswered, queues, lastPost);
  }

  /** Empty if none has asked by the deadline. */
  public Optional<Waits> awaitWaits(long deadlineNanos) throws SQLException, InterruptedException {
    int millis = (int) Math.max(1, Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis());
    PGNotification[] asked =
        session.connection().unwrap(PGConnection.class).getNotifications(millis);
    if (Thread.interrupted()) {
      throw new InterruptedException();
    } else if (asked == null || asked.length == 0 || !installed) {
      return Optional.empty();
    }
    return session.first(
        "SELECT pg_snapshot_xmax(pg_current_snapshot())::text, lsn FROM tidemark.consistent",
        row -> new Waits(row.getString(1), EarlyClosures.resumable(new Lsn(row.getLong(2)))));
  }

  /** Counts only where this session has been able to post. */
  public void confirm(Waits waits) throws SQLException {
    session.call(
        """
        INSERT INTO tidemark_data.confirmed_waits SELECT true, ?::xid8 FROM tidemark_data.posted_status
        WHERE pid = pg_backend_pid() AND posted_at > clock_timestamp() - interval '5 s'
        ON CONFLICT (one) DO UPDATE SET below = excluded.below
        """,
        waits.below());
  }

  /** A replica that an earlier version has set up lacks the views. */
  private boolean install() throws SQLException {
    if (!session.hasRelation("tidemark_data." + owner()) || PromotedCheck.isPromoted(session)) {
      return false;
    } else if (!session.hasRelation("tidemark_data.posted_status")) {
      session.execute(
          "BEGIN; " + ReaderSchema.statusViews(head) + CutoffTable.installScript(head) + " COMMIT");
    }
    return true;
  }

  private String owner() {
    return head ? "head" : "setup";
  }

  /**
   * Goes by the views alone, which {@code pg_monitor} may read. That no table is closed counts only
   * from a status that covers {@code reached}, and is fresh or covers all that the server shows.
   */
  static Wholeness wholeness(Scope scope, DatabaseUri server, Lsn reached) throws SQLException {
    Session session =
        Database.replica(server).open(scope, "status").withNetworkTimeout(NETWORK_TIMEOUT);
    if (PromotedCheck.isPromoted(session)) {
      return new Wholeness.Whole();
    }
    return session
        .first(
            """
            SELECT CASE WHEN closed_tables > 0 THEN json_build_object(
                     'count', closed_tables, 'whole_lsn', whole_lsn,
                     'tables', (SELECT coalesce(json_agg(json_build_object(
                                  'name', name, 'cause', cause, 'reason', reason, 'fix', fix, 'since_lsn', since_lsn,
                                  'since', to_char(since, 'YYYY-MM-DD"T"HH24:MI:SS"Z"'))), '[]')
                                FROM tidemark.closed_tables WHERE name IS NOT NULL)) END,
                   whole_lsn >= ?::pg_lsn AND (state <> 'down' OR whole_lsn >= consistent_lsn)
            FROM tidemark.status
            """,
            row ->
                row.getString(1) != null
                    ? new Wholeness.Closed(Json.read(row.getString(1), ClosedTables.class))
                    : row.getBoolean(2) ? new Wholeness.Whole() : new Wholeness.Unknown(),
            reached.toString())
        .map(Wholeness.class::cast)
        .orElseThrow();
  }

  public static LastKnown lastKnown(Scope scope, DatabaseUri server) throws SQLException {
    Session session =
        Database.replica(server).open(scope, "status").withNetworkTimeout(NETWORK_TIMEOUT);
    boolean promoted = PromotedCheck.isPromoted(session);
    if (promoted || !session.hasRelation("tidemark.status")) {
      Optional<Lsn> lsn = promoted ? Optional.empty() : new Installation(session).consistent();
      return new LastKnown(promoted, lsn, false, Optional.empty(), false, false, Optional.empty());
    }
    return session
        .first(
            """
            SELECT (SELECT '0/0'::pg_lsn + nullif(lsn, 0) FROM tidemark.consistent)::text,
                   (extract(epoch FROM lag) * 1000)::int8,
                   EXISTS (SELECT FROM tidemark_data.posted_status, pg_stat_get_activity(posted_status.pid)), state <> 'down',
                   (SELECT document::json ->> 'closed' FROM tidemark_data.posted_status), readable
            FROM tidemark.status
            """,
            row ->
                new LastKnown(
                    false,
                    Optional.ofNullable(row.getString(1)).map(Lsn::parse),
                    row.getBoolean(6),
                    Optional.ofNullable(row.getObject(2, Long.class)),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    Optional.ofNullable(row.getString(5))
                        .map(json -> Json.read(json, ClosedTables.class))))
        .orElseThrow();
  }
}
