package tidemark.node.io.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.TransactionDigests;
import tidemark.core.source.TransactionDigests.Digest;
import tidemark.core.source.WalEvent;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.postgres.CopyDataReader;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.UnconvertedText;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * A walsender's messages, of which no transaction or keepalive goes on before the source has
 * decoded its WAL again, in SQL on a temporary copy of the slot. A source that is reverted to a
 * snapshot with its memory can go on in the walsender's connection with another history, and
 * nothing in that connection shows it.
 *
 * <p>WAL that was flushed before it was asked for cannot be spliced: a snapshot that lacks it lacks
 * the request too. That holds for the second decoding, and for a new walsender's backlog. So a
 * difference only has to end the stream. Where the source has no slot or connection to spare, a new
 * walsender takes the place of the second decoding, and only its backlog goes on.
 *
 * <p>Each decoding rereads the WAL from the oldest open transaction on. While that is much, only
 * what was flushed in a silence of the source is decoded again ({@link SilenceWatch}).
 */
final class SecondDecoding implements MessageStream {
  private static final RateLimitedLog WARNINGS =
      new RateLimitedLog(LoggerFactory.getLogger(SecondDecoding.class));
  private static final String DIGESTS = Sql.load(SecondDecoding.class, "second-decoding.sql");

  /** The last slot is left to resyncs, and to the source's other users. */
  private static final String COPY_SLOT =
      "SELECT true FROM (SELECT pg_copy_logical_replication_slot(?::name, ?::name, true)"
          + " WHERE (SELECT count(*) FROM pg_replication_slots) + 1"
          + " < current_setting('max_replication_slots')::int) copied";

  private static final String POSITION =
      "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = ?";

  /** Each decoding is a few lines in the source's log. */
  private static final long PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  /** Before a decoding that no commit waits for. */
  private static final long LONG_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

  /** A frozen capture must not keep the copy, which holds back WAL. */
  private static final String SETTINGS = "SET idle_session_timeout = '1min'";

  /** What is usually reread is not spilled. */
  private static final int LEAST_KILOBYTES = 128 << 10;

  private static final long PING_NANOS = Duration.ofSeconds(10).toNanos();

  /** So much takes up to a second. */
  private static final long MOST_REREAD_BYTES = 64 << 20;

  /** Bounds the digests that are kept. */
  private static final long LONGEST_STRETCH_BYTES = 64 << 20;

  /** The {@link BoundedMessageReader} passes on no larger change. */
  private static final long LARGEST_CHANGE_BYTES =
      CopyDataReader.LARGEST_ROW_BYTES - PgOutput.BODY_OFFSET;

  private final Scope scope;
  private final ReplaceableWalsender walsender;
  private final SameServer opener;
  private final String slot;
  private final TransactionDigests digests = new TransactionDigests(LARGEST_CHANGE_BYTES);

  /** Of the commits that the source has decoded again, and the walsender has yet to send. */
  private final Queue<Digest> expected = new ArrayDeque<>();

  /** The commit records that begin before this are not compared. */
  private Lsn unchecked;

  /** The commit records that begin before this have been decoded again, or need not be. */
  private Lsn decoded;

  /** Where a new walsender would have to start. */
  private Lsn passed;

  private boolean isInTransaction;
  private Scope connection = new Scope();
  private Optional<Session> session = Optional.empty();
  private Optional<SilenceWatch> silences = Optional.empty();
  private long decodedNanos = System.nanoTime();
  private long retryNanos = System.nanoTime();
  private long usedNanos;
  private long tookNanos;

  /** The walsender has been started at {@code from}. */
  SecondDecoding(
      Scope scope, ReplaceableWalsender walsender, SameServer opener, String slot, Lsn from) {
    this.scope = scope;
    this.walsender = walsender;
    this.opener = opener;
    this.slot = slot;
    passed = from;
    unchecked = walsender.backlog().flushed();
    decoded = unchecked;
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    while (true) {
      if (!isInTransaction && walsender.needsOtherMemory()) {
        replaceWalsender(decoded);
      }
      byte[] message = walsender.next();
      boolean isKeepalive = message.length > 0 && message[0] == 'k';
      if (isKeepalive ? confirmKeepalive(message) : confirmData(message)) {
        return message;
      }
    }
  }

