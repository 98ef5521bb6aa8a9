package tidemark.it.wal;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;

/**
 * Puts a stream of {@code pgoutput} messages into a form that does not depend on the connection:
 * whether a transaction was streamed, and when its tables were described. Nothing else is lost.
 */
final class CommittedTransactions {
  private static final int LONGEST_QUOTED_BYTES = 200;

  private record Line(int xid, String text) {}

  private final PgOutput protocolCheck = new PgOutput();
  private final NavigableMap<Lsn, List<String>> byCommit = new TreeMap<>();
  private final Map<Integer, List<Line>> open = new HashMap<>();
  private final Map<Integer, String> relations = new HashMap<>();
  private final Map<Integer, Map<Integer, String>> streamedRelations = new HashMap<>();
  private int xid;
  private boolean inBlock;
  private int streamedCommits;
  private int streamedSavepointAborts;

  void add(byte[] message) {
    protocolCheck.decode(message);
    ByteBuffer in = ByteBuffer.wrap(message);
    Lsn lsn = new Lsn(in.getLong(1));
    in.position(PgOutput.BODY_OFFSET);
    char tag = (char) PgOutput.tagOf(message);
    switch (tag) {
      case 'B' -> {
        xid = in.getInt(PgOutput.BODY_OFFSET + 16);
        open.put(xid, new ArrayList<>(List.of(new Line(xid, "B " + quote(in)))));
      }
      case 'S' -> {
        xid = in.getInt();
        inBlock = true;
        if (in.get() == 1) {
          open.put(xid, new ArrayList<>());
          streamedRelations.put(xid, new HashMap<>());
        }
      }
      case 'E' -> inBlock = false;
      case 'C' -> commit(lsn, in);
      case 'c' -> commitStreamed(lsn, in);
      case 'A' -> abort(in.getInt(), in.getInt());
      case 'O', 'Y' -> {}
      default -> change(tag, lsn, in);
    }
  }

  private void change(char tag, Lsn lsn, ByteBuffer in) {
    int subXid = inBlock ? in.getInt() : xid;
    Map<Integer, String> described = inBlock ? streamedRelations.get(xid) : relations;
    int table = in.getInt(in.position());
    if (tag == 'R') {
      described.put(table, Hashing.sha256().hashBytes(in).toString().substring(0, 12));
    } else if (tag != 'M' || in.get(in.position()) == 1) { // Only transactional messages.
      String relation = "IUD".indexOf(tag) < 0 ? "" : " described as " + described.get(table);
      open.get(xid).add(new Line(subXid, tag + " at " + lsn + relation + " " + quote(in)));
    }
  }

  private void commitStreamed(Lsn lsn, ByteBuffer in) {
    xid = in.getInt();
    streamedCommits++;
    ByteBuffer begin = ByteBuffer.allocate(20);
    begin.putLong(in.getLong(in.position() + 1)).putLong(in.getLong(in.position() + 17));
    open.get(xid).add(0, new Line(xid, "B " + quote(begin.putInt(xid).flip())));
    commit(lsn, in);
  }

  private void commit(Lsn lsn, ByteBuffer in) {
    List<String> lines = new ArrayList<>(open.remove(xid).stream().map(Line::text).toList());
    lines.add("C " + quote(in));
    if (!byCommit.isEmpty() && byCommit.lastKey().covers(lsn)) {
      throw new AssertionError("the commit at " + lsn + " is repeated or out of order");
    } else if (lines.size() > 2) {
      byCommit.put(lsn, lines);
    }
  }

  private void abort(int top, int subXid) {
    if (top == subXid) {
      open.remove(top);
    } else {
      streamedSavepointAborts++;
      open.get(top).removeIf(line -> line.xid() - subXid >= 0);
    }
  }

  private static String quote(ByteBuffer in) {
    byte[] bytes = new byte[in.remaining()];
    in.duplicate().get(bytes);
    return bytes.length <= LONGEST_QUOTED_BYTES
        ? HexFormat.of().formatHex(bytes)
        : bytes.length + " bytes, " + Hashing.sha256().hashBytes(bytes);
  }

  /** A new connection begins. */
  void forgetOpen() {
    open.clear();
    relations.clear();
  }

  NavigableMap<Lsn, List<String>> byCommit() {
    return byCommit;
  }

  int openCount() {
    return open.size();
  }

  int streamedCommits() {
    return streamedCommits;
  }

  int streamedSavepointAborts() {
    return streamedSavepointAborts;
  }
}
