package tidemark.lab.workload;

import java.util.List;

/**
 * A column of the workload {@code core} whose value follows from its row's id and stamp.
 *
 * @param value in SQL, with {@code {id}} and {@code {stamp}}. Without the stamp, no update changes
 *     it
 */
public record CoreColumn(String name, String type, String value) {
  public static final String ENUM =
      "CREATE TYPE entry_state AS ENUM ('new', 'open', 'held', 'settled')";

  static final CoreColumn REFERENCE =
      new CoreColumn("reference", "varchar(40)", "'TW-' || {id}::text");
  static final CoreColumn CHANGED_AT =
      new CoreColumn(
          "changed_at", "timestamptz", "to_timestamp(1767225600 + {stamp} / 4096e3::float8)");
  static final CoreColumn BRANCH =
      new CoreColumn("branch_id", "integer", "({id} * 7919 % 4999)::int");
  static final CoreColumn EXTERNAL_ID =
      new CoreColumn("external_id", "uuid", "md5({id}::text)::uuid");
  static final CoreColumn STATE =
      new CoreColumn(
          "state",
          "entry_state",
          "('{new,open,held,settled}'::entry_state[])[1 + {stamp} % 7 % 4]");
  static final CoreColumn DETAILS =
      new CoreColumn(
          "details",
          "jsonb",
          "jsonb_build_object('channel', 'mobile', 'session', {stamp}, 'score', {stamp} % 997)");
  static final CoreColumn MEMO =
      new CoreColumn(
          "memo",
          "text",
          "nullif(left('Standing order for the rent of the harbour café, paid monthly', ({id} % 61 - 10)::int * ({id} % 61 > 10)::int), '')");

  /** One row in 31 has 4 kB that do not compress, and so are stored out of line. */
  static final CoreColumn DOCUMENT =
      new CoreColumn(
          "document",
          "text",
          "CASE WHEN {id} % 31 = 0 THEN (SELECT string_agg(md5({id}::text || '.' || part), '') FROM generate_series(1, 128) part) END");

  /** What tables are widened with. */
  static final List<CoreColumn> OTHERS =
      List.of(
          STATE,
          DETAILS,
          new CoreColumn("rate", "numeric(9,6)", "({stamp} % 999983) * 0.000001"),
          MEMO,
          new CoreColumn("tags", "text[]", "ARRAY['retail', 'tier-' || ({id} % 7)::text]"),
          new CoreColumn("due_on", "date", "date '2026-01-01' + ({id} % 1999)::int"),
          new CoreColumn("party_id", "bigint", "{id} * 31"),
          new CoreColumn("flagged", "boolean", "{stamp} % 13 = 0"),
          new CoreColumn("limits", "integer[]", "ARRAY[500, 2000, ({id} % 9973)::int]"));

  public boolean changes() {
    return value.contains("{stamp}");
  }

  /** The value, for these two SQL expressions. */
  public String valueFor(String id, String stamp) {
    return value.replace("{id}", id).replace("{stamp}", stamp);
  }

  CoreColumn numbered(int number) {
    return new CoreColumn(name + "_" + number, type, value);
  }
}
