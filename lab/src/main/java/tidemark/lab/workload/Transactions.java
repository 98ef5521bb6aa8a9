package tidemark.lab.workload;

import java.util.Objects;

/**
 * The shape of ordinary transactions.
 *
 * @param rows row changes in each; a fraction is met on average
 * @param tables how many tables are drawn by weight to share those rows evenly; with zero, the rows
 *     are dealt over all tables by weight
 * @param repeatedKeys the chance that a row change hits the same key as the one before it
 * @param aborts the share of transactions that move the log's end and commit nothing
 */
public record Transactions(
    NumberRange rows, NumberRange tables, double repeatedKeys, double aborts, SideChanges side) {
  /**
   * Further changes in each transaction, to a run of tables that its other rows leave alone. Their
   * number has the heavy tail of {@link CoreSchema#sideChanges}.
   *
   * @param shiftSeconds so often each of these tables takes over the weight of the next
   */
  public record SideChanges(int firstTable, int tables, double shiftSeconds) {
    static final SideChanges NONE = new SideChanges(0, 0, 0);
  }

  /** A log that an earlier release began has no side changes. */
  public Transactions {
    side = Objects.requireNonNullElse(side, SideChanges.NONE);
  }

  public Transactions(NumberRange rows, NumberRange tables, double repeatedKeys, double aborts) {
    this(rows, tables, repeatedKeys, aborts, SideChanges.NONE);
  }

  public boolean hasSideChanges() {
    return side.tables() > 0;
  }

  Transactions stretched(double factor) {
    return new Transactions(
        rows,
        tables,
        repeatedKeys,
        aborts,
        new SideChanges(side.firstTable(), side.tables(), side.shiftSeconds() * factor));
  }
}
