package tidemark.lab.workload;

import static tidemark.lab.workload.CoreColumn.BRANCH;
import static tidemark.lab.workload.CoreColumn.CHANGED_AT;
import static tidemark.lab.workload.CoreColumn.DOCUMENT;
import static tidemark.lab.workload.CoreColumn.EXTERNAL_ID;
import static tidemark.lab.workload.CoreColumn.MEMO;
import static tidemark.lab.workload.CoreColumn.REFERENCE;
import static tidemark.lab.workload.CoreColumn.STATE;
import static tidemark.lab.workload.CoreTable.Kind.APPENDED;
import static tidemark.lab.workload.CoreTable.Kind.AUDITED;
import static tidemark.lab.workload.CoreTable.Kind.CHURNING;
import static tidemark.lab.workload.CoreTable.Kind.REKEYED;
import static tidemark.lab.workload.CoreTable.Kind.UPDATED;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.lab.workload.CoreTable.Index;
import tidemark.lab.workload.CoreTable.Kind;
import tidemark.node.base.config.ConfigException;

/**
 * The tables and the mix of the workload {@code core}, a core banking system, for PostgreSQL and
 * for the generator. Neither depends on the seed, so that runs compare.
 *
 * <p>Every transaction inserts a row into the journal, and some are transfers: two postings and two
 * accounts. Each also changes a heavy-tailed number of rows in the <em>side tables</em>, which it
 * draws by rank. That makes 4.8 rows on average, as in {@code bank}.
 *
 * @param rate transactions a second
 * @param time a factor on the length of a day and of a shift
 * @param batch of it only the rows, the shared rows and the times count
 */
public record CoreSchema(List<CoreTable> tables, double rate, double time, Optional<Batch> batch) {
  public static final int USUAL_TABLES = 500;
  public static final double USUAL_RATE = 25_000;

  /** Half the usual reads: each one has several tables to plan. */
  public static final Readers READERS = Readers.DEFAULT.paced(4, 100);

  public static final int ACCOUNTS = 0;
  public static final int JOURNAL = 1;
  public static final int POSTINGS = 2;
  public static final int AUDIT_LOG = 3;
  public static final int FIRST_SIDE_TABLE = 4;

  public static final double TRANSFER_SHARE = 0.25;

  /** Side changes beyond these are bulk work on the table of the last, as a payroll is. */
  public static final int SCATTERED_CHANGES = 8;

  private static final int MOST_SIDE_CHANGES = 1000;
  private static final double TAIL = 1.5;
  private static final double DAY_SECONDS = 30;
  private static final double SHIFT_SECONDS = 3;

  // The lengths of these cycles have no common factor, so that all combinations occur.
  private static final List<Kind> KINDS =
      List.of(
          APPENDED, UPDATED, UPDATED, APPENDED, CHURNING, AUDITED, UPDATED, APPENDED, REKEYED,
          UPDATED);
  private static final List<Integer> MORE_COLUMNS = List.of(0, 2, 1, 5, 3, 10, 1);
  private static final List<Integer> KEYS =
      List.of(2000, 1000, 8000, 2000, 16_000, 1000, 4000, 1000, 2000);
  private static final int INDEX_CYCLE = 13;
  private static final int DOCUMENT_CYCLE = 11;
  private static final int VERY_WIDE_CYCLE = 31;

  /** {@code size} scales the preloaded rows, whose total is the same for any number of tables. */
  public static CoreSchema of(
      int count, double size, double rate, double time, Optional<Batch> batch) {
    if (count < FIRST_SIDE_TABLE + KINDS.size()
        || count > 10_000
        || !(size > 0 && size <= 500)
        || !(time > 0)) {
      throw new ConfigException(
          "the workload core needs 14 to 10,000 tables, a size up to 500 and a time above 0",
          "",
          "");
    }
    List<Index> byReference = List.of(new Index(REFERENCE.name(), true));
    List<Index> byAccount = List.of(new Index("account_id", false));
    List<CoreTable> tables = new ArrayList<>();
    tables.add(
        new CoreTable(
            ACCOUNTS,
            "accounts",
            UPDATED,
            List.of(REFERENCE, CHANGED_AT, BRANCH, STATE),
            byReference,
            keys(1e6 * size),
            false));
    tables.add(
        new CoreTable(
            JOURNAL,
            "journal",
            APPENDED,
            List.of(CHANGED_AT, EXTERNAL_ID, STATE),
            List.of(),
            0,
            true));
    tables.add(
        new CoreTable(
            POSTINGS, "postings", APPENDED, List.of(CHANGED_AT, MEMO), byAccount, 0, true));
    tables.add(
        new CoreTable(AUDIT_LOG, "audit_log", APPENDED, List.of(CHANGED_AT), List.of(), 0, true));
    while (tables.size() < count) {
      tables.add(sideTable(tables.size(), size * USUAL_TABLES / count));
    }
    if (batch.isPresent()) {
      tables.add(
          new CoreTable(
              count, "statements", APPENDED, List.of(CHANGED_AT, STATE), List.of(), 0, false));
    }
    return new CoreSchema(List.copyOf(tables), rate, time, batch);
  }

