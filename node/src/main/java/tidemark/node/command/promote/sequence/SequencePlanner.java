package tidemark.node.command.promote.sequence;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionSteps;
import tidemark.node.command.promote.convert.Definitions.Sequence;
import tidemark.node.command.promote.convert.PromotedTables;
import tidemark.node.io.replica.layout.TableLayout;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.sequence.SequenceWatch;

/** Finds a safe value for each sequence, from the rows at the final LSN and the last reading. */
public final class SequencePlanner {
  private static final long SMALL_TABLE_BYTES = 8 << 20;

  private final PromotedTables promotedTables;
  private final List<Session> shards;
  private final SequenceReading exact;
  private final Lsn finalLsn;
  private SequenceReading recorded = SequenceReading.NONE;

  public SequencePlanner(
      PromotedTables promotedTables, List<Session> shards, SequenceReading exact, Lsn finalLsn)
      throws SQLException {
    this.promotedTables = promotedTables;
    this.shards = shards;
    this.exact = exact;
    this.finalLsn = finalLsn;
    for (Session shard : shards) {
      SequenceReading stored = SequenceWatch.stored(shard);
      recorded = stored.lsn().covers(recorded.lsn()) ? stored : recorded;
    }
  }

  public void addTo(ConversionSteps steps) throws SQLException {
    if (exact.values().isEmpty() && !finalLsn.covers(recorded.lsn())) {
      steps.note(
          "The end of the source's WAL was last seen at %s, %,d bytes beyond the final LSN."
              .formatted(recorded.lsn(), recorded.lsn().bits() - finalLsn.bits()));
    }
    Map<Integer, String> values = new HashMap<>();
    for (Sequence sequence : promotedTables.all(Sequence.class)) {
      Optional<SequenceReading.Value> known = exact.of(sequence.owner());
      values.put(
          sequence.owner(),
          "SELECT setval(%s::regclass, %d, %b)"
              .formatted(
                  Sql.literal(sequence.name()),
                  known.isPresent() ? known.get().last() : estimate(sequence, steps),
                  known.map(SequenceReading.Value::called).orElse(true)));
    }
    steps.whenCreated(values); // No client may find one at its start.
  }

  private long estimate(Sequence sequence, ConversionSteps steps) throws SQLException {
    Optional<SequenceReading.Value> reading = recorded.of(sequence.owner());
    List<Long> found = new ArrayList<>();
    for (Sequence.Use use : promotedTables.usesOf(sequence)) {
      boolean number = use.type().matches("smallint|integer|bigint|numeric(\\(.*\\))?");
      for (Table table : promotedTables.rowsOf(use.table())) {
        for (Session shard : shards) {
          // With no reading to go by, a scan is better than a collision.
          if (number && (reading.isEmpty() || isQuick(shard, table, use))) {
            furthest(shard, table, use, sequence).ifPresent(found::add);
          }
        }
      }
    }
    Comparator<Long> order =
        sequence.increment() > 0 ? Comparator.naturalOrder() : Comparator.reverseOrder();
    long unread = finalLsn.bits() - recorded.lsn().bits();
    SequenceMove move = new SequenceMove(sequence, reading, unread, found.stream().max(order));
    if (!move.isSafe() && (reading.isEmpty() || !sequence.cycle())) {
      steps.note(
          "Check sequence %s, which is now at %d: %s."
              .formatted(
                  sequence.name(),
                  move.last(),
                  reading.isEmpty()
                      ? "the sequence was never read on the source"
                      : "the sequence is too near its limit to add a safe margin"));
    }
    return move.last();
  }

  private static boolean isQuick(Session shard, Table table, Sequence.Use use) throws SQLException {
    return shard.queryBoolean(
        """
        SELECT pg_relation_size(storage) <= ? OR EXISTS (
          SELECT FROM pg_index JOIN pg_opclass c ON c.oid = indclass[0] JOIN pg_am m ON m.oid = opcmethod
          JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0])
          WHERE indrelid = storage AND indisvalid AND indpred IS NULL AND opcdefault AND amname = 'btree'
            AND attname = (parse_ident(?))[1])
        FROM (SELECT ?::regclass AS storage) given
        """,
        SMALL_TABLE_BYTES,
        use.column(),
        new TableLayout(table).current());
  }

  private static Optional<Long> furthest(
      Session shard, Table table, Sequence.Use use, Sequence sequence) throws SQLException {
    return shard
        .first(
            "SELECT %s(%s)::int8::text FROM %s WHERE %2$s BETWEEN ? AND ?"
                .formatted(
                    sequence.increment() > 0 ? "max" : "min",
                    use.column(),
                    new TableLayout(table).current()),
            row -> row.getString(1),
            sequence.min(),
            sequence.max())
        .map(Long::valueOf);
  }
}
