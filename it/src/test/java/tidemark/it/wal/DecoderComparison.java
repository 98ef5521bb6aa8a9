package tidemark.it.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.WalDecoder;
import tidemark.core.wal.tuple.SourceLayouts;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.physical.LayoutReader;
import tidemark.node.io.source.physical.Lz4Blocks;

/**
 * Follows a server's WAL files with the decoder, in pieces of random size, and compares the result
 * with what {@code pgoutput} makes of the same WAL for the publication {@code everything}.
 */
final class DecoderComparison implements AutoCloseable {
  static final int LARGEST_ROW_BYTES = 2 << 20;
  private static final int SEGMENT_BYTES = 16 << 20;

  private final Postgres server;
  private final Database database;
  private final UnaryOperator<SourceLayouts> plantedFault;
  private final SplittableRandom random = new SplittableRandom(1);
  private final CommittedTransactions decoded = new CommittedTransactions();

  /** The ranges that were left to the walsender: from the key, exclusive, up to the value. */
  private final NavigableMap<Lsn, Lsn> handovers = new TreeMap<>();

  private final List<UndecodableWalException> doubts = new ArrayList<>();
  private Lsn restartLsn;
  private Scope scope = new Scope();
  private Session session;
  private WalDecoder decoder;
  private long position;
  private int resumptions;

  DecoderComparison(Postgres server, Database database, UnaryOperator<SourceLayouts> plantedFault)
      throws SQLException {
    this.server = server;
    this.database = database;
    this.plantedFault = plantedFault;
    reconnect();
    session.call("SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput')");
    restartLsn =
        session.lsn(
            "SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = ?",
            database.name());
    startDecoder(Lsn.ZERO);
  }

  void reconnect() throws SQLException {
    scope.close();
    scope = new Scope();
    session =
        tidemark.node.base.postgres.Database.source(DatabaseUri.parse(database.uri()))
            .open(scope, "test");
  }

  /** Later decoders read from here, as if the slot's {@code restart_lsn} had advanced. */
  void advanceRestartLsn() throws SQLException {
    restartLsn = session.lsn("SELECT pg_current_wal_insert_lsn()::text");
    session.execute("CHECKPOINT"); // It logs the running transactions.
  }

  /** Starts a new decoder, as after a restart of capture. */
  void restartDecoder() throws SQLException {
    startDecoder(decoder.decodedUpTo());
  }

  /** Has later decoders start where a slot that has confirmed everything would have them start. */
  void useRestartLsnOfAdvancedSlot() throws SQLException {
    session.call("SELECT pg_copy_logical_replication_slot(current_database(), 'copy', true)");
    for (int step = 0; step < 2; step++) {
      session.execute("CHECKPOINT"); // Logs the running transactions.
      session.call("SELECT pg_replication_slot_advance('copy', ?::pg_lsn)", flush().toString());
    }
    restartLsn =
        session.lsn("SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = 'copy'");
    session.call("SELECT pg_drop_replication_slot('copy')");
  }

  private void startDecoder(Lsn handedOverAt) throws SQLException {
    SourceLayouts layouts = readLayouts();
    handovers.merge(handedOverAt, layouts.readAt(), Lsn::max);
    decoder =
        new WalDecoder(layouts, new Lz4Blocks(), restartLsn, layouts.readAt(), LARGEST_ROW_BYTES);
    position = restartLsn.bits();
    decoded.forgetOpen();
  }

  private SourceLayouts readLayouts() throws SQLException {
    while (true) {
      try {
        return plantedFault.apply(LayoutReader.read(session, List.of("everything")).layouts());
      } catch (SQLException e) {
        if (!tidemark.node.base.postgres.Database.isLockWait(e)) { // A catalog is being rewritten.
          throw e;
        }
      }
    }
  }

  /** Decodes at least all that has been written so far. */
  void catchUp() throws IOException, SQLException {
    Lsn goal = flush();
    for (Lsn flushed = goal; !decoder.decodedUpTo().covers(goal) || position < goal.bits(); ) {
      if (position == flushed.bits()) {
        flushed = flush();
      }
      long end = Math.min(flushed.bits(), (position | (SEGMENT_BYTES - 1)) + 1);
      feed(read(position, (int) Math.min(end - position, 1 << 20)));
    }
  }

