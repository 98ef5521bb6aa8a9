package tidemark.lab.bank;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How a table's rows are compared. Every column is turned into a whole number, in SQL here and in
 * Java by the {@link BankModel}; a row is then shown as a list of them, or hashed.
 */
enum BankTable {
  ACCOUNTS(
      "id", "balance", "held", "postings", "(currency = 'USD')::int", bankMillis("updated_at")),
  POSTINGS(
      "transfer_id",
      "leg",
      "account_id",
      "amount",
      "CASE memo WHEN 'transfer out' THEN 0 WHEN 'transfer in' THEN 1 ELSE 2 END",
      bankMillis("created_at")),
  HOLDS("transfer_id", "account_id", "amount", bankMillis("expires_at")),
  /** Only in a bank that has batches. */
  STATEMENTS("id", "amount", "batch");

  private static final long MODULUS = Integer.MAX_VALUE;
  private static final long[] WEIGHTS = {7919, 104_729, 1009, 15_013, 350_377, 613};

  @SuppressWarnings("ImmutableEnumChecker") // made by List.of
  private final List<String> columns;

  BankTable(String... columns) {
    this.columns = List.of(columns);
  }

  private static String bankMillis(String column) {
    return "(date_part('epoch', %s) * 1000)::bigint - 1577836800000".formatted(column);
  }

  String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The rows whose first key column lies in a range, as {@link #text} shows them. */
  String rowsQuery(long first, long last) {
    String key = columns.get(0);
    return "SELECT string_agg(concat_ws(',', %s), ' ' ORDER BY %s, %s) FROM %s WHERE %s"
        .formatted(
            String.join(", ", columns),
            key,
            columns.get(1),
            sqlName(),
            first == last ? key + " = " + first : key + " BETWEEN " + first + " AND " + last);
  }

  static String text(List<long[]> rows) {
    return rows.stream()
        .map(row -> LongStream.of(row).mapToObj(Long::toString).collect(Collectors.joining(",")))
        .collect(Collectors.joining(" "));
  }

  /** The number of rows, a slash, and the sum of their {@link #hash}es. */
  String checksumQuery() {
    String mixed =
        IntStream.range(0, columns.size())
            .mapToObj(i -> "(%s)::bigint * %d".formatted(columns.get(i), WEIGHTS[i]))
            .collect(Collectors.joining(" + "));
    return ("SELECT count(*) || '/' || coalesce(sum(x * x %% %d), 0)"
            + " FROM (SELECT (%s) %% %d AS x FROM %s OFFSET 0) mixed")
        .formatted(MODULUS, mixed, MODULUS, sqlName());
  }

  /** Squared, so that an amount on the wrong row changes the sum. */
  static long hash(long[] row) {
    long mixed = 0;
    for (int i = 0; i < row.length; i++) {
      mixed += row[i] * WEIGHTS[i];
    }
    mixed %= MODULUS;
    return mixed * mixed % MODULUS;
  }
}
