package tidemark.lab.workload;

/**
 * One large transaction, streamed while it is open.
 *
 * @param table where it changes keys of its own; those it updates or deletes are preloaded
 * @param sharedTable where it changes the keys that ordinary transactions favour most
 * @param rows row changes that its commit makes visible, the shared ones among them
 * @param rolledBackRows further changes, made half way under a savepoint and rolled back
 * @param channels on how many channels both tables are to be planned; zero for no wish
 * @param at seconds of load before it begins
 * @param open seconds until it commits or aborts
 */
public record Batch(
    String table,
    String sharedTable,
    long rows,
    long sharedRows,
    long rolledBackRows,
    OperationMix mix,
    int channels,
    double at,
    double open,
    Outcome outcome) {

  /** How a batch ends. */
  public enum Outcome {
    COMMIT,
    ABORT
  }

  /** The same kind of batch, of this many rows, beginning then and open for so long. */
  public Batch resized(long count, double begin, double seconds) {
    long shared = Math.min(count / 2, sharedRows);
    return new Batch(table, sharedTable, count, shared, 0, mix, channels, begin, seconds, outcome);
  }

  Batch scaled(double size, double time) {
    return new Batch(
        table,
        sharedTable,
        Workload.scale(rows, size),
        Workload.scale(sharedRows, size),
        Workload.scale(rolledBackRows, size),
        mix,
        channels,
        at * time,
        open * time,
        outcome);
  }
}
