package tidemark.node.role.keeper;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.keeper.CommitRule;
import tidemark.core.keeper.Keeper;
import tidemark.core.keeper.WalHistory;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.keeper.KeeperDisk;
import tidemark.node.io.keeper.KeeperSession;
import tidemark.node.io.keeper.WalTap;
import tidemark.node.io.source.objects.SourceStop;
import tidemark.node.io.source.physical.PhysicalWalStream;

/**
 * Streams the source's WAL to the keeper's disk, and confirms it.
 *
 * <p>Its slot is temporary. The source counts connections and not names, so the slot keeps a keeper
 * from counting twice. It need not retain WAL, since the logical slot does, and so a keeper that is
 * gone for good leaves nothing that could fill the source's disk.
 */
final class WalReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(WalReceiver.class);

  /** An idle source sends a keepalive every five seconds. */
  private static final Duration SILENCE = Duration.ofSeconds(12);

  private static final Duration LOCK_WAIT = Duration.ofSeconds(1);
  private static final long REFUSAL_MILLIS = 1000;
  private static final String WAL_REMOVED = "58P01";

  private final Scope role;
  private final Database source;
  private final String name;
  private final KeeperDisk disk;
  private final WalTap tap;
  private final AtomicReference<Optional<Prepared>> prepared =
      new AtomicReference<>(Optional.empty());
  private volatile Scope connection = new Scope();
  private volatile boolean isConfirming;
  private volatile String problem = "";

  private record Login(Session session, boolean takesSql) {}

  /** A login to the database for the next connection. */
  private record Prepared(Scope scope, Session session) {}

  /** What SQL shows of the source. */
  private record View(Keeper.Source source, CommitRule rule) {}

  WalReceiver(Scope role, Database source, String name, KeeperDisk disk, WalTap tap) {
    this.role = role;
    this.source = source;
    this.name = name;
    this.disk = disk;
    this.tap = tap;
  }

  void start() {
    role.spawn(
        "keeper",
        () -> {
          Retry retry = new Retry("keeper", reason -> problem = reason);
          while (!disk.ask(Keeper::isFenced)) {
            retry.run(this::receive);
          }
          problem = "a promotion has fenced the keeper";
        });
  }

  void disconnect() {
    connection.fail(new IOException("the keeper has been fenced"));
  }

  boolean isConfirming() {
    return isConfirming && !connection.hasEnded();
  }

  String problem() {
    return problem;
  }

  /** Returns when another connection should follow at once. */
  private void receive(Scope scope) throws Exception {
    isConfirming = false;
    connection = scope;
    if (disk.ask(Keeper::isFenced)) {
      return;
    }
    Login login = logIn(scope);
    Session session = login.session().withNetworkTimeout(SILENCE);
    createSlot(session);
    disk.settle();
    KeeperSession asked = new KeeperSession(session);
    Optional<View> view = login.takesSql() ? viewUnlessLocked(asked) : Optional.empty();
    Keeper.Source found = view.isPresent() ? view.get().source() : examineBlindly(asked);
    String started = found.run();
    Keeper.Start start = disk.ask(keeper -> keeper.startWith(found));
    if (start instanceof Keeper.Refuse refuse) {
      disk.refuse(refuse);
    } else {
      disk.start(found, start);
    }
    if (view.isPresent()) {
      disk.saw(found.history().system(), started, view.get().rule());
    } else {
      scope.spawn("keeper: waiting for the catalogs", () -> failOnceUnlocked(scope));
    }
    if (start instanceof Keeper.Refuse refuse) {
      Thread.sleep(REFUSAL_MILLIS);
      throw refusal(refuse);
    }
    Lsn from = start instanceof Keeper.GoOn goOn ? goOn.from() : ((Keeper.StartOver) start).from();
    PhysicalWalStream wal = new PhysicalWalStream(session, login.takesSql());
    noteRemoval(started, () -> stream(scope, wal, found.history(), from, started));
  }

  private void noteRemoval(String started, Task streaming) throws Exception {
    try {
      streaming.run();
    } catch (SQLException e) {
      if (WAL_REMOVED.equals(e.getSQLState())) {
        disk.found(started, Keeper.Finding.REMOVED);
      }
      throw e;
    }
  }

  /**
   * A commit that waits for the keepers may have locked a catalog, as {@code VACUUM FULL} does.
   * Then nobody can log in to its database, nor to one that has been closed while the server's
   * others commit. So the keeper logs in without one, and can ask less.
   */
  private Login logIn(Scope scope) throws SQLException {
    Optional<Prepared> ready = prepared.getAndSet(Optional.empty());
    if (ready.isPresent()) {
      scope.own(() -> role.release(ready.get().scope()));
      return new Login(ready.get().session(), true);
    }
    long began = System.nanoTime();
    try {
      return new Login(enterDatabase(scope), true);
    } catch (SQLException e) {
      boolean hasWaited = System.nanoTime() - began >= LOCK_WAIT.toNanos();
      if (!(Database.isUnavailable(e) && hasWaited) && !SourceStop.refused(e)) {
        throw e;
      }
      return new Login(source.openPhysical(scope, name, PhysicalWalStream.TIMEOUT_SETTING), false);
    }
  }

  private Session enterDatabase(Scope scope) throws SQLException {
    Session session =
        source.open(
            scope,
            "keeper",
            Map.of(
                "replication",
                "database",
                "preferQueryMode",
                "simple",
                "ApplicationName",
                name,
                "socketTimeout",
                Long.toString(SILENCE.toSeconds())));
    session.execute("SET lock_timeout = " + LOCK_WAIT.toMillis());
    return session;
  }

  private void createSlot(Session session) throws SQLException {
    session.execute("CREATE_REPLICATION_SLOT " + name + " TEMPORARY PHYSICAL");
  }

  private Optional<View> viewUnlessLocked(KeeperSession asked) throws SQLException {
    try {
      return Optional.of(
          new View(
              asked.examine(disk.ask(Keeper::stored).slot()),
              asked.ruleAfter(disk.ask(Keeper::rule), unused -> false)));
    } catch (SQLException e) {
      if (Database.isLockWait(e)) {
        createSlot(asked.session()); // An error drops the session's temporary slots.
        return Optional.empty();
      }
      throw e;
    }
  }

  private Keeper.Source examineBlindly(KeeperSession asked) throws SQLException {
    LOG.warn("the source's database does not answer, so the keeper streams without asking it");
    return asked.examineBlindly(disk.ask(Keeper::stored).history());
  }

  /**
   * Nothing is trimmed, and no catalogs are read, until the keeper knows which server this is. It
   * logs in while it still confirms, since a login trigger's commit may wait for it.
   */
  private void failOnceUnlocked(Scope parent) throws InterruptedException, IOException {
    while (true) {
      Thread.sleep(LOCK_WAIT.toMillis());
      Scope scope = role.own(new Scope());
      AtomicBoolean isKept = new AtomicBoolean();
      AutoCloseable unlessKept =
          parent.own(
              () -> {
                if (!isKept.get()) {
                  role.release(scope);
                }
              });
      try {
        KeeperSession asked = new KeeperSession(enterDatabase(scope));
        asked.lowestRestart();
        asked.rule();
        isKept.set(true);
        prepared.set(Optional.of(new Prepared(scope, asked.session())));
        throw new IOException("the source's database answers again");
      } catch (SQLException e) {
        parent.release(unlessKept);
      }
    }
  }

  private static ProblemException refusal(Keeper.Refuse refuse) {
    return new ProblemException(
        "the keeper does not follow this source, so commits that wait for it hang",
        refuse.reason() + " The keeper may have the only copy of acknowledged commits.",
        Keeper.WAYS_OUT);
  }

  /** Returns at a difference, and where a former timeline ends. */
  private void stream(
      Scope scope, PhysicalWalStream wal, WalHistory history, Lsn from, String started)
      throws SQLException, IOException, InterruptedException {
    long kept = disk.wal().end().bits();
    byte[] overlap = new byte[(int) (kept - from.bits())];
    disk.wal()
        .read(
            from,
            new Lsn(kept),
            (lsn, bytes, first, last) ->
                System.arraycopy(bytes, first, overlap, (int) (lsn - from.bits()), last - first));
    WalHistory.Timeline timeline = history.at(new Lsn(kept));
    // A timeline's own files begin with the segment in which it forked.
    Lsn begin = from.max(timeline.begin());
    long until = history.endOf(timeline).bits();
    wal.startKeeping(name, begin, timeline.number());
    UnsyncedWal unsynced = new UnsyncedWal(kept);
    long at = begin.bits();
    while (at < kept) {
      Optional<PhysicalWalStream.Piece> next = wal.next();
      if (next.isPresent()) {
        PhysicalWalStream.Piece piece = next.get();
        int length = (int) (Math.min(piece.end(), until) - at);
        int known = (int) Math.min(length, kept - at);
        int offset = (int) (at - from.bits());
        if (!Arrays.equals(
            piece.bytes(), piece.from(), piece.from() + known, overlap, offset, offset + known)) {
          disk.found(started, Keeper.Finding.DIFFERS);
          return;
        }
        unsynced.add(piece.bytes(), piece.from() + known, length - known);
        at += length;
      }
    }
    problem = "";
    disk.follow(started);
    WalTap.Inflow inflow = scope.own(tap.follow(started, disk.wal(), at));
    LOG.info("keeper {} streams the WAL from {}", name, new Lsn(kept));
    WalPump pump = new WalPump(wal, at, unsynced, inflow, disk, () -> isConfirming = true);
    pump.confirm(disk.confirmable());
    scope.spawn("keeper-1", () -> noteRemoval(started, () -> pump.takeTurns(until)));
    pump.takeTurns(until);
  }
}
