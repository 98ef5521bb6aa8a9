package tidemark.lab.generator;

import java.util.Arrays;
import java.util.stream.IntStream;
import tidemark.lab.workload.Batch;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.Rate;
import tidemark.lab.workload.Transactions;

/** Walks through the log's steps, with their times, sizes and LSNs but without their rows. */
final class Schedule {
  private static final long MILLISECOND = 1_000_000;
  private static final double[] GAPS = exponentialGaps();

  /**
   * All that is needed to go on from between two steps.
   *
   * @param number of the next ordinary transaction, which is due at {@code arrival}
   * @param streamed for each batch, its own rows so far; one more than all when it has ended
   */
  record State(
      long lsn, long time, long number, long arrival, long commits, long rows, long[] streamed) {}

  private final WorkloadLayout layout;
  private final long bytesPerRow;
  private final long[] streamed;
  private long lsn;
  private long time;
  private long number;
  private long arrival;
  private long commits;
  private long rows;
  private LogStep next;
  private long rateMillisecond = -1;
  private double ratePerNano;

  Schedule(WorkloadLayout layout, State state) {
    this.layout = layout;
    this.bytesPerRow = layout.bytesPerRow();
    this.streamed = state.streamed().clone();
    this.lsn = state.lsn();
    this.time = state.time();
    this.number = state.number();
    this.arrival = number == 0 ? arrivalAfter(0) : state.arrival();
    this.commits = state.commits();
    this.rows = state.rows();
    this.next = plan();
  }

  static Schedule atStart(WorkloadLayout layout) {
    long[] streamed = new long[layout.batches().size()];
    return new Schedule(layout, new State(WorkloadLayout.FIRST_LSN, -1, 0, 0, 0, 0, streamed));
  }

  State state() {
    return new State(lsn, time, number, arrival, commits, rows, streamed.clone());
  }

  /** The end of the last step taken. */
  long lsn() {
    return lsn;
  }

  long commits() {
    return commits;
  }

  long rows() {
    return rows;
  }

  /** How many of its own rows a batch has in the log; zero unless it is open. */
  long openRows(int batch) {
    return streamed[batch] > layout.batches().get(batch).ownRows() ? 0 : streamed[batch];
  }

  LogStep next() {
    return next;
  }

  void advance() {
    lsn = next.end();
    time = next.time();
    rows += next.committedRows();
    commits += next.committedRows() > 0 ? 1 : 0;
    if (next instanceof LogStep.Chunk chunk) {
      streamed[chunk.batch()] = chunk.to();
    } else if (next instanceof LogStep.BatchEnd end) {
      streamed[end.batch()]++;
    } else {
      number++;
      arrival = arrivalAfter(arrival);
    }
    next = plan();
  }

  private LogStep plan() {
    int first = -1;
    long due = arrival;
    for (int batch = 0; batch < streamed.length; batch++) {
      BatchRows candidate = layout.batches().get(batch);
      if (streamed[batch] <= candidate.ownRows() && candidate.timeOf(streamed[batch]) < due) {
        first = batch;
        due = candidate.timeOf(streamed[batch]);
      }
    }
    long at = Math.max(due, time + 1);
    return first < 0 ? planTransaction(at) : planBatch(first, at);
  }

  private LogStep planTransaction(long at) {
    Transactions shape = layout.workload().transactions();
    SeededRandom random = new SeededRandom(layout.workload().seed() + 1, number);
    double length =
        shape.rows().min() + random.fraction() * (shape.rows().max() - shape.rows().min());
    double offset = random.fraction();
    int side = shape.hasSideChanges() ? CoreSchema.sideChanges(random.fraction()) : 0;
    long end =
        lsn + (LogStep.Commit.rows(offset, length) + side) * bytesPerRow + LogStep.END_RECORD;
    return random.chance(shape.aborts())
        ? new LogStep.Abort(at, end)
        : new LogStep.Commit(at, end, number, offset, length, side);
  }

  private LogStep planBatch(int index, long at) {
    BatchRows batch = layout.batches().get(index);
    long from = streamed[index];
    if (from < batch.ownRows()) {
      long to = batch.chunkEnd(from);
      return new LogStep.Chunk(at, lsn + (to - from) * bytesPerRow, index, from, to);
    }
    Batch spec = batch.spec();
    long end = lsn + spec.sharedRows() * bytesPerRow + LogStep.END_RECORD;
    return new LogStep.BatchEnd(
        at, end, index, spec.outcome() == Batch.Outcome.COMMIT ? spec.rows() : 0);
  }

  /** Integrates the rate, taken as constant within each millisecond, until one more is due. */
  private long arrivalAfter(long previous) {
    Rate rate = layout.workload().rate();
    long draw = SeededRandom.hash(layout.workload().seed(), number);
    double owed = rate.even() ? 1 : GAPS[(int) draw & (GAPS.length - 1)];
    long now = previous;
    while (true) {
      if (now / MILLISECOND != rateMillisecond) {
        rateMillisecond = now / MILLISECOND;
        ratePerNano = rate.at(rateMillisecond / 1e3) / 1e9;
      }
      long left = (rateMillisecond + 1) * MILLISECOND - now;
      if (owed < ratePerNano * left) {
        return now + Math.round(owed / ratePerNano);
      }
      owed -= ratePerNano * left;
      now += left;
    }
  }

  private static double[] exponentialGaps() {
    double[] gaps =
        IntStream.range(0, 4096).mapToDouble(i -> -StrictMath.log((i + 0.5) / 4096)).toArray();
    double mean = Arrays.stream(gaps).reduce(0, Double::sum) / gaps.length;
    return Arrays.stream(gaps).map(gap -> gap / mean).toArray();
  }
}
