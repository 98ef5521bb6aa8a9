package tidemark.node.role.capture;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.capture.SettledWal;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.ddl.UnreportedDdl;
import tidemark.core.ddl.UnreportedDdl.Report;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.UserType;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.SchemaProbe;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceCatalog;

/**
 * Vouches for the events that capture {@linkplain tidemark.core.capture.HeldEvents holds}, by a
 * quick look at the source's catalogs that locks no table. What has changed there without a report
 * is closed first. Finding out what became of it is left to the {@link SchemaComparison}.
 */
final class CatalogWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogWatch.class);
  private static final RateLimitedLog WARNINGS = new RateLimitedLog(LOG);

  /** The pause is this many times as long as a look, so quick ones take a third of a core. */
  private static final int PAUSE_FACTOR = 2;

  private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(3).toNanos();

  /** A look that was slow for a passing reason must not hold up the next for long. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  private final Source source;
  private final Source.Slot slot;
  private final CaptureLoop captureLoop;
  private final EarlyClosureRecord record;
  private final SettledWal settledWal = new SettledWal();

  /** The version at which each relation was last found to match capture's catalog. */
  private final Map<Integer, Long> agreed = new HashMap<>();

  /** While neither changes, there is nothing more to close. */
  private long judgedDigest;

  private Optional<Catalog> judgedCatalog = Optional.empty();

  /** No scan is tried again until the WAL has been received up to here. */
  private Lsn unscannable = Lsn.ZERO;

  /** The reports that a scan has found, which hold until capture has read up to its end. */
  private Set<Report> scanned = Set.of();

  private Lsn scannedUpTo = Lsn.ZERO;

  CatalogWatch(
      Source source, Source.Slot slot, CaptureLoop captureLoop, EarlyClosureRecord record) {
    this.source = source;
    this.slot = slot;
    this.captureLoop = captureLoop;
    this.record = record;
  }

  /**
   * Keeps one session, since the source may give no other. In a "smart" shutdown the source's
   * {@link Source.Watch} ends the attempt, and with it this session.
   */
  void run(Scope attempt) throws Exception {
    Optional<SchemaProbe> probe = source.schemaProbe(attempt, slot);
    if (probe.isEmpty()) {
      captureLoop.vouch(Lsn.MAX, xid -> true, Lsn.MAX);
      Thread.sleep(Long.MAX_VALUE);
    }
    while (true) {
      if (captureLoop.awaitHeld(IDLE_NANOS)) {
        TimeUnit.NANOSECONDS.sleep(lookUnlessLocked(probe.get()));
      }
    }
  }

  /** Returns the nanoseconds to pause for. */
  private long lookUnlessLocked(SchemaProbe probe) throws Exception {
    try {
      long began = System.nanoTime();
      Lsn flushed = probe.flushed();
      SourceCatalog.Look look = probe.look();
      long pause = PAUSE_FACTOR * (System.nanoTime() - began);
      Lsn settled = settledWal.observe(flushed, look.oldestRunning(), look.nextXid(), began);
      captureLoop.vouch(
          judge(probe, look).orElse(flushed).min(flushed), look.snapshot()::sees, settled);
      return Math.min(LONGEST_PAUSE_NANOS, Math.max(SHORTEST_PAUSE_NANOS, pause));
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw e;
      }
      WARNINGS.warn("capture waits for a lock on the source's system catalogs");
      return LONGEST_PAUSE_NANOS;
    }
  }

  /** Closes what needs it. Returns an LSN if the look does not hold beyond that. */
  @SuppressWarnings("ReferenceEquality")
  private Optional<Lsn> judge(SchemaProbe probe, SourceCatalog.Look look) throws Exception {
    Catalog catalog = captureLoop.catalog();
    if (judgedCatalog.orElse(null) == catalog && judgedDigest == look.digest()) {
      return Optional.empty();
    }
    judgedCatalog = Optional.empty();
    Map<Integer, Long> versions = probe.quickVersions();
    agreed.entrySet().retainAll(versions.entrySet());
    Set<Integer> examined = new TreeSet<>(versions.keySet());
    examined.addAll(catalog.source().relations().keySet());
    examined.removeAll(agreed.keySet());
    if (!examined.isEmpty()) {
      UnreportedDdl ddl = new UnreportedDdl(catalog, examined, probe.outline(examined));
      if (examined.contains(UnreportedDdl.TYPES) && !compareTypes(probe, catalog, ddl)) {
        examined.remove(UnreportedDdl.TYPES);
      }
      examined.stream()
          .filter(id -> versions.containsKey(id) && !ddl.differing().contains(id))
          .forEach(id -> agreed.put(id, versions.get(id)));
      Optional<Set<Report>> reported = reportsFor(probe, ddl);
      boolean closed =
          close(probe, reported.map(ddl::closing).orElseGet(ddl::closingWhateverIsReported));
      if (reported.isEmpty() || !closed) {
        return Optional.of(captureLoop.received());
      }
    }
    judgedDigest = look.digest();
    judgedCatalog = Optional.of(catalog);
    return Optional.empty();
  }

  /** Returns false if a type is locked. That must not hold up all tables. */
  private static boolean compareTypes(SchemaProbe probe, Catalog catalog, UnreportedDdl ddl)
      throws SQLException {
    List<Integer> types = catalog.types().stream().map(UserType::id).toList();
    try {
      if (!types.isEmpty()) {
        ddl.compareTypes(catalog, probe.describe(List.of(), types));
      }
      return true;
    } catch (SQLException e) {
      if (!Database.isLockWait(e)) {
        throw e;
      }
      return false;
    }
  }

  /** What the triggers have reported, as far as it can matter. Empty if that cannot be known. */
  private Optional<Set<Report>> reportsFor(SchemaProbe probe, UnreportedDdl ddl)
      throws IOException, SQLException, InterruptedException {
    if (!ddl.closing(reported()).isEmpty()) {
      for (Lsn end = probe.flush(); !captureLoop.received().covers(end); Thread.sleep(1)) {
        if (captureLoop.holdsAllItCan() && !captureLoop.received().covers(end)) {
          return ddl.closing(reported()).isEmpty() ? Optional.of(reported()) : scan(probe, end);
        }
      }
    }
    return Optional.of(reported());
  }

  /** Empty if that fails, or if reading will end at an obstacle, which may be the cause. */
  private Optional<Set<Report>> scan(SchemaProbe probe, Lsn end) throws IOException {
    if (!captureLoop.received().covers(unscannable)) {
      return Optional.empty();
    }
    Lsn from = captureLoop.read();
    LOG.info("scanning {} MB of WAL for reports of DDL", (end.bits() - from.bits()) >> 20);
    Set<Report> reported = reported();
    try {
      probe.scanReports(
          from,
          end,
          message -> {
            reported.addAll(UnreportedDdl.reportedIn(message));
            unscannable = message instanceof SourceMessage.Obstacle ? end : unscannable;
          });
    } catch (SQLException e) {
      LOG.warn("cannot scan the backlog for reports of DDL: {}", Database.firstLine(e));
      unscannable = end;
    }
    if (unscannable.equals(end)) {
      return Optional.empty();
    }
    scanned = reported;
    scannedUpTo = end;
    return Optional.of(reported);
  }

  private Set<Report> reported() {
    Set<Report> reported = new HashSet<>(captureLoop.reported());
    if (!captureLoop.read().covers(scannedUpTo)) {
      reported.addAll(scanned);
    }
    return reported;
  }

  /** Returns false if an earlier attempt's closure has to be passed first. */
  private boolean close(SchemaProbe probe, List<SchemaChange> changes) throws Exception {
    if (changes.isEmpty()) {
      return true;
    }
    Lsn commit = captureLoop.earlyClosureCommit();
    if (!record.add(commit, changes, captureLoop.durable().consistent())) {
      return false;
    }
    LOG.info("the source's catalogs have changed without a report; closing tables at {}", commit);
    captureLoop.closeEarly(commit, changes);
    // For copies that have passed that LSN, since their queues were lost.
    for (SchemaChange change : changes) {
      probe.announce(change);
    }
    return true;
  }
}
