package tidemark.core.handover;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;

/**
 * Digests of one decoder's messages for the transactions that commit in a range of LSNs, to be
 * compared with another decoder's. Relation, type and origin messages are left out: when they are
 * sent depends on where a stream began.
 */
public final class AuditSample {
  /** How much of the start of a message {@link #add} needs: a commit message is this long. */
  public static final int HEAD_BYTES = 26;

  /** Stands for the table of a message that is not a row. No relation has this OID. */
  private static final int NO_TABLE = 0;

  private static final int COMMIT_END_OFFSET = 10;

  /**
   * What two samples disagree on.
   *
   * @param commit the first commit that differs
   * @param tables the OIDs of the tables whose rows may be wrong
   */
  public record Difference(Lsn commit, Set<Integer> tables) {}

  /** For each commit and table, the digests of the messages in order. */
  private final Map<Lsn, Map<Integer, List<ByteBuffer>>> commits = new TreeMap<>();

  private final Lsn after;
  private Map<Integer, List<ByteBuffer>> open = new TreeMap<>();
  private boolean inTransaction;
  private Lsn end;

  /** The sample begins with the first commit above {@code after}. */
  public AuditSample(Lsn after) {
    this.after = after;
    end = after;
  }

  /** Adds a replication message of a transaction that is sent at its commit. */
  public void add(byte[] message) {
    if (PgOutput.tagOf(message) != 0) {
      int start = PgOutput.BODY_OFFSET - 1;
      MessageDigest digest = sha256();
      digest.update(message, start, message.length - start);
      add(Arrays.copyOfRange(message, start, start + HEAD_BYTES), digest.digest());
    }
  }

  /** Adds a message of the output plugin, by its first bytes and the SHA-256 of all of it. */
  public void add(byte[] head, byte[] digest) {
    switch (head[0]) {
      case 'B' -> inTransaction = true;
      case 'I', 'U', 'D' -> add(ByteBuffer.wrap(head).getInt(1), digest);
      case 'T', 'M' -> add(NO_TABLE, digest);
      case 'C' -> {
        end = new Lsn(ByteBuffer.wrap(head).getLong(COMMIT_END_OFFSET));
        if (!open.isEmpty()) {
          add(NO_TABLE, digest);
          commits.put(end, open);
        }
        open = new TreeMap<>();
        inTransaction = false;
      }
      default -> {}
    }
  }

  private void add(int table, byte[] digest) {
    if (inTransaction) {
      open.computeIfAbsent(table, unused -> new ArrayList<>()).add(ByteBuffer.wrap(digest));
    }
  }

  public Lsn after() {
    return after;
  }

  /** The last commit in the sample. A transaction that has not ended there is not part of it. */
  public Lsn end() {
    return end;
  }

  public int transactions() {
    return commits.size();
  }

  /** Compares with a sample that covers at least this one's range. */
  public Optional<Difference> compareWith(AuditSample other) {
    Set<Lsn> all = new TreeSet<>(commits.keySet());
    all.addAll(other.commits.keySet());
    all.removeIf(commit -> after.covers(commit) || !end.covers(commit));
    Set<Integer> tables = new TreeSet<>();
    Optional<Lsn> first = Optional.empty();
    for (Lsn commit : all) {
      Map<Integer, List<ByteBuffer>> own = commits.getOrDefault(commit, Map.of());
      Map<Integer, List<ByteBuffer>> others = other.commits.getOrDefault(commit, Map.of());
      if (!own.equals(others)) {
        first = first.or(() -> Optional.of(commit));
        tables.addAll(differingTables(own, others));
      }
    }
    return first.map(commit -> new Difference(commit, tables));
  }

  /** If more than rows differ, every table of the transaction is suspect. */
  private static Set<Integer> differingTables(
      Map<Integer, List<ByteBuffer>> own, Map<Integer, List<ByteBuffer>> others) {
    Set<Integer> tables = new TreeSet<>(own.keySet());
    tables.addAll(others.keySet());
    if (Objects.equals(own.get(NO_TABLE), others.get(NO_TABLE))) {
      tables.removeIf(table -> Objects.equals(own.get(table), others.get(table)));
    }
    tables.remove(NO_TABLE);
    return tables;
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
