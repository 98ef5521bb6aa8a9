package tidemark.node.io.cluster;

import java.util.Locale;

/**
 * The progress of copying existing rows. It is written as JSON, so unknown values are null.
 *
 * @param rows rows in the replica so far, including those from an earlier attempt
 * @param percent of the tables' bytes
 * @param secondsLeft until the last row; the indexes are built after that
 */
public record SyncProgress(
    String step, long rows, int percent, long rowsPerSecond, Long secondsLeft) {
  public static SyncProgress before(String step) {
    return new SyncProgress(step, 0, 0, 0, null);
  }

  @Override
  public String toString() {
    if (rows == 0) {
      return step;
    }
    String done = String.format(Locale.ROOT, "%s: %,d rows, %d%%", step, rows, percent);
    return secondsLeft == null
        ? done
        : String.format(
            Locale.ROOT,
            "%s, %,d rows/s, about %d:%02d:%02d left",
            done,
            rowsPerSecond,
            secondsLeft / 3600,
            secondsLeft / 60 % 60,
            secondsLeft % 60);
  }
}
