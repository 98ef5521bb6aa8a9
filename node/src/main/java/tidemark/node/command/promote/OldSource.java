package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.DefinitionReader;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.sequence.SequenceReader;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceAccess;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.io.source.objects.SourceStop;

/**
 * The source of a planned promotion, which has to stop taking writes. It takes them again when this
 * is closed or the process is told to end, unless the site has been fenced by then.
 *
 * <p>How it was before is noted in its {@link SourceStop}, for the attempt that follows a {@code
 * kill -9}.
 */
final class OldSource implements AutoCloseable {
  /**
   * The sessions other than Tidemark's. Any client can take its name, but not its right to connect.
   */
  private static final String CLIENTS =
      """
      SELECT pid::text FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL
        AND NOT (application_name ~ '^tidemark ' AND has_database_privilege(usesysid, datid, 'CONNECT'))
      """;

  /**
   * Those that connected before a given time. Not every role may see when a client connected. A
   * replication connection can run SQL too, unless it is streaming.
   */
  private static final String EARLIER =
      CLIENTS
          + """
          AND coalesce(backend_start < ?::timestamptz AND (backend_type = 'client backend'
            OR pid IN (SELECT pid FROM pg_stat_replication WHERE state = 'startup')), true)
          """;

  /** A session holds this lock from before it reads the database's settings until it is listed. */
  private static final String CONNECTING =
      """
      SELECT pid::text FROM pg_locks JOIN pg_database d ON d.oid = objid
      WHERE classid = 'pg_database'::regclass AND mode = 'RowExclusiveLock' AND datname = current_database()
      """;

  /** Tells a session from a later one with its process id. */
  private static final String IDENTITY = "concat(pid, '/', backend_start, '/', application_name)";

  private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(10);

  private final Database source;
  private final Session session;
  private final String role;
  private final ProgressListener listener;
  private final Thread onSignal = new Thread(this::interrupted);
  private final Object releasing = new Object();
  private final String identity;
  private String stoppedAt = "infinity";

  /** Present while there are changes of ours to undo. */
  private volatile Optional<SourceAccess> before = Optional.empty();

  /** What this attempt has put on the source, or taken over. */
  private Optional<SourceStop> stop = Optional.empty();

  /** A promotion with {@code --source-lost} leaves an earlier attempt's stop provisional. */
  private volatile boolean besidePromotedSite;

  private volatile boolean adopted;
  private String unguarded = "";
  private volatile boolean fenced;
  private volatile boolean released;

  private OldSource(Database source, Session session, ProgressListener listener)
      throws SQLException {
    this.source = source;
    this.session = session;
    this.listener = listener;
    role = session.text("SELECT session_user::text");
    identity =
        session.text("SELECT " + IDENTITY + " FROM pg_stat_activity WHERE pid = pg_backend_pid()");
    // After a failover that lost the stop, the source would take writes again. With a standby
    // that is down, the wait comes at the first endOfWal, before anything has been changed.
    session.execute("SET synchronous_commit = on");
  }

  static OldSource open(Scope scope, DatabaseUri uri, ProgressListener listener)
      throws InterruptedException {
    Database source = Database.source(uri);
    try {
      Session session = source.open(scope, "promote");
      PromotionLock.acquireOnSource(session, uri);
      OldSource opened = new OldSource(source, session, listener);
      Runtime.getRuntime().addShutdownHook(opened.onSignal);
      return scope.own(opened);
    } catch (SQLException e) {
      throw new ProblemException(
          source.cannotUse(e).message(),
          e.getMessage(),
          "A planned promotion needs the source. If it is gone for good, add --source-lost.");
    }
  }

  Session session() {
    return session;
  }

  /** If so, an earlier attempt's stop is not undone: two databases would take writes. */
  void besidePromotedSite(boolean promoted) {
    besidePromotedSite = promoted;
  }

