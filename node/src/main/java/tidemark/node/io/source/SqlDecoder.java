package tidemark.node.io.source;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.postgresql.copy.CopyOut;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.UnconvertedText;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * Has the source decode stretches of its WAL in SQL, on a temporary copy of the slot, and gives the
 * result the form of a walsender's messages. The source keeps each stretch in a temporary file.
 */
final class SqlDecoder {
  /** A session that nobody reads from holds back the source's vacuum, so the source ends it. */
  static final String SETTINGS =
      """
      SET logical_decoding_work_mem = '16MB'; SET tcp_user_timeout = '30s';
      DO $$ BEGIN SET client_connection_check_interval = '1s'; EXCEPTION WHEN invalid_parameter_value THEN END $$
      """;

  static final String ADVANCE =
      "SELECT pg_replication_slot_advance(slot_name, ?::pg_lsn) FROM pg_replication_slots"
          + " WHERE slot_name = ? AND confirmed_flush_lsn < ?::pg_lsn";

  /** A large row comes as null: several of them at once might not fit in memory. */
  private static final String CHANGES =
      """
      COPY (SELECT lsn, CASE WHEN length(data) < 2000000 THEN data END
            FROM pg_logical_slot_get_binary_changes('%s', '%s', NULL, 'proto_version', '2', 'streaming', 'on',
                                                    'messages', 'true', 'publication_names', '%s'))
      TO STDOUT (FORMAT binary)""";

  /** Follows the slot's name in those of its temporary copies. */
  private static final String COPIES = "_decoder_";

  private static final int COPY_HEADER_BYTES = 19;
  private static final int BATCH_BYTES = 128 << 10;
  private static final int BATCHES = 8;

  /** What comes next in a stretch. */
  sealed interface Output {}

  record Messages(List<byte[]> messages) implements Output {}

  record End() implements Output {}

  record Failure(String reason) implements Output {}

  private final Session session;
  private final String slot;
  private final String copy;
  private final BlockingQueue<Output> outputs = new ArrayBlockingQueue<>(BATCHES);

  SqlDecoder(Session session, String slot) throws SQLException {
    this.session = session;
    this.slot = slot;
    copy = slot + COPIES + session.backendPid();
    session.execute(SETTINGS);
    UnconvertedText.request(session);
    session.call("SELECT pg_copy_logical_replication_slot(?::name, ?::name, true)", slot, copy);
    session.withNetworkTimeout(
        Duration.ZERO); // A stretch is silent until all of it has been decoded.
  }

  /** Keeps the decoders out of the way of the source's own statements, on a session of its own. */
  static void watch(Session session, String slot) {
    try (Connection connection = session.connection()) {
      session.withNetworkTimeout(Duration.ZERO);
      session.execute(
          Sql.template(SqlDecoder.class, "decoder-watchdog.sql", Map.of("prefix", slot + COPIES)));
    } catch (SQLException e) {
      // The source still ends a decoder that nobody has read from for a while.
    }
  }

  /** Decodes each as soon as the one before has been taken, and then gives the slot back. */
  void run(List<BacklogPlanner.WalRange> ranges, Lsn limit) throws InterruptedException {
    try {
      for (BacklogPlanner.WalRange range : ranges) {
        session.call(ADVANCE, range.from().toString(), copy, range.from().toString());
        read(
            session
                .copy()
                .copyOut(
                    CHANGES.formatted(
                        copy, range.to(), String.join(",", SourceObjects.publications(slot)))),
            limit);
        outputs.put(new End());
      }
      session.connection().close();
    } catch (SQLException e) {
      outputs.put(new Failure(String.valueOf(e.getMessage())));
    }
  }

  Optional<Output> next(Duration timeout) throws InterruptedException {
    return Optional.ofNullable(outputs.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  private void read(CopyOut rows, Lsn limit) throws SQLException, InterruptedException {
    List<byte[]> batch = new ArrayList<>();
    int bytes = 0;
    int skip = COPY_HEADER_BYTES;
    for (byte[] row = rows.readFromCopy(); row != null; row = rows.readFromCopy(), skip = 0) {
      ByteBuffer fields = ByteBuffer.wrap(row, skip, row.length - skip);
      if (fields.getShort() > 0) {
        batch.add(message(fields, limit));
        bytes += row.length;
      }
      if (bytes > BATCH_BYTES) {
        outputs.put(new Messages(batch));
        batch = new ArrayList<>(batch.size() * 9 / 8);
        bytes = 0;
      }
    }
    outputs.put(new Messages(batch));
  }

  /**
   * Streaming only shows a large transaction, which is left to the {@link Walsender}. Nothing that
   * is streamed goes on.
   */
  private static byte[] message(ByteBuffer fields, Lsn limit) throws SQLException {
    fields.getInt();
    long lsn = fields.getLong();
    if (fields.getInt() < 0 || fields.get(fields.position()) == 'S' || lsn > limit.bits()) {
      throw new SQLException("there is a large transaction");
    }
    return PgOutput.asSent(lsn, fields);
  }
}