  /** Commits a transaction without changes, which flushes all WAL before it. */
  private Lsn flush() throws SQLException {
    session.execute("SELECT pg_logical_emit_message(false, 'flush', ''), pg_current_xact_id()");
    return session.lsn("SELECT pg_current_wal_flush_lsn()::text");
  }

  private byte[] read(long lsn, int length) throws IOException {
    String name = "%08X%08X%08X".formatted(1, lsn >>> 32, (lsn & 0xFFFF_FFFFL) / SEGMENT_BYTES);
    try (RandomAccessFile file =
        new RandomAccessFile(server.dataFolder().resolve("pg_wal").resolve(name).toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(lsn % SEGMENT_BYTES);
      file.readFully(bytes);
      return bytes;
    }
  }

  private void feed(byte[] bytes) throws SQLException {
    for (int from = 0; from < bytes.length; ) {
      int to = Math.min(bytes.length, from + 1 + random.nextInt(1 << random.nextInt(16)));
      decoder.feed(position, bytes, from, to);
      position += to - from;
      from = to;
      try {
        drain();
      } catch (UndecodableWalException doubt) {
        if (doubts.stream().anyMatch(earlier -> isRepeat(earlier, doubt))) {
          throw doubt; // Every new decoder would stop at the same record.
        }
        doubts.add(doubt);
        restartDecoder();
        return;
      }
    }
  }

  private static boolean isRepeat(UndecodableWalException earlier, UndecodableWalException doubt) {
    return doubt.detail().contains("/") && doubt.detail().equals(earlier.detail()); // The same LSN.
  }

  private void drain() throws SQLException {
    while (true) {
      try {
        for (SourceEvent event = decoder.poll(); event != null; event = decoder.poll()) {
          decoded.add(event);
        }
        return;
      } catch (UndecodableWalException doubt) {
        if (!decoder.canResume()) {
          throw doubt;
        }
        resumptions += decoder.resume(readLayouts()) ? 1 : 0;
      }
    }
  }

  /** Returns how many transactions were compared. */
  int assertSameAsPgOutput() throws IOException, SQLException {
    catchUp();
    NavigableMap<Lsn, List<String>> expected = pgOutput().byCommit();
    expected.tailMap(decoder.decodedUpTo(), false).clear();
    handovers.forEach((from, to) -> expected.subMap(from, false, to.max(from), true).clear());
    NavigableMap<Lsn, List<String>> actual = decoded.byCommit();
    for (Map.Entry<Lsn, List<String>> commit : expected.entrySet()) {
      List<String> lines = actual.getOrDefault(commit.getKey(), List.of("nothing"));
      for (int i = 0; i < commit.getValue().size(); i++) {
        assertThat(lines.get(i))
            .as("message %d of the commit at %s differs", i, commit.getKey())
            .isEqualTo(commit.getValue().get(i));
      }
    }
    assertThat(actual.keySet()).as("the list of commits differs").hasSameSizeAs(expected.keySet());
    return expected.size();
  }

  private CommittedTransactions pgOutput() throws SQLException {
    CommittedTransactions transactions = new CommittedTransactions();
    PgOutput messages = new PgOutput();
    try (PreparedStatement statement =
            session
                .connection()
                .prepareStatement(
                    """
                    SELECT lsn::text, data FROM pg_logical_slot_peek_binary_changes(current_database(), NULL, NULL,
                      'proto_version', '2', 'messages', 'true', 'publication_names', 'everything')""");
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        long lsn = Lsn.parse(rows.getString(1)).bits();
        messages
            .decode(PgOutput.asSent(lsn, ByteBuffer.wrap(rows.getBytes(2))))
            .ifPresent(event -> transactions.add(new SourceEvent(event, new Lsn(lsn))));
      }
    }
    return transactions;
  }

  CommittedTransactions decoded() {
    return decoded;
  }

  /** Those that led to a handover. */
  List<UndecodableWalException> doubts() {
    return doubts;
  }

  /** How often the decoder took new layouts without a handover. */
  int resumptions() {
    return resumptions;
  }

  @Override
  public void close() {
    scope.close();
  }
}