  /** Undoes the stop of an attempt that was killed before it could have fenced its site. */
  static void giveBackIfAbandoned(
      DatabaseUri uri, Optional<String> replicator, List<Site> sites, ProgressListener listener)
      throws InterruptedException {
    try (Scope scope = new Scope()) {
      if (SourceStop.isProvisional(
          Database.source(uri).open(scope, "promote").withNetworkTimeout(DDL_TIMEOUT))) {
        OldSource source = open(scope, uri, listener);
        if (SourceStop.isProvisional(source.session)) {
          Optional<SourceStop> found = SourceStop.find(source.session);
          if (found.map(stop -> stop.note().replicator()).equals(replicator)) {
            source.besidePromotedSite(!OtherSites.ask(sites).promoted().isEmpty());
            source.adopt(found);
          } else if (found.isPresent()) {
            found.get().warning(source.session).ifPresent(listener::say);
          }
        }
      }
    } catch (SQLException | ProblemException e) {
      // The source is away, or another attempt is at work on it.
    }
  }

  /**
   * For a site that is not fenced: takes on what an attempt that was killed has changed, to undo it
   * if this one fails too. Fails if the source was stopped for another site.
   */
  void adoptEarlierStop(String replicator, String site) throws SQLException {
    Optional<SourceStop> earlier = SourceStop.find(session);
    if (earlier.isPresent() && SourceStop.isFinal(session)) {
      SourceStop.Note note = earlier.get().note();
      if (!note.replicator().equals(replicator) || !note.site().equals(site)) {
        throw new ProblemException(
            "the source has been stopped for the promotion of site %s, of replicator %s"
                .formatted(note.site(), note.replicator()),
            "Promoting this site too would leave two writable databases.",
            "Finish that promotion, and use its database. If you have given that site up, open the source again first: "
                + inTransaction(change(SourceAccess.read(session), note.before())));
      }
    }
    adopt(earlier);
  }

  private synchronized void adopt(Optional<SourceStop> earlier) throws SQLException {
    SourceAccess now = SourceAccess.read(session);
    stop = earlier;
    SourceAccess undone = earlier.isPresent() ? earlier.get().undone(session) : now;
    adopted = !undone.equals(now);
    before = Optional.of(undone).filter(access -> adopted);
  }

  private boolean isStopped() throws SQLException {
    return SourceAccess.read(session).isStoppedFor(role);
  }

  /** Changes nothing. */
  void checkCanStop() throws SQLException {
    if (!mayStopWriters() && !(isStopped() && session.texts(EARLIER, stoppedAt).isEmpty())) {
      throw new ProblemException(
          "Tidemark's role may not stop the source's writers",
          "The role has to own the database, and to be a member of pg_signal_backend and pg_read_all_stats.",
          "Have an administrator run this, disconnect all clients, and try again: "
              + change(SourceAccess.read(session), SourceAccess.stopped(role)));
    }
    checkOnlyClientsWrite();
  }

  private boolean mayStopWriters() throws SQLException {
    return session.queryBoolean(
        """
        SELECT pg_has_role(datdba, 'USAGE') AND pg_has_role('pg_signal_backend', 'USAGE') AND pg_has_role('pg_read_all_stats', 'USAGE')
        FROM pg_database WHERE datname = current_database()
        """);
  }

