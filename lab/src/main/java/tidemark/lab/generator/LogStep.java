package tidemark.lab.generator;

/** One event of the log. */
sealed interface LogStep {
  /** The bytes that a commit or abort record takes in the log. */
  int END_RECORD = 48;

  /** Nanoseconds of load before it; no two steps have the same. */
  long time();

  /** The log's end after it. */
  long end();

  /** The row changes that it makes visible; zero unless it is a commit. */
  default long committedRows() {
    return 0;
  }

  /**
   * An ordinary transaction. Its rows lie at {@code offset}, {@code offset + 1} and so on along a
   * line of this {@code length}, which the tables divide by weight. Its side changes come on top.
   */
  record Commit(long time, long end, long number, double offset, double length, int sideChanges)
      implements LogStep {
    static int rows(double offset, double length) {
      return (int) Math.ceil(length - offset);
    }

    @Override
    public long committedRows() {
      return (long) rows(offset, length) + sideChanges;
    }
  }

  /** An ordinary transaction that was rolled back. */
  record Abort(long time, long end) implements LogStep {}

  /** Some changes of an open batch, by their index in it. */
  record Chunk(long time, long end, int batch, long from, long to) implements LogStep {}

  /** A batch's changes to shared keys, followed at once by its commit or abort. */
  record BatchEnd(long time, long end, int batch, long committedRows) implements LogStep {}
}