  /** Returns false if the message is void, since the walsender has been replaced. */
  private boolean confirmData(byte[] message) throws IOException, SQLException {
    if (PgOutput.tagOf(message) == 'B') {
      Lsn commitBegin = new Lsn(ByteBuffer.wrap(message).getLong(PgOutput.BODY_OFFSET));
      if (isExpectedUpTo(commitBegin)) {
        throw changed(commitBegin);
      }
      while (commitBegin.covers(decoded)) {
        pauseUntil(decodedNanos + PAUSE_NANOS);
        if (!decodeAgain(new Lsn(commitBegin.bits() + 1))) {
          return false;
        }
      }
      isInTransaction = true;
    }
    Optional<Digest> commit = digests.add(message);
    if (commit.isPresent()) {
      Digest sent = commit.get();
      if (sent.begin().covers(unchecked) && !sent.equals(expected.poll())) {
        throw changed(sent.end());
      }
      passed = passed.max(sent.end());
      isInTransaction = false;
    }
    return true;
  }

  /**
   * One that is not worth a decoding yet goes on with a lower LSN. The source sends more. Returns
   * as {@link #confirmData} does.
   */
  private boolean confirmKeepalive(byte[] message) throws IOException, SQLException {
    Lsn lsn = PgOutput.lsnOf(message);
    long now = System.nanoTime();
    boolean isDue = now - decodedNanos >= Math.max(LONG_PAUSE_NANOS, tookNanos);
    if (isDue && !isInTransaction && passed.covers(decoded) && !decoded.covers(lsn)) {
      if (!decodeAgain(lsn)) {
        return false;
      }
    } else if (session.isPresent() && now - usedNanos > PING_NANOS) {
      pingOrClose();
    }
    if (!isInTransaction) {
      if (isExpectedUpTo(lsn)) {
        throw changed(lsn);
      }
      passed = passed.max(lsn.min(decoded));
    }
    ByteBuffer.wrap(message).putLong(1, lsn.min(decoded).bits());
    return true;
  }

  private boolean isExpectedUpTo(Lsn lsn) {
    return !expected.isEmpty() && lsn.covers(expected.element().end());
  }

  /**
   * Goes as far as the WAL is flushed. The walsender has sent {@code sent}. Returns false if it has
   * been replaced instead.
   */
  private boolean decodeAgain(Lsn sent) throws IOException, SQLException {
    long began = System.nanoTime();
    if (skipsIfNeverSilent(sent)) {
      return true;
    }
    boolean isDecoded = began - retryNanos >= 0 && decodeOnACopy(sent);
    if (!isDecoded) {
      replaceWalsender(sent);
    }
    decodedNanos = System.nanoTime();
    usedNanos = decodedNanos;
    tookNanos = decodedNanos - began;
    return isDecoded;
  }

  private boolean decodeOnACopy(Lsn sent) throws SQLException {
    if (System.nanoTime() - usedNanos > PING_NANOS) {
      pingOrClose();
    }
    try {
      Session asked = session.isPresent() ? session.get() : connect(decoded);
      if (silences.isEmpty()) {
        watchIfDear(SilenceWatch.ask(asked, slot));
      }
      decoded = decodeStretch(asked, sent);
      return true;
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      WARNINGS.warn(
          "the source cannot decode its WAL a second time, so capture reads it with one walsender after another,"
              + " and nothing must drop its slot while that is inactive in between: "
              + Database.firstLine(e));
      retryNanos = System.nanoTime() + RETRY_NANOS;
      return false;
    }
  }