  private void checkOnlyClientsWrite() throws SQLException {
    List<String> subscriptions =
        session.texts(
            "SELECT subname::text FROM pg_subscription JOIN pg_database d ON d.oid = subdbid"
                + " WHERE subenabled AND datname = current_database()");
    if (!subscriptions.isEmpty()) {
      throw new ProblemException(
          "the source has enabled subscriptions: " + String.join(", ", subscriptions),
          "A subscription goes on committing in a read-only database, and those commits would be lost.",
          "Run ALTER SUBSCRIPTION ... DISABLE for each, and try again.");
    }
    if (session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())")) {
      throw new ProblemException(
          "the source has prepared transactions",
          "Those transactions could still commit there, and would be lost.",
          "Finish those in pg_prepared_xacts, and try again.");
    }
  }

  /** Fails unless capture reads this very server. A clone has the same identifier and slot. */
  void checkIsRead(Source.Slot slot) throws SQLException, InterruptedException {
    for (long since = System.nanoTime(); !SourceObjects.isBeingRead(session, slot.name()); ) {
      if (System.nanoTime() - since > READER_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "Tidemark is not reading the source at " + source.uri(),
            "Nothing uses slot %s there, so that server may be a clone of the source."
                .formatted(slot.name()),
            "Check the source's URI, and see \"tidemark status\".");
      }
      Thread.sleep(100);
    }
  }

  /**
   * An LSN that covers all that has committed, and that capture is sure to pass. A source that is
   * stopped does not wait long for its standby.
   */
  Lsn endOfWal() throws SQLException {
    session.withNetworkTimeout(before.isPresent() ? DDL_TIMEOUT : Duration.ZERO);
    Lsn end = session.lsn("SELECT pg_logical_emit_message(true, 'tidemark promote', '')::text");
    session.withNetworkTimeout(Duration.ZERO);
    return end;
  }

  /**
   * Keeps new clients out, and then terminates those that are there. Returns whether any of those
   * could come back.
   */
  boolean stopWrites(String replicator, String site) throws SQLException {
    checkCanEndAll();
    keepClientsOut(replicator, site);
    stoppedAt = awaitConnecting(session);
    List<String> privileged =
        session.texts(
            EARLIER + " AND has_database_privilege(usesysid, datid, 'CONNECT')", stoppedAt);
    endEarlierSessions();
    checkOnlyClientsWrite();
    guardTables();
    return !privileged.isEmpty();
  }

  /** Or else all other clients would be disconnected in vain. */
  private void checkCanEndAll() throws SQLException {
    List<String> superusers =
        session.texts(
            EARLIER
                + "AND usesysid IN (SELECT oid FROM pg_roles WHERE rolsuper) AND NOT current_setting('is_superuser')::bool",
            stoppedAt);
    if (!superusers.isEmpty()) {
      throw new ProblemException(
          "superusers are connected to the source, and Tidemark's role may not disconnect them",
          "Those are the processes " + superusers + ".",
          "End them, and try again.");
    }
  }

  /** A role that may not do so finds the source stopped by an administrator. */
  private synchronized void keepClientsOut(String replicator, String site) throws SQLException {
    checkNotReleased();
    SourceAccess now = SourceAccess.read(session);
    if (now.isStoppedFor(role) && !mayStopWriters()) {
      return;
    }
    SourceStop.Note note = new SourceStop.Note(replicator, site, before.orElse(now));
    stop =
        Optional.of(
            stop.map(earlier -> new SourceStop(earlier.schema(), note))
                .orElseGet(() -> SourceStop.of(note)));
    before = Optional.of(note.before());
    checkNotReleased(); // A signal may have found nothing to undo just now.
    listener.say(
        "If this command is killed, run it again. Or, to give up before the replica takes writes, run on the source: "
            + undo());
    listener.say("After that, " + stop.get().removal() + " removes the stop's idle guards.");
    // A commit that waited for a standby would outlive a kill, unseen, and stop the source later.
    // The next endOfWal waits for the standby to have this one.
    alter(
        "SET LOCAL synchronous_commit = local; "
            + stop.get().recording()
            + change(now, SourceAccess.stopped(role))
            + SourceStop.marking(source.uri().database(), true));
  }

  /** A statement that we had given up on could still stop the source later. */
  private void alter(String statements) throws SQLException {
    session.withNetworkTimeout(DDL_TIMEOUT).execute("SET lock_timeout = '10s'");
    session.execute(inTransaction(statements));
    session.withNetworkTimeout(Duration.ZERO).execute("SET lock_timeout = 0");
  }

  private synchronized void guardTables() throws SQLException {
    checkNotReleased();
    if (stop.isPresent() && session.queryBoolean("SELECT current_setting('is_superuser')::bool")) {
      // The next endOfWal waits for the standby to have these too, and holds no table meanwhile.
      session.execute("SET synchronous_commit = local");
      List<String> locked = stop.get().guard(session);
      session.execute("SET synchronous_commit = on");
      unguarded =
          locked.isEmpty() ? "" : "to " + String.join(", ", locked) + ", which could not be locked";
    } else {
      unguarded = "there, since Tidemark's role is no superuser";
    }
  }

  /** Returns a time at which every session that began under the former settings was listed. */
  private static String awaitConnecting(Session session) throws SQLException {
    List<String> connecting = new ArrayList<>(session.texts(CONNECTING));
    for (long since = System.nanoTime(); !connecting.isEmpty(); ) {
      if (System.nanoTime() - since > DDL_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "sessions on the source take too long to connect",
            "Those are the processes " + connecting + ".",
            "End them, and try again.");
      }
      session.execute("SELECT pg_sleep(0.005)");
      connecting.retainAll(session.texts(CONNECTING));
    }
    return session.text("SELECT clock_timestamp()::text");
  }

  private void endEarlierSessions() throws SQLException {
    long since = System.nanoTime();
    for (List<String> pids = session.texts(EARLIER, stoppedAt);
        !pids.isEmpty();
        pids = session.texts(EARLIER, stoppedAt)) {
      SiteServer.end(session, pids);
      if (System.nanoTime() - since > DDL_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "sessions on the source do not end",
            "Those are the processes " + pids + ".",
            "Try again when they have gone.");
      }
      session.execute("SELECT pg_sleep(0.02)");
    }
  }

  /** Fails if clients have been let in again, or a transaction has written and may yet commit. */
  void checkStillStopped() throws SQLException {
    if (!isStopped()) {
      throw opened();
    } else if (!session.texts(CLIENTS + "AND backend_xid IS NOT NULL").isEmpty()) {
      throw stillWrites();
    }
    checkOnlyClientsWrite();
  }

  /**
   * A count that grows with the writes to any table, replicated or not. A session reports its own
   * up to a second late, or when it is idle or ends.
   */
  long rowsWritten() throws SQLException {
    session.execute("SELECT pg_stat_force_next_flush()"); // A trigger may have logged our DDL.
    return session.number(
        """
        SELECT coalesce(sum(pg_stat_get_tuples_inserted(c.oid) + pg_stat_get_tuples_updated(c.oid) + pg_stat_get_tuples_deleted(c.oid)), 0)::int8
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r' AND nspname !~ '^pg_'
        """);
  }

  /** If so, Tidemark's own sessions may write to a table, as they are renewed. */
  boolean hasLoginTrigger() throws SQLException {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D')");
  }

  private static ProblemException opened() {
    return new ProblemException(
        "somebody has opened the source to its clients again",
        "The database's read-only default or its CONNECT privileges have been changed.",
        "Find out what changed them, and try again.");
  }

  ProblemException stillWrites() {
    return new ProblemException(
        "the source is still being written to, and those commits would be lost",
        "A superuser, a member of role %s or a background worker overrides the read-only default."
            .formatted(role),
        "Stop that writer, and try again.");
  }

  /**
   * Called just before the site is fenced: from then on there is no way back. It takes the {@link
   * SourceAccess#version} that was proved to have stopped, and returns the new one.
   */
  synchronized String keepStopped(String proved) throws SQLException {
    checkNotReleased();
    if (!SourceAccess.version(session).equals(proved)) {
      throw opened();
    } else if (before.isPresent()) {
      alter(SourceStop.marking(source.uri().database(), false));
    }
    String version = SourceAccess.version(session);
    fenced = true;
    return version;
  }

  /** For a fence that is known to have failed. */
  synchronized void fenceFailed() {
    fenced = false;
  }

  private void checkNotReleased() {
    if (released) {
      throw new ProblemException("the promotion was cancelled", "", "");
    }
  }

  @Override
  public void close() {
    release();
    try {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    } catch (IllegalStateException ending) {
      // The hook is running, and finds nothing left to do.
    }
  }

  private void interrupted() {
    release();
    if (fenced) {
      listener.say("The source stays stopped. Run \"tidemark promote\" again to finish.");
    }
  }

  /** Begins outside the monitor, whose holder may be waiting for the source. */
  private void release() {
    synchronized (releasing) {
      released = true;
      if (before.isEmpty() || fenced) {
        return;
      } else if (adopted && besidePromotedSite) {
        listener.say(
            "WARNING: a site has been promoted, so the source stays stopped. If you have given that site up, run on the source: "
                + undo());
        return;
      }
      try (Scope scope = new Scope()) {
        giveBack(replaceSession(scope));
      } catch (SQLException e) {
        warn(e);
      }
    }
  }

  /**
   * Ends our session, and returns another. A commit that waits for a standby outlives its client,
   * unseen, and would stop the source whenever the standby came back.
   */
  private Session replaceSession(Scope scope) throws SQLException {
    Session own;
    try {
      own = source.open(scope, "promote").withNetworkTimeout(DDL_TIMEOUT);
      PromotionLock.inherit(own);
    } finally {
      session.connection().abort(Runnable::run);
    }
    String former = "SELECT pid::text FROM pg_stat_activity WHERE " + IDENTITY + " = ?";
    long since = System.nanoTime();
    for (List<String> pids = own.texts(former, identity);
        !pids.isEmpty();
        pids = own.texts(former, identity)) {
      if (System.nanoTime() - since > DDL_TIMEOUT.toNanos()) {
        throw new SQLException("process " + pids.get(0) + " on the source has to be ended first");
      }
      SiteServer.end(own, pids);
      own.execute("SELECT pg_sleep(0.02)");
    }
    return own;
  }

  private synchronized void giveBack(Session own) throws SQLException {
    if (fenced) {
      return;
    }
    Optional<SourceStop> found = SourceStop.find(own);
    if (found.isPresent() && !found.get().note().site().equals(stop.orElseThrow().note().site())) {
      return; // Our session was lost, and the promotion of another site has taken over.
    }
    try {
      stop.orElseThrow().removeGuards(own); // While no client waits for the tables.
    } catch (SQLException e) {
      // They do nothing once the source is open.
    }
    own.execute(inTransaction(change(SourceAccess.read(own), before.orElseThrow())));
    before = Optional.empty();
    listener.say("Nothing was promoted, and the source takes writes as it did before.");
    // A session keeps the default that it began with.
    SiteServer.end(own, own.texts(EARLIER, awaitConnecting(own)));
    stop.get().remove(own);
  }

  private synchronized void warn(SQLException failure) {
    listener.say(
        "WARNING: %s.%s"
            .formatted(
                Database.firstLine(failure),
                before.isEmpty() || fenced
                    ? ""
                    : " The source may still refuse its clients. Run there: " + undo()));
  }

  /** For the report. */
  synchronized String describeStop() {
    return "The source is read-only by default now, and only superusers and members of role %s may connect to it.%s"
            .formatted(role, before.isEmpty() ? "" : " This undoes that: " + undo())
        + (unguarded.isEmpty()
            ? " While it is stopped, their writes to tables and their DDL are refused too."
            : " WARNING: those can still write " + unguarded + ".")
        + " \"tidemark destroy\" removes its slot, which retains WAL until then, and any triggers of the stop.";
  }

  private String undo() {
    return inTransaction(change(SourceAccess.stopped(role), before.orElseThrow()));
  }

  private String change(SourceAccess from, SourceAccess to) {
    return from.changeTo(to, source.uri().database());
  }

  private static String inTransaction(String statements) {
    return "BEGIN READ WRITE; " + statements + " COMMIT;";
  }

  /**
   * All current definitions. This retries, since autovacuum and Tidemark itself may still lock a
   * table briefly.
   */
  String definitions() throws SQLException, InterruptedException {
    // So that our own revocation is not taken for one of the source's.
    session.call(
        "SELECT set_config('tidemark.revoked_connect', ?, false)",
        String.valueOf(admittedPublic()));
    DefinitionReader reader = new DefinitionReader(session);
    try {
      for (long since = System.nanoTime(); System.nanoTime() - since < DDL_TIMEOUT.toNanos(); ) {
        Optional<DefinitionReading> reading = reader.tryRead().filter(DefinitionReading::isExact);
        if (reading.isPresent()) {
          return reading.get().body();
        }
        Thread.sleep(100);
      }
    } finally {
      session.execute("SET lock_timeout = 0");
    }
    throw new ProblemException(
        "cannot read the source's definitions",
        "Although it is read-only by default now, a session keeps changing or locking its tables.",
        "Find that session in pg_locks, end it, and try again.");
  }

  private synchronized boolean admittedPublic() {
    return before.filter(SourceAccess::admitsPublic).isPresent();
  }

  SequenceReading sequences() throws SQLException {
    return new SequenceReader(session).next();
  }
}
