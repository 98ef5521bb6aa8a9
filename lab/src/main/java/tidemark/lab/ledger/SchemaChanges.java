package tidemark.lab.ledger;

import static tidemark.lab.workload.CoreSchema.JOURNAL;

import tidemark.lab.workload.CoreTable;

/**
 * The schema changes, in order. Each day has a migration at noon, which rewrites no table. At
 * midnight each daily table gets a partition for the day after the new one, and loses that of the
 * day before the old one.
 */
record SchemaChanges(Traffic traffic) {
  private static final int DAILY_TABLES = 3;
  private static final int IN_A_DAY = 1 + DAILY_TABLES;
  private static final int KINDS_OF_MIGRATION = 5;
  private static final int WARM_RANK = 3;
  private static final int COOL_RANK = 20;

  /** The number by which a change is known in the commit order. The batch has -1. */
  static int numberOf(int step) {
    return -2 - step;
  }

  /** It is due when all transactions below this number have committed. */
  long dueBefore(int step) {
    long day = traffic.transactionsInADay();
    return step / IN_A_DAY * day + (isRoll(step) ? day : day / 2);
  }

  /** After this many changes, the transactions below the number returned have their partitions. */
  long partitionedBelow(int steps) {
    return (steps / IN_A_DAY + 2L) * traffic.transactionsInADay();
  }

  /** After this many changes, the first transaction whose rows a daily table still has. */
  long oldestKept(CoreTable table, int steps) {
    int rolls = steps / IN_A_DAY + (steps % IN_A_DAY > 1 + table.index() - JOURNAL ? 1 : 0);
    return (rolls - 1L) * traffic.transactionsInADay();
  }

  CoreTable table(int step) {
    if (isRoll(step)) {
      return traffic.schema().table(JOURNAL + step % IN_A_DAY - 1);
    }
    return switch (step / IN_A_DAY % KINDS_OF_MIGRATION) {
      case 1 -> firstKeyedFrom(COOL_RANK, step); // Writers wait while an index is built.
      case 2 -> table(step - 2 * IN_A_DAY);
      default -> traffic.schema().sideTable(WARM_RANK, traffic.shiftOf(dueBefore(step)));
    };
  }

  String statement(int step) {
    int day = step / IN_A_DAY;
    if (isRoll(step)) {
      TableSql sql = new TableSql(traffic, table(step));
      return sql.createPartition(day + 2) + "; DROP TABLE " + sql.partition(day - 1);
    }
    String name = table(step).name();
    return switch (day % KINDS_OF_MIGRATION) {
      case 0 ->
          "ALTER TABLE %s ADD COLUMN priority_%d integer NOT NULL DEFAULT 3".formatted(name, day);
      case 1 -> "CREATE INDEX ON %s (branch_id, id)".formatted(name);
      case 2 -> "ALTER TABLE %s DROP COLUMN priority_%d".formatted(name, day - 2);
      case 3 -> "ALTER TABLE %s ALTER COLUMN reference TYPE varchar(%d)".formatted(name, 40 + day);
      default -> "ALTER TYPE entry_state ADD VALUE 'reviewed_%d'".formatted(day);
    };
  }

  private static boolean isRoll(int step) {
    return step % IN_A_DAY > 0;
  }

  private CoreTable firstKeyedFrom(int rank, int step) {
    CoreTable table = traffic.schema().sideTable(rank, traffic.shiftOf(dueBefore(step)));
    return table.isAppended() ? firstKeyedFrom(rank + 1, step) : table;
  }
}
