package tidemark.lab.fuzz;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** How much a run has done, so that one without findings can be told from one that did nothing. */
final class FuzzCounts {
  enum Count {
    ROUNDS,
    /** Concurrent DDL had left the source unable to read one of its own tables. */
    ROUNDS_ABANDONED,
    STATEMENTS,
    /** Random statements are often invalid, or run into each other. */
    STATEMENTS_FAILED,
    /** For another of the workload's transactions. */
    STATEMENTS_WAITED,
    /** For a moment, as for a table that is being resynced. */
    STATEMENTS_WAITED_FOR_TIDEMARK,
    COMMITS,
    KILLS,
    PHYSICAL_DECODER_TAKEOVERS,
    /** Answers of one table each. */
    READS_COMPARED,
    /** The table was locked on the source when its state was recorded. */
    READS_NOT_COMPARED,
    READS_REFUSED
  }

  private final Map<Count, Long> counts = new EnumMap<>(Count.class);

  void add(Count count, long amount) {
    counts.merge(count, amount, Long::sum);
  }

  Map<String, Long> byName() {
    Map<String, Long> named = new LinkedHashMap<>();
    for (Count count : Count.values()) {
      named.put(count.name().toLowerCase(Locale.ROOT), counts.getOrDefault(count, 0L));
    }
    return named;
  }
}
