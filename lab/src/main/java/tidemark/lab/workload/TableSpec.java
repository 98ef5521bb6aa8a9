package tidemark.lab.workload;

import java.util.List;

/**
 * A table in schema {@code public}, and how ordinary transactions write it.
 *
 * @param weight its share of the rows, relative to the other tables; zero for one never written
 * @param key a {@code bigint} column, and maybe a {@code smallint} with two values for each
 * @param columns the other columns, at least one of them a {@code bigint}
 */
public record TableSpec(
    String name,
    double weight,
    List<String> key,
    List<Column> columns,
    List<String> indexes,
    OperationMix mix,
    Keys keys) {

  /** The types that a column can have. Those after {@code TIMESTAMPTZ} are for {@code core}. */
  public enum ColumnType {
    BIGINT,
    INTEGER,
    TEXT,
    TIMESTAMPTZ,
    NUMERIC,
    UUID,
    JSONB,
    DATE,
    BOOLEAN,
    TEXT_ARRAY,
    INTEGER_ARRAY,
    /** Text that is empty, or in one row of 31 too long to be stored in the row. */
    DOCUMENT
  }

  /**
   * A column outside the key. The width, in bytes, matters only for text. No update changes a
   * constant one.
   */
  public record Column(String name, ColumnType type, NumberRange width, boolean constant) {
    public Column(String name, ColumnType type, NumberRange width) {
      this(name, type, width, false);
    }
  }

  /**
   * Which keys exist, and which of them updates go to.
   *
   * @param preloaded keys that are there from the start and stay; skew, heat and drift are theirs
   * @param expiring further keys there from the start; deletes take them, then inserted ones
   * @param reuseAfter after this many inserts deleted keys are used again; zero for never
   * @param skew the exponent of a Zipf distribution; zero for uniform
   * @param hot how many keys get {@code hotShare} of those updates, on top of the skew
   * @param drift keys a second by which the favourites move on
   * @param recency the share of updates that go to the {@code recent} newest inserted keys
   */
  public record Keys(
      long preloaded,
      long expiring,
      long reuseAfter,
      double skew,
      long hot,
      double hotShare,
      double drift,
      double recency,
      long recent) {}

  TableSpec sized(double factor) {
    Keys sized =
        new Keys(
            Workload.scale(keys.preloaded(), factor),
            Workload.scale(keys.expiring(), factor),
            Workload.scale(keys.reuseAfter(), factor),
            keys.skew(),
            keys.hot(),
            keys.hotShare(),
            keys.drift(),
            keys.recency(),
            keys.recent());
    return new TableSpec(name, weight, key, columns, indexes, mix, sized);
  }
}
