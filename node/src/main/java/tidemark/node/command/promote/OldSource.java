package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.DefinitionReader;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.promotion.PromotionReadiness;
import tidemark.node.io.sequence.SequenceReader;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceStop;
import tidemark.node.io.source.objects.WalReaders;

/**
 * The source of a planned promotion, which has to stop taking writes. It takes them again when this
 * is closed or the process is told to end, unless the site has been fenced by then. Only the
 * process that has closed the source ever opens it.
 */
final class OldSource implements AutoCloseable {
  /**
   * The sessions that could write, other than Tidemark's. A replication connection can run SQL too,
   * unless it is streaming.
   */
  private static final String CLIENTS =
      """
      SELECT pid::text FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL
        AND pid NOT IN (%s)
        AND pid NOT IN (SELECT pid FROM pg_stat_replication WHERE state <> 'startup')
      """
          .formatted(Database.OWN_SOURCE_SESSIONS);

  /** A session holds this lock from before it is admitted to the database until it is listed. */
  private static final String CONNECTING =
      """
      SELECT pid::text FROM pg_locks JOIN pg_database d ON d.oid = objid
      WHERE classid = 'pg_database'::regclass AND mode = 'RowExclusiveLock' AND datname = current_database()
      """;

  private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(10);

  private final DatabaseUri uri;
  private final Session session;
  private final Session impatient;
  private final DefinitionReader reader;
  private final SourceStop stop;
  private final ProgressListener listener;
  private final Thread onSignal = new Thread(this::interrupted);

  /** The transaction with which we have closed the source, or may have. */
  private volatile Optional<String> closedBy = Optional.empty();

  private boolean fenced;
  private boolean released;

  private OldSource(
      DatabaseUri uri,
      Session session,
      Session impatient,
      SourceStop stop,
      ProgressListener listener)
      throws SQLException {
    this.impatient = impatient;
    reader = new DefinitionReader(impatient);
    this.uri = uri;
    this.session = session;
    this.stop = stop;
    this.listener = listener;
  }

  static OldSource open(Scope scope, DatabaseUri uri, ProgressListener listener)
      throws InterruptedException {
    Database source = Database.source(uri);
    try {
      Session session = source.open(scope, "promote");
      PromotionLock.acquireOnSource(session, uri);
      // After a failover that lost the stop, the source would take writes again. With a standby
      // that is down, the wait comes at the first endOfWal, before anything has been changed.
      session.execute("SET synchronous_commit = on");
      OldSource opened =
          new OldSource(
              uri,
              session,
              source.open(scope, "promote"),
              SourceStop.connect(scope, uri, "promote"),
              listener);
      Runtime.getRuntime().addShutdownHook(opened.onSignal);
      return scope.own(opened);
    } catch (SQLException e) {
      if (SourceStop.refused(e)) {
        throw new ProblemException(List.of(SourceStop.foundClosed(uri)));
      }
      throw new ProblemException(
          source.cannotUse(e).message(),
          e.getMessage(),
          "A planned promotion needs the source. If it is gone for good, add --source-lost.");
    }
  }

  /** For a planned promotion that has failed, however early: says how to open a closed source. */
  static void warnIfClosed(DatabaseUri source, ProgressListener listener) {
    try (Scope asking = new Scope()) {
      Database.source(source).open(asking, "promote");
    } catch (SQLException e) {
      if (SourceStop.refused(e)) {
        Problem closed = SourceStop.foundClosed(source);
        listener.say("WARNING: %s. %s".formatted(closed.message(), closed.hint()));
      }
    }
  }

  Session session() {
    return session;
  }

  /** Changes nothing. */
  void checkCanStop() throws SQLException {
    refuseFor(obstaclesToStopping());
  }

