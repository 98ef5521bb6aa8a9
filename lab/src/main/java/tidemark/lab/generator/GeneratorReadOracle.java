package tidemark.lab.generator;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.workload.ReadKind;

/**
 * Verifies reads by playing the log to their LSN.
 *
 * <p>Short reads return slightly out of LSN order, so they are held back for a moment and verified
 * in order. A scan returns long after its LSN has passed, so scans have a model of their own.
 */
final class GeneratorReadOracle implements ReadOracle {
  private static final long HOLD_NANOS = Duration.ofSeconds(1).toNanos();

  private record Held(
      Lsn lsn,
      long dueNanos,
      Supplier<Optional<String>> judge,
      CompletableFuture<Optional<String>> verdict) {}

  private final LongSupplier end;
  private final ReadTargetPicker targets;
  private final Oracle forShortReads;
  private final Oracle forScans;
  private final String probe;
  private final List<String> tableProbes;
  private final PriorityBlockingQueue<Held> held =
      new PriorityBlockingQueue<>(
          256, Comparator.comparing(Held::lsn).thenComparingLong(Held::dueNanos));

  /** {@code end} tells where the log ends at present. */
  GeneratorReadOracle(WorkloadLayout layout, LongSupplier end) {
    this.end = end;
    this.targets = new ReadTargetPicker(layout);
    this.forShortReads = new Oracle(layout);
    this.forScans = new Oracle(layout);
    this.probe = targets.probe().sql();
    // Only for core: the other workloads' figures are to compare with earlier ones.
    int watched = layout.workload().transactions().hasSideChanges() ? layout.tables() : 0;
    this.tableProbes =
        IntStream.range(0, watched).mapToObj(table -> Query.row(layout, table, 1).sql()).toList();
  }

  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    long bounded = Math.min(near.bits(), end.getAsLong());
    List<Query> queries = targets.aim(kind, bounded, new SeededRandom(random.nextLong(), 0));
    return kind == ReadKind.WHOLE_TABLE ? scan(queries) : shortRead(queries);
  }

  @Override
  public List<Read> everything() {
    return targets.everything(end.getAsLong()).stream().map(piece -> scan(List.of(piece))).toList();
  }

  @Override
  public String probe() {
    return probe;
  }

  @Override
  public List<String> tableProbes() {
    return tableProbes;
  }

  /**
   * Works an answer out along with the short reads, however long the replica takes over its own.
   */
  CompletableFuture<String> answerAt(Lsn lsn, Function<DataModel, String> question) {
    CompletableFuture<Optional<String>> answer = new CompletableFuture<>();
    long due = System.nanoTime() + HOLD_NANOS;
    held.add(new Held(lsn, due, () -> Optional.of(forShortReads.at(lsn.bits(), question)), answer));
    return answer.thenApply(Optional::orElseThrow);
  }

  /** Gives the verdicts that have been held back long enough. Called by one thread. */
  void verifyDue() {
    while (!held.isEmpty() && held.peek().dueNanos() - System.nanoTime() <= 0) {
      Held read = held.remove();
      try {
        read.verdict().complete(read.judge().get());
      } catch (RuntimeException failure) {
        read.verdict().completeExceptionally(failure);
      }
    }
  }

  private Read scan(List<Query> queries) {
    return new Read(
        queries.stream().map(Query::sql).toList(),
        (lsn, answers) ->
            CompletableFuture.completedFuture(verify(forScans, queries, lsn, answers)));
  }

  private Read shortRead(List<Query> queries) {
    return new Read(
        queries.stream().map(Query::sql).toList(),
        (lsn, answers) -> {
          CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();
          long due = System.nanoTime() + HOLD_NANOS;
          held.add(new Held(lsn, due, () -> verify(forShortReads, queries, lsn, answers), verdict));
          return verdict;
        });
  }

  private Optional<String> verify(Oracle oracle, List<Query> queries, Lsn lsn, List<String> got) {
    Lsn last = new Lsn(end.getAsLong());
    if (lsn.bits() < WorkloadLayout.FIRST_LSN || !last.covers(lsn)) {
      return Optional.of(
          "the source's log reaches from %s to %s"
              .formatted(new Lsn(WorkloadLayout.FIRST_LSN), last));
    }
    List<String> wanted =
        oracle.at(
            lsn.bits(), model -> queries.stream().map(q -> q.expected().apply(model)).toList());
    for (int i = 0; i < queries.size(); i++) {
      if (!wanted.get(i).equals(got.get(i))) {
        String wrong = "the replica has \"%s\" and the source \"%s\" for %s";
        return Optional.of(wrong.formatted(got.get(i), wanted.get(i), queries.get(i).sql()));
      }
    }
    return Optional.empty();
  }
}