  private static CoreTable sideTable(int index, double size) {
    int n = index - FIRST_SIDE_TABLE;
    Kind kind = KINDS.get(n % KINDS.size());
    List<CoreColumn> columns = new ArrayList<>(List.of(REFERENCE, CHANGED_AT, BRANCH));
    int more = n % VERY_WIDE_CYCLE == 12 ? 36 : MORE_COLUMNS.get(n % MORE_COLUMNS.size());
    int others = CoreColumn.OTHERS.size();
    for (int i = 0; i < more; i++) {
      CoreColumn column = CoreColumn.OTHERS.get((n / 2 + i) % others);
      columns.add(i < others ? column : column.numbered(1 + i / others));
    }
    if (n % DOCUMENT_CYCLE == 1 && kind != AUDITED) {
      columns.add(DOCUMENT);
    }
    List<Index> indexes =
        switch (n % INDEX_CYCLE) {
          case 0, 4, 8 -> List.of();
          case 1, 5, 9, 12 -> List.of(new Index(BRANCH.name(), false));
          case 2, 6 -> List.of(new Index(REFERENCE.name(), true));
          case 3, 10 ->
              List.of(new Index(EXTERNAL_ID.name(), true), new Index(BRANCH.name(), false));
          default ->
              List.of(new Index(REFERENCE.name(), true), new Index(CHANGED_AT.name(), false));
        };
    if (indexes.contains(new Index(EXTERNAL_ID.name(), true))) {
      columns.add(EXTERNAL_ID);
    }
    String name =
        switch (kind) {
          case APPENDED -> "events";
          case UPDATED -> "positions";
          case AUDITED -> "customers";
          case REKEYED -> "mandates";
          case CHURNING -> "holds";
        };
    int keys = kind == APPENDED ? 0 : keys(size * KEYS.get(n % KEYS.size()));
    return new CoreTable(
        index, name + "_" + index, kind, List.copyOf(columns), indexes, keys, false);
  }

  private static int keys(double wanted) {
    return (int) Math.max(40, Math.round(wanted));
  }

  /** For a random fraction, how many side changes a transaction has: n or more in 1 of n^1.5. */
  public static int sideChanges(double fraction) {
    return (int) Math.min(MOST_SIDE_CHANGES, StrictMath.pow(1 - fraction, -1 / TAIL));
  }

  static double meanSideChanges() {
    return IntStream.rangeClosed(1, MOST_SIDE_CHANGES)
        .mapToDouble(n -> StrictMath.pow(n, -TAIL))
        .sum();
  }

  public CoreTable table(int index) {
    return tables.get(index);
  }

  public int sideTables() {
    return tables.size() - FIRST_SIDE_TABLE - (batch.isPresent() ? 1 : 0);
  }

  /** The side table of a rank, from 0. With each shift the coldest becomes the hottest. */
  public CoreTable sideTable(int rank, long shift) {
    return tables.get(FIRST_SIDE_TABLE + Math.floorMod(rank - shift, sideTables()));
  }

  /** The rank for a random fraction, by Zipf's law with an exponent of 1. */
  public int rankAt(double fraction) {
    return Math.min(sideTables(), (int) Math.exp(fraction * Math.log(sideTables() + 1.0))) - 1;
  }

  /** The share of all fractions that give this rank. */
  double shareOfRank(int rank) {
    return StrictMath.log((rank + 2.0) / (rank + 1.0)) / StrictMath.log(sideTables() + 1.0);
  }

  public double daySeconds() {
    return DAY_SECONDS * time;
  }

  /** How long the hot tables and keys stay the same. */
  public double shiftSeconds() {
    return SHIFT_SECONDS * time;
  }

  /** The table that only the batch writes. */
  public Optional<CoreTable> statements() {
    return batch.map(unused -> tables.get(tables.size() - 1));
  }

  /** The hottest accounts, which the batch updates last. */
  public int sharedAccounts() {
    return batch.map(each -> (int) Math.min(each.sharedRows(), table(ACCOUNTS).keys())).orElse(0);
  }

  /** The rows that the batch inserts. */
  public int batchInserts() {
    return batch.map(each -> Math.toIntExact((each.rows() - sharedAccounts()) / 2)).orElse(0);
  }

  /** The accounts, above those of transfers, that only the batch updates. */
  public int dormantAccounts() {
    return batch
        .map(each -> Math.toIntExact(each.rows() - sharedAccounts() - batchInserts()))
        .orElse(0);
  }

  /** The highest id of a table that is not appended to. */
  public int lastId(CoreTable table) {
    return table.keys() + (table.index() == ACCOUNTS ? dormantAccounts() : 0);
  }
}
