package tidemark.core.handover;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;

/**
 * Follows one decoder's messages, and digests the rows of each commit. The digest does not depend
 * on whether the transaction was streamed, or in which blocks.
 */
public final class CommitDigests {
  /** Stands for the table of a {@code TRUNCATE}. No relation has this OID. */
  private static final int NO_TABLE = 0;

  /** A commit message has its flags and the commit record's start before the record's end. */
  private static final int COMMIT_END_OFFSET = 1 + Long.BYTES;

  /**
   * For each table, the sum of the digests of its changes.
   *
   * @param whole false if some changes were skipped
   */
  public record Commit(Lsn lsn, Map<Integer, Long> byTable, boolean whole) {
    /** What a decoder that sent nothing for this commit has. */
    public static Commit empty(Lsn lsn) {
      return new Commit(lsn, Map.of(), true);
    }

    /** Empty if they agree. Otherwise the tables whose rows differ, if any do. */
    public Optional<Set<Integer>> differenceFrom(Commit other) {
      if (!whole || !other.whole || byTable.equals(other.byTable)) {
        return Optional.empty();
      }
      Set<Integer> tables = new TreeSet<>(byTable.keySet());
      tables.addAll(other.byTable.keySet());
      tables.removeIf(
          table ->
              table == NO_TABLE || Objects.equals(byTable.get(table), other.byTable.get(table)));
      return Optional.of(tables);
    }
  }

  /** By transaction, savepoint and table. */
  private final Map<Integer, NavigableMap<Integer, Map<Integer, Long>>> open = new HashMap<>();

  private final Set<Integer> partlySkipped = new HashSet<>();
  private final MessageDigest sha256;
  private boolean digesting;
  private boolean inCommitted;
  private boolean inBlock;
  private int xid;
  private Lsn position;

  public CommitDigests(Lsn start) {
    position = start;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Until this is called, and after {@link #stop}, changes are skipped. */
  public void start() {
    digesting = true;
  }

  public void stop() {
    digesting = false;
    partlySkipped.addAll(open.keySet());
    open.clear();
  }

  /** Takes the next replication message. Returns the commit that it is, if it is one. */
  public Optional<Commit> add(byte[] message) {
    int tag = PgOutput.tagOf(message);
    ByteBuffer bytes = ByteBuffer.wrap(message);
    int body = PgOutput.BODY_OFFSET;
    switch (tag) {
      case 'B' -> {
        inCommitted = true;
        xid = bytes.getInt(body + 2 * Long.BYTES);
      }
      case 'S' -> {
        inBlock = true;
        xid = bytes.getInt(body);
      }
      case 'E' -> inBlock = false;
      case 'I', 'U', 'D', 'T' -> change(tag, bytes);
      case 'A' -> rollBack(bytes.getInt(body), bytes.getInt(body + Integer.BYTES));
      case 'C' -> {
        inCommitted = false;
        return Optional.of(commit(xid, bytes.getLong(body + COMMIT_END_OFFSET)));
      }
      case 'c' -> {
        return Optional.of(
            commit(bytes.getInt(body), bytes.getLong(body + Integer.BYTES + COMMIT_END_OFFSET)));
      }
      case 'R', 'Y', 'O', 'M' -> {} // They are no rows, and when they come depends on the stream.
      case 0 -> position = inCommitted ? position : position.max(new Lsn(bytes.getLong(1)));
      default -> partlySkipped.add(xid); // A change that was too large to read.
    }
    return Optional.empty();
  }

  private void change(int tag, ByteBuffer message) {
    if (!digesting) {
      partlySkipped.add(xid);
      return;
    }
    message.position(PgOutput.BODY_OFFSET);
    int savepoint = inBlock ? message.getInt() - xid : 0;
    int table = tag == 'T' ? NO_TABLE : message.getInt(message.position());
    sha256.update((byte) tag);
    sha256.update(message);
    open.computeIfAbsent(xid, unused -> new TreeMap<>())
        .computeIfAbsent(savepoint, unused -> new HashMap<>(2))
        .merge(table, ByteBuffer.wrap(sha256.digest()).getLong(), Long::sum);
  }

  private void rollBack(int transaction, int subXid) {
    if (subXid == transaction) {
      open.remove(transaction);
      partlySkipped.remove(transaction);
    } else if (open.containsKey(transaction)) {
      open.get(transaction).tailMap(subXid - transaction, true).clear();
    }
  }

  private Commit commit(int transaction, long end) {
    Map<Integer, Long> byTable = new HashMap<>();
    Optional.ofNullable(open.remove(transaction))
        .ifPresent(
            savepoints ->
                savepoints
                    .values()
                    .forEach(each -> each.forEach((id, sum) -> byTable.merge(id, sum, Long::sum))));
    position = position.max(new Lsn(end));
    return new Commit(new Lsn(end), byTable, !partlySkipped.remove(transaction));
  }

  /** Whether no transaction or block has been sent in part. */
  public boolean isBetweenTransactions() {
    return !inCommitted && !inBlock;
  }

  /** Every commit up to here has been sent. */
  public Lsn position() {
    return position;
  }
}
