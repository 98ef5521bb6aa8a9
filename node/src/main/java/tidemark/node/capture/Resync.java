package tidemark.node.capture;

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
import tidemark.core.capture.Release;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Closure;
import tidemark.core.schema.Table;
import tidemark.node.cluster.Notes;
import tidemark.node.config.Config;
import tidemark.node.source.Recopying;
import tidemark.node.source.Source;
import tidemark.node.source.WriterWait;
import tidemark.node.task.Scope;

/**
 * Copies closed tables again, through the queues, while all others go on.
 *
 * <p>A first notice has the workers defer the table's changes. Then a snapshot is taken, and its
 * rows travel in pieces. A last notice has the workers replay the transactions that the snapshot
 * did not see, and opens the table. It is sent only when the rows can no longer be lost. Until then
 * nothing else rests on this attempt: the next one starts over under a new token.
 *
 * <p>Each table takes these steps by itself, as a {@link TableRecopy}.
 */
final class Resync {
  private static final long SHORTEST_POLL_MILLIS = 2;
  private static final long LONGEST_POLL_MILLIS = 100;
  private static final int NOTES_SHOWN = 10;

  /** The connections to the source are closed when nothing is due for this long. */
  private static final Duration IDLE = Duration.ofSeconds(2);

  private final Source source;
  private final Source.Slot slot;
  private final Pacer pacer;
  private final Release release;
  private final Notes notes;
  private final Map<Integer, TableRecopy> closed = new LinkedHashMap<>();
  private Catalog observed = Catalog.EMPTY;

  Resync(Config config, Source source, Source.Slot slot, Pacer pacer, Notes notes) {
    this.source = source;
    this.slot = slot;
    this.pacer = pacer;
    this.notes = notes;
    release = new Release(config.queue().copies() > 1);
  }

  void run() throws Exception {
    // An Open is safe only on a session that is older than its snapshot: in between, the source
    // might have crashed and lost commits that the snapshot saw.
    closed.values().forEach(TableRecopy::restart);
    for (; ; Thread.sleep(LONGEST_POLL_MILLIS)) {
      if (hasWork()) {
        try (Scope scope = new Scope()) {
          scope.runAside("resync", () -> work(scope));
        } finally {
          pacer.withdrawPieces();
        }
      }
    }
  }

  private void work(Scope scope) throws Exception {
    Recopying recopying = source.recopying(scope, slot).orElseThrow();
    RecopyLane small = RecopyLane.forSmallTables(scope, source, slot);
    RecopyLane large = RecopyLane.forLargeTables(scope, source, slot);
    for (long poll = SHORTEST_POLL_MILLIS; hasWork(); Thread.sleep(poll)) {
      List<TableRecopy.Step> before = steps();
      lookAtWriters(recopying);
      for (RecopyLane lane : List.of(small, large)) {
        lane.recount(closed.values().stream().filter(table -> table.occupies(lane)).count());
      }
      Lsn safe = release.advance(pacer.lowestMark().lsn(), pacer.durable().consistent());
      TableRecopy.Context context = new TableRecopy.Context(recopying, pacer, safe, small, large);
      for (TableRecopy table : closed.values()) {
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
    Catalog catalog = pacer.catalog();
    if (catalog != observed) {
      observed = catalog;
      Set<Integer> copyable = new LinkedHashSet<>(catalog.closed().keySet());
      // The catalog gives such a table another cause once it has become fit.
      copyable.removeIf(id -> catalog.closed().get(id).cause() == Closure.Cause.UNSUPPORTED);
      closed.keySet().retainAll(copyable);
      Map<Integer, Table> tables = copyable.isEmpty() ? Map.of() : catalog.tablesById();
      for (int relation : copyable) {
        closed
            .computeIfAbsent(relation, TableRecopy::new)
            .observe(catalog, Optional.ofNullable(tables.get(relation)));
      }
    }
    notes.resync(notes());
    return closed.values().stream().anyMatch(table -> table.isDueWithin(IDLE));
  }

  private void lookAtWriters(Recopying recopying) throws SQLException {
    List<TableRecopy> waiting =
        closed.values().stream().filter(TableRecopy::awaitsWriters).toList();
    if (!waiting.isEmpty()) {
      Map<Integer, Set<WriterWait.Writer>> writers =
          recopying.writers(waiting.stream().map(TableRecopy::relation).toList());
      waiting.forEach(table -> table.sawWriters(writers.getOrDefault(table.relation(), Set.of())));
    }
  }

  private List<TableRecopy.Step> steps() {
    return closed.values().stream().map(TableRecopy::step).toList();
  }

  /** The tables that are being read come last: {@code resync} takes its progress from the end. */
  private String notes() {
    List<String> lines =
        closed.values().stream()
            .sorted(
                Comparator.comparing(
                        (TableRecopy table) -> table.step() == TableRecopy.Step.READING)
                    .thenComparing(TableRecopy::step, Comparator.reverseOrder()))
            .map(TableRecopy::note)
            .filter(note -> !note.isEmpty())
            .toList();
    return lines.stream()
        .skip(Math.max(0, lines.size() - NOTES_SHOWN))
        .collect(Collectors.joining("\n"));
  }
}
