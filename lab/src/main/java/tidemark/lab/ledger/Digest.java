package tidemark.lab.ledger;

/** The number of some rows and the sum of their hashes, worked out alike here and in SQL. */
final class Digest {
  private static final long MODULUS = Integer.MAX_VALUE;

  private long rows;
  private long hashes;

  /** {@code sound} is a condition that every row must meet. */
  static String query(String table, String second, long firstId, long lastId, String sound) {
    return ("SELECT count(*) || ' rows, ' || count(*) FILTER (WHERE NOT sound) || ' unsound, hash ' || coalesce(sum(x * x %% %1$d), 0)"
            + " FROM (SELECT (id %% %1$d * 7919 + %2$s %% %1$d * 104729 + (amount * 100)::bigint * 1009) %% %1$d AS x,"
            + " %3$s AS sound FROM %4$s WHERE id BETWEEN %5$d AND %6$d OFFSET 0) hashed")
        .formatted(MODULUS, second, sound, table, firstId, lastId);
  }

  /** Squared, so that an amount on the wrong row changes the sum. */
  void add(long id, long second, long cents) {
    long x = (id % MODULUS * 7919 + second % MODULUS * 104_729 + cents * 1009) % MODULUS;
    rows++;
    hashes += x * x % MODULUS;
  }

  /** As {@link #query} gives it. */
  String text() {
    return rows + " rows, 0 unsound, hash " + hashes;
  }
}
