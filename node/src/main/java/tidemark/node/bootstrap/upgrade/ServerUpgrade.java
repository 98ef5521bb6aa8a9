package tidemark.node.bootstrap.upgrade;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.VersionedFormat;
import tidemark.core.schema.Catalog;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.migration.Reinstallation;
import tidemark.node.base.migration.SqlStatements;
import tidemark.node.base.migration.SqlSteps;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.replica.StoredLayout;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.reader.DemotedRole;
import tidemark.node.io.replica.versions.ddl.CopyRenewal;
import tidemark.node.io.replica.versions.ddl.Renewal;
import tidemark.node.io.replica.versions.head.HeadRenewal;

/**
 * Upgrades one copy or head, and rewrites no row of a replicated table.
 *
 * <p>Each transaction records how far it has got in {@code tidemark_data.upgrade}, under the lock
 * of the database's record. So an upgrade can be killed at any time, and several nodes can work on
 * it at once. Readers are answered throughout. One that holds a view is treated as it is by any
 * schema change.
 */
public final class ServerUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(ServerUpgrade.class);
  private static final RateLimitedLog BUSY = new RateLimitedLog(LOG);
  private static final int WRITTEN = VersionedFormat.LAYOUT.written();

  private static final String OWN_RELATIONS =
      "SELECT array_agg(oid)::text FROM pg_class"
          + " WHERE relnamespace IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace)";

  private static final String IS_BARRIER =
      "EXISTS (SELECT FROM pg_options_to_table(reloptions) WHERE CASE option_name WHEN 'security_barrier' THEN option_value::bool END)";
  private static final String BARRIERS =
      "SELECT ARRAY(SELECT oid FROM pg_class WHERE relkind = 'v' AND %s)::text"
          .formatted(IS_BARRIER);

  /** Replacing a view resets its options. */
  private static final String RESTORING_BARRIERS =
      "SELECT 'ALTER VIEW ' || oid::regclass || ' SET (security_barrier)' FROM pg_class WHERE oid = ANY (?::text::oid[]) AND NOT "
          + IS_BARRIER;

  /** One transaction's work. Returns whether it has to be called again. */
  @FunctionalInterface
  private interface Stage {
    boolean advance() throws SQLException;
  }

  private final DatabaseUri uri;
  private final Session session;
  private final StoredLayout layout;
  private final SqlSteps steps;

  private ServerUpgrade(DatabaseUri uri, Session session, StoredLayout layout) {
    this.uri = uri;
    this.session = session;
    this.layout = layout;
    steps = layout.isHead() ? SqlSteps.HEAD : SqlSteps.COPY;
  }

  /** Empty unless the database is a copy or head in an older format. It changes nothing. */
  public static Optional<ServerUpgrade> ifDue(Scope scope, DatabaseUri uri, String purpose)
      throws SQLException {
    Session session = Database.replica(uri).open(scope, purpose);
    return StoredLayout.of(session)
        .filter(StoredLayout::isOutdated)
        .map(layout -> new ServerUpgrade(uri, session, layout));
  }

  /** The id of the replicator that the database belongs to. */
  public String replicator() throws SQLException {
    return session.text(
        layout.isHead()
            ? "SELECT replicator FROM tidemark_data.head"
            : "SELECT id FROM tidemark_data.setup");
  }

  /** Whether the older release has begun to promote it. Such a database is never upgraded. */
  public boolean isPromoted() throws SQLException {
    return PromotedCheck.isPromoted(session);
  }

  /** Whether a gate of the older release is connected to it. */
  boolean isBeingFed() throws SQLException {
    return layout.format() < WRITTEN && new Installation(session).isBeingFed();
  }

  /** Upgrades it, or goes on with that. A reader may hold each step up for {@code evictAfter}. */
  public void run(Duration evictAfter) throws SQLException {
    Installation.requireRestored(session);
    LOG.info("upgrading {}", uri);
    // A node that freezes must not keep the others from finishing.
    session.execute("SET idle_in_transaction_session_timeout = '30s'");
    if (!fence()) {
      return;
    }
    if (!layout.isHead()) {
      while (!new DemotedRole(session).takeViewsBack()) {
        BUSY.warn("a reader on " + uri + " holds a view that its upgrade needs");
      }
    }
    ReaderEviction eviction = new ReaderEviction(Database.replica(uri), evictAfter);
    repeat(this::reinstall, eviction);
    Renewal renewal = layout.isHead() ? new HeadRenewal(session, uri) : new CopyRenewal(session);
    repeat(() -> renewSome(renewal), eviction);
    repeat(this::finish, eviction);
    LOG.info("upgraded {}", uri);
  }

  /** Returns false if another node has finished the upgrade meanwhile. */
  private boolean fence() throws SQLException {
    String endSessions = Sql.load(ServerUpgrade.class, "end-older-sessions.sql");
    if (!isStillOutdated()) {
      return false;
    }
    session.execute(endSessions); // One of them may hold the lock.
    begin();
    boolean outdated = isStillOutdated();
    if (outdated) {
      Map<String, String> values =
          Map.of("record", layout.record(), "written", Integer.toString(WRITTEN));
      session.execute(Sql.template(ServerUpgrade.class, "begin.sql", values));
    }
    session.execute("COMMIT");
    if (outdated) {
      session.execute(endSessions);
    }
    return outdated;
  }

  /** Fails if the database has been promoted meanwhile. */
  private boolean isStillOutdated() throws SQLException {
    PromotedCheck.refuse(session, uri, false);
    return StoredLayout.of(session).filter(StoredLayout::isOutdated).isPresent();
  }

  private void begin() throws SQLException {
    session.execute("BEGIN; SELECT FROM tidemark_data.%s FOR UPDATE".formatted(layout.record()));
  }

  private void repeat(Stage stage, ReaderEviction eviction) throws SQLException {
    for (boolean again = true; again; ) {
      begin();
      Scope evicting = eviction.clearWayFor(session);
      try (evicting) {
        session.execute(ReaderEviction.SHORT_LOCK_TIMEOUT);
        again = isStillOutdated() && stage.advance();
        session.execute("COMMIT");
        eviction.succeeded();
      } catch (SQLException e) {
        if (!Database.isLockWait(e)) {
          throw e;
        }
        session.execute("ROLLBACK");
        BUSY.warn("a session on " + uri + " holds a lock that its upgrade needs");
        eviction.blocked(session, new CatalogDiff(Catalog.EMPTY, Catalog.EMPTY, Set.of()));
      }
    }
  }

  private boolean reinstall() throws SQLException {
    long prepared = session.number("SELECT prepared FROM tidemark_data.upgrade");
    if (prepared == WRITTEN) {
      return false;
    }
    String known = session.text(OWN_RELATIONS);
    for (int format : VersionedFormat.LAYOUT.upgrades()) {
      session.execute(format > prepared ? steps.first(format) : "");
    }
    String installation =
        layout.isHead() ? HeadRenewal.layoutOf(session, uri).install() : Installation.script();
    session.execute(Reinstallation.of(installation, Set.of()));
    List<String> closing = session.texts(Sql.load(getClass(), "new-relations.sql"), known);
    if (!closing.isEmpty()) {
      session.execute(String.join("\n", closing));
      for (String statement : SqlStatements.of(installation)) {
        session.execute(statement.startsWith("GRANT ") ? statement : "");
      }
    }
    session.call("UPDATE tidemark_data.upgrade SET prepared = ?", WRITTEN);
    return false;
  }

  private boolean renewSome(Renewal renewal) throws SQLException {
    long done = session.number("SELECT coalesce(renewed, -2147483649) FROM tidemark_data.upgrade");
    List<Integer> next =
        renewal.relations().stream()
            .filter(id -> id > done)
            .sorted()
            .limit(renewal.relationsPerTransaction())
            .toList();
    if (next.isEmpty()) {
      return false;
    }
    String barriers = session.text(BARRIERS);
    renewViews(renewal, next);
    session.execute(String.join("; ", session.texts(RESTORING_BARRIERS, barriers)));
    renewal.renewInternals(Set.copyOf(next));
    session.call("UPDATE tidemark_data.upgrade SET renewed = ?", next.get(next.size() - 1));
    return true;
  }

  /**
   * A view that the server refuses to replace stays as it is, and works as it did. To fail would
   * leave a server that neither release can feed.
   */
  private void renewViews(Renewal renewal, List<Integer> relations) throws SQLException {
    session.execute("SAVEPOINT views");
    try {
      renewal.renewViews(Set.copyOf(relations));
      session.execute("RELEASE views");
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      session.execute("ROLLBACK TO views; RELEASE views");
      int half = relations.size() / 2;
      if (half > 0) {
        renewViews(renewal, relations.subList(0, half));
        renewViews(renewal, relations.subList(half, relations.size()));
      } else {
        LOG.warn(
            "the view {} on {} keeps the older release's definition: {}; remove the cause, and run \"tidemark resync\" for that table",
            renewal.nameOf(relations.get(0)),
            uri,
            Database.firstLine(e));
      }
    }
  }

  private boolean finish() throws SQLException {
    long finished = session.number("SELECT finished FROM tidemark_data.upgrade");
    for (int format : VersionedFormat.LAYOUT.upgrades()) {
      session.execute(format > finished ? steps.last(format) : "");
    }
    session.execute(Reinstallation.DROP_SUPERSEDED + " DROP TABLE tidemark_data.upgrade");
    return false;
  }
}
