package tidemark.lab.bank;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleConsumer;
import tidemark.lab.driver.BatchScript;
import tidemark.lab.rig.Database;
import tidemark.lab.workload.Batch;

/** The SQL of one {@link BankBatch}. */
record BankBatchScript(BankLoad load, BankBatch batch) implements BatchScript {
  private static final int STEP = 2000;

  private static final String CHANGE =
      """
      INSERT INTO statements SELECT id, id %% 1000, %3$d, now()
        FROM generate_series(%1$d, %2$d) id WHERE id %% 10 < %4$d;
      UPDATE statements SET amount = amount + 1, batch = %3$d, closed_at = now()
        WHERE id BETWEEN %1$d AND %2$d AND id %% 10 >= %4$d AND id %% 10 < %5$d;
      DELETE FROM statements WHERE id BETWEEN %1$d AND %2$d AND id %% 10 = %5$d""";

  /** Locks in key order, as the tellers do, so that there is no deadlock. */
  private static final String CHANGE_SHARED =
      """
      SELECT FROM accounts WHERE id = ANY (ARRAY%1$s::bigint[]) ORDER BY id FOR NO KEY UPDATE;
      UPDATE accounts SET currency = CASE currency WHEN 'USD' THEN 'EUR' ELSE 'USD' END
        WHERE id = ANY (ARRAY%1$s::bigint[])""";

  /** A batch's row in {@code batches} is how its commit is found in the WAL. */
  static void createTables(Database source, List<BankBatch> batches) {
    int end = batches.stream().mapToInt(BankBatch::end).max().orElse(1);
    source.execute(
        "CREATE TABLE batches (number int PRIMARY KEY)",
        "CREATE TABLE statements (id bigint NOT NULL, amount bigint NOT NULL,"
            + " batch int NOT NULL, closed_at timestamptz NOT NULL)",
        ("INSERT INTO statements SELECT id, id %% 1000, 0, now()"
                + " FROM generate_series(1, %d) id WHERE id %% 10 >= %d")
            .formatted(end - 1, BankBatch.INSERTS),
        "ALTER TABLE statements ADD PRIMARY KEY (id)",
        "VACUUM ANALYZE statements");
  }

  @Override
  public Batch spec() {
    return batch.spec();
  }

  @Override
  public void writeOwnRows(Statement sql, DoubleConsumer awaitTurn) throws SQLException {
    change(sql, batch.first(), batch.savepoint(), awaitTurn);
    if (batch.rollback() > batch.savepoint()) {
      sql.execute("SAVEPOINT half_way");
      change(sql, batch.savepoint(), batch.rollback(), awaitTurn);
      sql.execute("ROLLBACK TO half_way");
    }
    change(sql, batch.rollback(), batch.end(), awaitTurn);
  }

  @Override
  public void writeSharedRows(Statement sql) throws SQLException {
    sql.execute("INSERT INTO batches VALUES (%d)".formatted(batch.number()));
    sql.execute(CHANGE_SHARED.formatted(Arrays.toString(batch.sharedAccounts(load))));
  }

  private void change(Statement sql, int first, int end, DoubleConsumer awaitTurn)
      throws SQLException {
    for (int from = first; from < end; from += STEP) {
      awaitTurn.accept((double) (from - batch.first()) / (batch.end() - batch.first()));
      int last = Math.min(end, from + STEP) - 1;
      sql.execute(
          CHANGE.formatted(from, last, batch.index() + 1, BankBatch.INSERTS, BankBatch.DELETED));
    }
  }
}
