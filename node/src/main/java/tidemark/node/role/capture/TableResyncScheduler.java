package tidemark.node.role.capture;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.base.config.Config;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.CaptureWarnings;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.WriterWait;

/**
 * Resyncs closed tables through the queues, while all other tables keep replicating.
 *
 * <p>A first logical message makes the workers defer the table's changes. Then a snapshot is taken,
 * and its rows are sent in pieces. A last logical message makes the workers replay the transactions
 * that the snapshot did not see, and reopens the table. That message is sent only when the rows can
 * no longer be lost. Until then nothing else depends on this capture attempt: the next one starts
 * over with a new token.
 *
 * <p>Each table goes through these steps independently, as a {@link TableResync}. Tables that are
 * at the same step share its logical message or its snapshot.
 */
final class TableResyncScheduler {
  private static final long SHORTEST_POLL_MILLIS = 2;
  private static final long LONGEST_POLL_MILLIS = 100;
  private static final int NOTES_SHOWN = 10;

  /**
   * Starting over costs little, so a small table that is locked makes room for the next at once.
   */
  private static final Duration SMALL_LOCK_TIMEOUT = Duration.ofMillis(200);

  private static final Duration LARGE_LOCK_TIMEOUT = Duration.ofSeconds(30);

  /** The connections to the source are closed when nothing is due for this long. */
  private static final Duration IDLE = Duration.ofSeconds(2);

  private final Supplier<Config> config;
  private final Source.Slot slot;
  private final ResyncRecord resyncRecord;
  private final CaptureLoop captureLoop;
  private final ResyncNoter noter;
  private final CaptureWarnings warnings;
  private final Map<Integer, TableResync> closed = new LinkedHashMap<>();
  private Catalog observed = Catalog.EMPTY;

  TableResyncScheduler(
      Supplier<Config> config,
      Source.Slot slot,
      ResyncRecord resyncRecord,
      CaptureLoop captureLoop,
      ResyncNoter noter,
      CaptureWarnings warnings) {
    this.config = config;
    this.slot = slot;
    this.resyncRecord = resyncRecord;
    this.captureLoop = captureLoop;
    this.noter = noter;
    this.warnings = warnings;
  }

  void run() throws Exception {
    // An Open is safe only on a session that is older than its snapshot: in between, the source
    // might have crashed and lost commits that the snapshot saw.
    closed.values().forEach(TableResync::restart);
    noter.restart();
    for (; ; Thread.sleep(LONGEST_POLL_MILLIS)) {
      if (hasWork()) {
        try (Scope scope = new Scope()) {
          scope.runInterruptibly("resync", () -> work(scope));
        } finally {
          captureLoop.withdrawPieces();
        }
      }
    }
  }

  private void work(Scope scope) throws Exception {
    TableResyncSource resyncSource =
        Source.of(config.get()).tableResyncSource(scope, slot).orElseThrow();
    TableResync.Context context =
        new TableResync.Context(
            resyncSource,
            captureLoop,
            resyncRecord,
            new TableResyncWorker(scope, config, slot, captureLoop, SMALL_LOCK_TIMEOUT),
            new TableResyncWorker(scope, config, slot, captureLoop, LARGE_LOCK_TIMEOUT));
    Map<Integer, ClosureReason> noted = Map.of();
    for (long poll = SHORTEST_POLL_MILLIS; hasWork(); Thread.sleep(poll)) {
      if (!observed.closed().equals(noted)) {
        noted = observed.closed();
        noter.update(resyncSource.notes());
      }
      List<TableResync.Step> before = steps();
      lookAtWriters(resyncSource);
      for (TableResync table : closed.values()) {
        table.advance(context);
      }
      read(context.small());
      read(context.large());
      begin(context);
      reopen(resyncSource);
      poll =
          steps().equals(before)
              ? Math.min(LONGEST_POLL_MILLIS, poll + 1 + poll / 4)
              : SHORTEST_POLL_MILLIS;
    }
  }

  private void begin(TableResync.Context context) throws SQLException {
    for (TableResyncWorker worker : List.of(context.small(), context.large())) {
      worker.recount(
          those(table -> table.waitsFor(worker)).stream().map(TableResync::tableBytes).toList());
    }
    List<TableResync> group = new ArrayList<>();
    for (TableResync table : closed.values()) {
      if (table.isContended()) {
        table.beginAlone(context, whileNoOtherIsDue());
      } else if (group.size() < TableResyncWorker.MOST_TABLES && table.prepareToBegin(context)) {
        group.add(table);
      }
    }
    if (!group.isEmpty()) {
      begin(context, group);
    }
  }