  private void replaceWalsender(Lsn sent) throws SQLException {
    if (silences.isEmpty()) {
      watchIfDear(walsender.backlog());
    }
    close();
    expected.clear();
    walsender.replace(passed);
    if (!walsender.backlog().flushed().covers(sent)) {
      throw changed(sent);
    }
    leaveUnchecked(walsender.backlog().flushed());
  }

  private void watchIfDear(SilenceWatch.Heard heard) throws SQLException {
    try {
      if (heard.rereadBytes() > MOST_REREAD_BYTES) {
        silences = Optional.of(new SilenceWatch(scope, opener, slot));
      }
    } catch (SQLException e) {
      // With no connection to spare, all is read again.
      if (Database.isUnavailable(e)) {
        throw e;
      }
    }
  }

  private boolean skipsIfNeverSilent(Lsn sent) throws InterruptedIOException {
    Optional<SilenceWatch.Heard> heard =
        silences.isPresent() ? silences.get().await(sent) : Optional.empty();
    if (heard.isEmpty() || heard.get().rereadBytes() < MOST_REREAD_BYTES / 2) {
      silences.ifPresent(SilenceWatch::close);
      silences = Optional.empty();
      return false;
    } else if (!decoded.covers(heard.get().afterSilence())) {
      return false;
    }
    close();
    leaveUnchecked(heard.get().flushed());
    return true;
  }

  /** Returns where the stretch ends. */
  private Lsn decodeStretch(Session asked, Lsn sent) throws SQLException {
    Lsn flushed = asked.lsn("SELECT pg_current_wal_flush_lsn()::text");
    if (!flushed.covers(sent)) {
      throw changed(sent);
    }
    Lsn end = flushed.min(new Lsn(decoded.bits() + LONGEST_STRETCH_BYTES));
    asked
        .list(
            DIGESTS,
            row ->
                Digest.of(
                    ByteBuffer.wrap(HexFormat.of().parseHex(row.getString(1))), row.getLong(2)),
            LARGEST_CHANGE_BYTES,
            copyName(asked),
            end.toString(),
            String.join(",", SourceObjects.publications(slot)))
        .forEach(expected::add);
    return end.max(asked.lsn(POSITION, copyName(asked)));
  }

  private void leaveUnchecked(Lsn sent) {
    decoded = decoded.max(sent);
    unchecked = decoded;
  }

  private Session connect(Lsn from) throws SQLException {
    connection = scope.own(new Scope());
    Session opened = opener.open(connection);
    opened.execute(SqlDecoder.SETTINGS + ";" + SETTINGS);
    DecodingMemory.allow(opened, Math.max(LEAST_KILOBYTES, walsender.kilobytes()));
    UnconvertedText.request(opened);
    opened.withNetworkTimeout(Duration.ZERO); // It is silent until all has been decoded.
    if (!opened.queryBoolean(COPY_SLOT, slot, copyName(opened))) {
      throw new SQLException("it has fewer than two free replication slots", "53400");
    }
    opened.call(SqlDecoder.ADVANCE, from.toString(), copyName(opened), from.toString());
    session = Optional.of(opened);
    return opened;
  }

  private String copyName(Session owner) {
    return slot + "_second_" + owner.backendPid();
  }

  private void pingOrClose() {
    usedNanos = System.nanoTime();
    try {
      if (session.isPresent()) {
        session.get().ping();
      }
    } catch (SQLException e) {
      close();
    }
  }

  private void close() {
    scope.release(connection);
    session = Optional.empty();
  }

  private static SQLException changed(Lsn lsn) {
    return new SQLException(
        "the WAL before %s has changed on the source since it was sent, so capture reads it again"
            .formatted(lsn),
        "08006");
  }

  private static void pauseUntil(long nanos) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return walsender.admits(event);
  }

  @Override
  public void requestKeepalive() throws IOException, SQLException {
    walsender.requestKeepalive();
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    walsender.release(lsn);
  }
}