  List<Problem> obstaclesToStopping() throws SQLException {
    List<Problem> obstacles =
        new ArrayList<>(PromotionReadiness.lackOfRightsToStop(session).stream().toList());
    List<String> subscriptions =
        session.texts(
            "SELECT subname::text FROM pg_subscription JOIN pg_database d ON d.oid = subdbid"
                + " WHERE subenabled AND datname = current_database()");
    if (!subscriptions.isEmpty()) {
      obstacles.add(
          new Problem(
              "the source has enabled subscriptions: " + String.join(", ", subscriptions),
              "The promoted database will not have them, and what they bring would be lost.",
              "Run ALTER SUBSCRIPTION ... DISABLE for each, and try again."));
    }
    if (session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())")) {
      obstacles.add(
          new Problem(
              "the source has prepared transactions",
              "They cannot be finished in a closed database, and would be lost.",
              "Finish those in pg_prepared_xacts, and try again."));
    }
    return obstacles;
  }

  private static void refuseFor(List<Problem> problems) {
    if (!problems.isEmpty()) {
      throw new ProblemException(problems);
    }
  }

  /** Fails unless capture reads this very server. A clone has the same identifier and slot. */
  void checkIsRead(Source.Slot slot) throws SQLException, InterruptedException {
    for (long since = System.nanoTime(); !WalReaders.isBeingRead(session, slot.name()); ) {
      if (System.nanoTime() - since > READER_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "Tidemark is not reading the source at " + uri,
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
    session.withNetworkTimeout(closedBy.isPresent() ? DDL_TIMEOUT : Duration.ZERO);
    Lsn end = session.lsn("SELECT pg_logical_emit_message(true, 'tidemark promote', '')::text");
    session.withNetworkTimeout(Duration.ZERO);
    return end;
  }

  /**
   * Closes the source, and ends its clients' sessions. Tidemark keeps the sessions that it has, and
   * gets no new one either.
   */
  void stopWrites() throws SQLException {
    checkCanEndAll();
    keepClientsOut();
    awaitConnecting();
    endClients();
    checkCanStop();
  }

  /**
   * Fails if this role may not terminate some client, before all others are disconnected in vain.
   */
  private void checkCanEndAll() throws SQLException {
    List<String> superusers =
        session.texts(
            CLIENTS
                + "AND usesysid IN (SELECT oid FROM pg_roles WHERE rolsuper) AND NOT current_setting('is_superuser')::bool");
    if (!superusers.isEmpty()) {
      throw new ProblemException(
          "superusers are connected to the source, and Tidemark's role may not disconnect them",
          "Those are the processes " + superusers + ".",
          "End them, and try again.");
    }
  }

  private synchronized void keepClientsOut() throws SQLException {
    checkNotReleased();
    listener.say(
        "If this command is killed, run it again. To give up before the replica takes writes, run this in another database of the source's server: "
            + SourceStop.reopening(uri.database()));
    stop.close(transaction -> closedBy = Optional.of(transaction));
  }

  /** Waits until every session that was admitted before the stop is listed. */
  private void awaitConnecting() throws SQLException {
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
  }

  private void endClients() throws SQLException {
    long since = System.nanoTime();
    for (List<String> pids = session.texts(CLIENTS);
        !pids.isEmpty();
        pids = session.texts(CLIENTS)) {
      OtherSessions.end(session, pids);
      if (System.nanoTime() - since > DDL_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "sessions on the source do not end",
            "Those are the processes " + pids + ".",
            "Try again when they have gone.");
      }
      session.execute("SELECT pg_sleep(0.005)");
    }
  }

  /** For when Tidemark needs a new session after all. The source can then be stopped again. */
  synchronized void letClientsIn() throws SQLException {
    checkStillStopped();
    stop.reopen();
    closedBy = Optional.empty();
  }

  /** Returns the {@link SourceStop#version} of a source that has been closed all along. */
  synchronized String checkStillStopped() throws SQLException {
    checkNotReleased();
    String version = stop.version();
    if (!stop.closedBy().equals(closedBy)) {
      throw new ProblemException(
          "somebody has opened the source to its clients again",
          "The database has been altered since this command closed it.",
          "Find out what altered it, and try again.");
    }
    return version;
  }

  /** Called just before the site is fenced: from then on there is no way back. */
  synchronized String keepStopped() throws SQLException {
    String version = checkStillStopped();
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

  private synchronized void interrupted() {
    release();
    if (fenced) {
      listener.say("The source stays closed. Run \"tidemark promote\" again to finish.");
    }
  }

  /** On a new session, since a failure may have cost the first. */
  private synchronized void release() {
    released = true;
    if (closedBy.isEmpty() || fenced) {
      return;
    }
    try (Scope scope = new Scope()) {
      SourceStop again = SourceStop.connect(scope, uri, "promote");
      endOwnSessions(again.session());
      Optional<String> found = again.closedBy();
      if (found.isPresent() && !found.equals(closedBy)) {
        throw new SQLException("somebody else has altered the source's database");
      } else if (found.isPresent()) {
        again.reopen();
      }
      listener.say("Nothing was promoted, and the source takes writes as it did before.");
    } catch (SQLException | ProblemException e) {
      listener.say(
          "WARNING: %s. The source may still be closed. This opens it, from another database: %s"
              .formatted(
                  String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
                  SourceStop.reopening(uri.database())));
    }
    closedBy = Optional.empty();
  }

  /** The commit of the stop may be on its way, and another may be waiting for a standby. */
  private void endOwnSessions(Session other) throws SQLException {
    other.call(
        """
        SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
        WHERE pid IN (?, ?) AND pid <> pg_backend_pid() AND application_name ^@ 'tidemark promote' AND usename = session_user
        """,
        session.backendPid(),
        stop.session().backendPid());
  }

  /** For the report. */
  String describeStop() {
    return "The source's database is closed, to superusers too. \"tidemark destroy\" drops its slot, which retains WAL until then."
        + " This opens it again, from another database: "
        + SourceStop.reopening(uri.database());
  }

  /**
   * All current definitions. This retries, since autovacuum and Tidemark itself may still lock a
   * table briefly.
   */
  String definitions() throws SQLException, InterruptedException {
    for (long since = System.nanoTime(); System.nanoTime() - since < DDL_TIMEOUT.toNanos(); ) {
      Optional<DefinitionReading> reading =
          tryReadingDefinitions().filter(DefinitionReading::isExact);
      if (reading.isPresent()) {
        return reading.get().body();
      }
      Thread.sleep(100);
    }
    throw new ProblemException(
        "cannot read the source's definitions",
        "Although it is closed now, a session keeps changing or locking its tables.",
        "Find that session in pg_locks, end it, and try again.");
  }

  /**
   * One try at reading the definitions. They are printed again only if they have changed since the
   * last call.
   */
  Optional<DefinitionReading> tryReadingDefinitions() throws SQLException {
    return reader.tryRead();
  }

  Optional<Problem> problemWithDefinitions() {
    return reader.obstacle().or(reader::shortfall);
  }

  /** A session that waits for no lock. */
  Session impatientSession() {
    return impatient;
  }

  SequenceReading sequences() throws SQLException {
    return new SequenceReader(session).next();
  }
}
