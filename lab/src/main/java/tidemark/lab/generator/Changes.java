package tidemark.lab.generator;

/** Receives row changes. Takes primitives, since millions pass each second. */
@FunctionalInterface
interface Changes {
  Changes IGNORED = (table, operation, key, stamp) -> {};

  /** What happens to a row. */
  enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  /** The stamp, never negative, decides the row's new values. Preloaded rows have stamp zero. */
  void change(int table, Operation operation, long key, int stamp);
}
