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

  /**
   * The stamp identifies the write and decides the row's new values. It is never negative;
   * preloaded rows have stamp zero.
   */
  void change(int table, Operation operation, long key, int stamp);
}
