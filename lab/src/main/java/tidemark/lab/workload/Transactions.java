package tidemark.lab.workload;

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
    NumberRange rows, NumberRange tables, double repeatedKeys, double aborts) {}
