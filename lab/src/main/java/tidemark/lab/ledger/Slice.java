package tidemark.lab.ledger;

import tidemark.lab.workload.CoreTable;

/** The rows of a table from one id to another, both included. */
record Slice(CoreTable table, long firstId, long lastId) {
  /** The rows that these transactions append. */
  static Slice appended(CoreTable table, long firstNumber, long lastNumber) {
    return new Slice(table, Entry.firstStamp(firstNumber), Entry.firstStamp(lastNumber + 1) - 1);
  }

  String describe() {
    return "%s from %d to %d".formatted(table.name(), firstId, lastId);
  }
}