  /** All resyncs share a thread, so a long wait for a lock has to give way to the others. */
  private BooleanSupplier whileNoOtherIsDue() {
    List<TableResync> others = those(table -> !table.isContended());
    Set<Integer> known = Set.copyOf(observed.closed().keySet());
    return () ->
        others.stream().noneMatch(table -> table.isDueWithin(Duration.ZERO))
            && known.containsAll(captureLoop.catalog().closed().keySet());
  }

  /** A group that fails is halved, until the table that is the cause is alone. */
  private static void begin(TableResync.Context context, List<TableResync> group)
      throws SQLException {
    Map<Integer, Long> tokens = new LinkedHashMap<>();
    group.forEach(table -> tokens.put(table.relation(), table.token()));
    try {
      Lsn commit = context.source().begin(tokens);
      group.forEach(table -> table.begun(commit));
    } catch (SQLException e) {
      if (group.size() == 1 || Database.isUnavailable(e)) {
        group.get(0).failedToBegin(context, e);
      } else {
        begin(context, group.subList(0, group.size() / 2));
        begin(context, group.subList(group.size() / 2, group.size()));
      }
    }
  }

  private void read(TableResyncWorker worker) throws SQLException {
    Lsn read = captureLoop.read();
    Catalog catalog = captureLoop.catalog();
    List<TableResync> group =
        those(table -> table.waitsFor(worker) && table.hasTokenIn(catalog, read));
    if (!group.isEmpty() && worker.reading().isEmpty()) {
      worker.read(
          group.stream().map(table -> table.beginReading(catalog)).toList(),
          group.stream().anyMatch(TableResync::hasFailedBefore));
    }
  }

  private void reopen(TableResyncSource resyncSource)
      throws IOException, SQLException, InterruptedException {
    Lsn queued = captureLoop.lowestWatermark().lsn();
    List<TableResync> group = those(table -> table.isQueuedBy(queued));
    if (!group.stream().allMatch(TableResync::awaitsItsGroup)) {
      Lsn rowsEnd = group.stream().map(TableResync::rowsEnd).reduce(Lsn.ZERO, Lsn::max);
      long queues = resyncRecord.markSafe(rowsEnd);
      noter.beforeOpening(group, resyncSource.notes());
      Lsn commit =
          resyncSource.announce(
              SchemaChange.OpenSeveral.of(
                  group.stream().map(table -> table.open(queues, rowsEnd)).toList()));
      group.forEach(table -> table.opening(commit));
    }
  }

  /** At most as many as a group may have. */
  private List<TableResync> those(Predicate<TableResync> wanted) {
    return closed.values().stream().filter(wanted).limit(TableResyncWorker.MOST_TABLES).toList();
  }

  /** Also brings the list of closed tables, and the notes about them, up to date. */
  @SuppressWarnings("ReferenceEquality")
  private boolean hasWork() {
    Catalog catalog = captureLoop.catalog();
    if (catalog != observed) {
      observed = catalog;
      Set<Integer> resyncable = new LinkedHashSet<>(catalog.closed().keySet());
      // The catalog gives such a table another cause once it can be replicated.
      resyncable.removeIf(
          id -> catalog.closed().get(id).cause() == ClosureReason.Cause.UNSUPPORTED);
      closed.keySet().retainAll(resyncable);
      Map<Integer, Table> tables = resyncable.isEmpty() ? Map.of() : catalog.tablesById();
      for (int relation : resyncable) {
        closed
            .computeIfAbsent(relation, TableResync::new)
            .observe(catalog, Optional.ofNullable(tables.get(relation)));
      }
    }
    warnings.resync(notes());
    return closed.values().stream().anyMatch(table -> table.isDueWithin(IDLE));
  }

  private void lookAtWriters(TableResyncSource resyncSource) throws SQLException {
    List<TableResync> waiting =
        closed.values().stream().filter(TableResync::awaitsWriters).toList();
    if (!waiting.isEmpty()) {
      Map<Integer, Set<WriterWait.Writer>> writers =
          resyncSource.writers(waiting.stream().map(TableResync::relation).toList());
      for (TableResync table : waiting) {
        table.sawWriters(resyncSource, writers.getOrDefault(table.relation(), Set.of()));
      }
    }
  }

  private List<TableResync.Step> steps() {
    return closed.values().stream().map(TableResync::step).toList();
  }

  /** The tables that are being read come last: {@code resync} takes its progress from the end. */
  private String notes() {
    List<String> lines =
        closed.values().stream()
            .sorted(
                Comparator.comparing(
                        (TableResync table) -> table.step() == TableResync.Step.READING)
                    .thenComparing(TableResync::step, Comparator.reverseOrder()))
            .map(TableResync::note)
            .filter(note -> !note.isEmpty())
            .toList();
    return lines.stream()
        .skip(Math.max(0, lines.size() - NOTES_SHOWN))
        .collect(Collectors.joining("\n"));
  }
}
