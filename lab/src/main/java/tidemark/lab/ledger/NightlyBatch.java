package tidemark.lab.ledger;

import static tidemark.lab.workload.CoreSchema.ACCOUNTS;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.function.DoubleConsumer;
import tidemark.lab.driver.BatchScript;
import tidemark.lab.workload.Batch;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.CoreTable;

/**
 * Inserts statements and stamps the dormant accounts, and last the hottest accounts. Were those
 * locked any earlier, the source's own transfers would stand still until the commit.
 */
record NightlyBatch(Traffic traffic, Batch spec) implements BatchScript {
  /** By which it is known in the commit order. */
  static final int NUMBER = -1;

  /** Below that of any transaction. */
  static final long STAMP = 1;

  static final int CENTS_MODULUS = 1000;

  private static final int STEP = 1000;

  @Override
  public void writeOwnRows(Statement sql, DoubleConsumer awaitTurn) throws SQLException {
    CoreSchema schema = traffic.schema();
    CoreTable statements = schema.statements().orElseThrow();
    String row =
        new TableSql(traffic, statements).values("id", "id", "id % " + CENTS_MODULUS + " * 0.01");
    int active = schema.table(ACCOUNTS).keys();
    for (int from = 1; from <= schema.dormantAccounts(); from += STEP) {
      awaitTurn.accept((from - 1.0) / schema.dormantAccounts());
      int last = Math.min(schema.dormantAccounts(), from + STEP - 1);
      sql.execute(
          "INSERT INTO %s SELECT %s FROM generate_series(%d::bigint, %d) id; %s WHERE id BETWEEN %d AND %d"
              .formatted(
                  statements.name(),
                  row,
                  from,
                  Math.min(last, schema.batchInserts()),
                  update(),
                  active + from,
                  active + last));
    }
  }

  /** Locks in key order, as the tellers do, so that there is no deadlock. */
  @Override
  public void writeSharedRows(Statement sql) throws SQLException {
    String shared =
        " WHERE id = ANY (ARRAY%s::bigint[])".formatted(Arrays.toString(traffic.sharedAccounts()));
    sql.execute("INSERT INTO operations VALUES (%d, %d)".formatted(NUMBER, ACCOUNTS));
    sql.execute(
        "SELECT FROM accounts" + shared + " ORDER BY id FOR NO KEY UPDATE; " + update() + shared);
  }

  private String update() {
    return new TableSql(traffic, traffic.schema().table(ACCOUNTS)).update(STAMP + "::bigint", "0");
  }
}
