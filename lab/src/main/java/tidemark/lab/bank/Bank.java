package tidemark.lab.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.HdrHistogram.Recorder;
import tidemark.core.Invariant;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;
import tidemark.lab.workload.Batch;

/**
 * The bank workload on a PostgreSQL source. One thread starts and stops the load; any thread may
 * query it.
 */
public final class Bank implements LoadedSource {
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);
  private static final int FULL_SPEED_TELLERS = 64;

  /**
   * When a batch wrote its first row and when it had committed, by {@link LoadedSource#nowMicros}.
   *
   * @param flushed the end of the WAL just after the commit
   */
  public record CommittedBatch(long beganMicros, long committedMicros, Lsn flushed) {}

  private final Database source;
  private final BankLoad load;
  private final BankReadOracle oracle;
  private final CommitStream commits;
  private final List<BatchRunner> tellerThreads;
  private final Map<Integer, Lsn> batchCommits = new ConcurrentHashMap<>();
  private final List<CommitListener> listeners = new CopyOnWriteArrayList<>();
  private final NavigableMap<Integer, LoadPeriod> periodsByFirstNumber =
      new ConcurrentSkipListMap<>();
  private final List<Teller> tellers = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder committed = new LongAdder();
  private final Recorder commitMicros = new Recorder(2);
  private final LongAdder rows = new LongAdder();

  private Bank(Database source, BankLoad load, List<BankBatch> batches) {
    this.source = source;
    this.load = load;
    oracle = new BankReadOracle(load, batches);
    tellerThreads = batches.stream().map(batch -> new BatchRunner(source, load, batch)).toList();
    periodsByFirstNumber.put(1, LoadPeriod.allAtOnce(1, 0));
    commits = CommitStream.start(source, !batches.isEmpty(), new Announcer());
  }

  /** Creates the bank's tables in an empty database. The load is not started. */
  public static Bank open(Database source, BankLoad load) {
    if (!load.batches().isEmpty()) {
      return open(source, load, load.batches());
    }
    createTables(source, load.accounts());
    return new Bank(source, load, List.of());
  }

  /**
   * Also makes the table {@code statements}, which only the batches write. Their times count from
   * the first start of the load. None ends while the load is stopped, or survives a restart of the
   * source.
   */
  public static Bank open(Database source, BankLoad load, List<Batch> batches) {
    createTables(source, load.accounts());
    List<BankBatch> laidOut = BankBatch.layOut(batches);
    BatchRunner.createTables(source, laidOut);
    return new Bank(source, load, laidOut);
  }

  /** Once a batch has ended: its commit LSN, or if it aborted, a place in the WAL after that. */
  public Optional<Lsn> batchEnd(int batch) {
    return tellerThreads
        .get(batch)
        .abortedAt()
        .or(() -> Optional.ofNullable(batchCommits.get(batch)));
  }

  /**
   * Whether a batch has yet to send its COMMIT or ROLLBACK. {@link #batchEnd} is known only after
   * decoding.
   */
  public boolean isBatchPending(int batch) {
    return tellerThreads.get(batch).isPending();
  }

  /** Empty until the batch's {@code COMMIT} has returned. */
  public Optional<CommittedBatch> committedBatch(int batch) {
    return tellerThreads.get(batch).committed();
  }

  public boolean isAnyBatchPending() {
    return tellerThreads.stream().anyMatch(BatchRunner::isPending);
  }

  /** The tables of a replica that is to begin where the bank does, without copying. */
  public static void createTables(Database replica, BankLoad load) {
    createTables(replica, load.accounts());
    if (!load.batches().isEmpty()) {
      BatchRunner.createTables(replica, BankBatch.layOut(load.batches()));
    }
  }

  /** The tables as they are before the first transfer. */
  public static void createTables(Database database, int accounts) {
    try (InputStream schema = Bank.class.getResourceAsStream("schema.sql")) {
      database.execute(
          new String(schema.readAllBytes(), UTF_8),
          "INSERT INTO accounts (id) SELECT generate_series(1, %d)".formatted(accounts),
          "VACUUM ANALYZE accounts");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int hottestAccount() {
    return load.account(0);
  }

  public Database database() {
    return source;
  }

  @Override
  public String uri() {
    return source.uri();
  }

  @Override
  public void startLoad() {
    startLoad(Integer.MAX_VALUE);
  }

  /** The load ends by itself after this many transfers, however late {@link #stopLoad} comes. */
  public void startLoad(long maxTransfers) {
    int first = lastPeriod().firstNotDue();
    begin(
        first,
        LoadPeriod.atRate(first, maxTransfers, load.rate()),
        load.tellers(),
        load.width() == 1 ? Teller::work : Teller::workWide);
    tellerThreads.forEach(BatchRunner::start);
  }

  /** Transfers that are overdue are committed first, so their lateness counts as lag. */
  @Override
  public Lsn stopLoad() {
    tellerThreads.forEach(BatchRunner::hold);
    lastPeriod().end();
    awaitWhileMoving(
        "committing transfers", () -> threads.stream().noneMatch(Thread::isAlive), committed::sum);
    stopTellers();
    awaitWhileMoving(
        "sending its WAL",
        () -> oracle.commits() - batchCommits.size() >= committed.sum(),
        oracle::commits);
    return oracle.lastCommit();
  }

  @Override
  public Lsn buildBacklog(long transactions) {
    int first = lastPeriod().firstNotDue();
    int count = Math.min(16, Runtime.getRuntime().availableProcessors());
    begin(
        first,
        LoadPeriod.allAtOnce(first, Math.toIntExact(transactions)),
        count,
        Teller::workInBulk);
    return stopLoad();
  }

  /**
   * Commits this many transfers as fast as possible, each with an fsync. Returns transfers a
   * second.
   */
  public double commitAtFullSpeed(int transactions) {
    int first = lastPeriod().firstNotDue();
    long goal = committed.sum() + transactions;
    long began = System.nanoTime();
    begin(
        first, LoadPeriod.allAtOnce(first, transactions), FULL_SPEED_TELLERS, Teller::workOneByOne);
    awaitWhileMoving("committing transfers", () -> committed.sum() >= goal, committed::sum);
    return transactions * 1e9 / (double) (System.nanoTime() - began);
  }

  /**
   * The part of the lag that the source itself causes, from scheduled to committed, over all
   * transfers since the last call.
   */
  public double takeCommitP99Ms() {
    return (double) commitMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3;
  }

  /** How far the source is behind the steady load. */
  public Duration overdue() {
    Counts now = counts();
    return Duration.ofNanos(
        (long) (1e9 * (double) (now.offered() - now.committed()) / load.rate()));
  }

  @Override
  public Counts counts() {
    long done = committed.sum();
    return new Counts(lastPeriod().firstNotDue() - 1L, done, rows.sum());
  }

  @Override
  public void onCommit(CommitListener listener) {
    listeners.add(listener);
  }

  @Override
  public ReadOracle oracle() {
    return oracle;
  }

  /** For a replica whose LSN only roughly tells what a snapshot holds, as a subscriber's does. */
  public ReadOracle truthWithoutLsn() {
    return new AtomicityOracle(oracle);
  }

  @Override
  public void close() {
    lastPeriod().end();
    stopTellers();
    tellerThreads.forEach(BatchRunner::close);
    commits.close();
  }

  private LoadPeriod lastPeriod() {
    return periodsByFirstNumber.lastEntry().getValue();
  }

  private void begin(
      int first, LoadPeriod period, int tellerCount, BiConsumer<Teller, LoadPeriod> work) {
    Invariant.check(tellers.isEmpty(), "the load is stopped before it is started again");
    periodsByFirstNumber.put(first, period);
    for (int i = 0; i < tellerCount; i++) {
      Teller teller = new Teller(source, load, this::count);
      Thread thread = new Thread(() -> work.accept(teller, period), "teller-" + i);
      thread.setDaemon(true);
      tellers.add(teller);
      threads.add(thread);
      thread.start();
    }
  }

  private void count(Transfer transfer) {
    long due =
        periodsByFirstNumber
            .floorEntry(transfer.number())
            .getValue()
            .scheduledMicros(transfer.number());
    commitMicros.recordValue(Math.max(0, LoadedSource.nowMicros() - due));
    rows.add(transfer.rows());
    committed.increment();
  }

  private void stopTellers() {
    tellers.forEach(Teller::close);
    tellers.clear();
    threads.clear();
  }

  private void awaitWhileMoving(String what, BooleanSupplier done, LongSupplier progress) {
    while (!done.getAsBoolean()) {
      long before = progress.getAsLong();
      if (!Wait.until(STALL_TIMEOUT, () -> done.getAsBoolean() || progress.getAsLong() > before)) {
        String failure =
            tellers.stream().map(Teller::lastFailure).findFirst().orElseGet(commits::lastFailure);
        throw new ProblemException("the bank's database has stopped " + what, failure, "");
      }
    }
  }

  /**
   * Listeners are told of a commit before the oracle counts it, which {@link #stopLoad} relies on.
   */
  private final class Announcer implements CommitStream.Listener {
    @Override
    public void committed(long commitLsn, List<Integer> numbers) {
      for (int number : numbers) {
        if (number < 0) {
          batchCommits.put(BankBatch.indexOf(number), new Lsn(commitLsn));
        } else {
          long scheduled =
              periodsByFirstNumber.floorEntry(number).getValue().scheduledMicros(number);
          listeners.forEach(listener -> listener.committed(commitLsn, scheduled));
        }
      }
      oracle.committed(commitLsn, numbers);
    }

    @Override
    public void readThrough(long lsn) {
      oracle.knownThrough(lsn);
    }
  }
}
