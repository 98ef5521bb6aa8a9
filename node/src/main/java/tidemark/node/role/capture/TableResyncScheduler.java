package tidemark.node.role.capture;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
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
 * <p>Each table goes through these steps independently, as a {@link TableResync}.
 */
final class TableResyncScheduler {
  private static final long SHORTEST_POLL_MILLIS = 2;
  private static final long LONGEST_POLL_MILLIS = 100;
  private static final int NOTES_SHOWN = 10;

  /** The connections to the source are closed when nothing is due for this long. */
  private static final Duration IDLE = Duration.ofSeconds(2);

  private final Source source;
  private final Source.Slot slot;
  private final ResyncRecord resyncRecord;
  private final CaptureLoop captureLoop;
  private final CaptureWarnings warnings;
  private final Map<Integer, TableResync> closed = new LinkedHashMap<>();
  private Catalog observed = Catalog.EMPTY;

  TableResyncScheduler(
      Source source,
      Source.Slot slot,
      ResyncRecord resyncRecord,
      CaptureLoop captureLoop,
      CaptureWarnings warnings) {
    this.source = source;
    this.slot = slot;
    this.resyncRecord = resyncRecord;
    this.captureLoop = captureLoop;
    this.warnings = warnings;
  }

  void run() throws Exception {
    // An Open is safe only on a session that is older than its snapshot: in between, the source
    // might have crashed and lost commits that the snapshot saw.
    closed.values().forEach(TableResync::restart);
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
    TableResyncSource resyncSource = source.tableResyncSource(scope, slot).orElseThrow();
    TableResyncWorker small = TableResyncWorker.forSmallTables(scope, source, slot);
    TableResyncWorker large = TableResyncWorker.forLargeTables(scope, source, slot);
    for (long poll = SHORTEST_POLL_MILLIS; hasWork(); Thread.sleep(poll)) {
      List<TableResync.Step> before = steps();
      lookAtWriters(resyncSource);
      for (TableResyncWorker resyncWorker : List.of(small, large)) {
        resyncWorker.recount(
            closed.values().stream().filter(table -> table.occupies(resyncWorker)).count());
      }
      TableResync.Context context =
          new TableResync.Context(resyncSource, captureLoop, resyncRecord, small, large);
      for (TableResync table : closed.values()) {
        table.advance(context);
      }
      poll =
          steps().equals(before)
              ? Math.min(LONGEST_POLL_MILLIS, poll + 1 + poll / 4)
              : SHORTEST_POLL_MILLIS;
    }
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
      waiting.forEach(table -> table.sawWriters(writers.getOrDefault(table.relation(), Set.of())));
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
