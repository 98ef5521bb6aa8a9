package tidemark.lab.workload;

/** The kinds of read that the checker makes. */
public enum ReadKind {
  /** A key that is written often. */
  HOT,
  /** Keys around the newest that the replica can have. */
  RECENT,
  /** A key that must not be there: deleted, rolled back or never written. */
  ABSENT,
  /** A run of neighbouring keys. */
  RANGE,
  /** Rows of several tables that the same transactions write. */
  CROSS_TABLE,
  /** The count and checksum of a whole table. */
  WHOLE_TABLE
}
