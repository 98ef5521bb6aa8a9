package tidemark.lab.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;

/** A client written from the protocol's document alone, sharing no codec with the generator. */
final class Client implements AutoCloseable {
  record Description(String identity, long released, Catalog catalog) {}

  record Change(char operation, int table, List<String> values) {}

  record Committed(long end, long unixMicros, boolean streamed, List<Change> changes) {}

  private record Staged(int xid, Change change) {}

  private final Socket socket = new Socket();
  private final DataInputStream in;
  private final DataOutputStream out;
  private final Set<Integer> described = new HashSet<>();
  private final Map<Integer, List<Staged>> open = new HashMap<>();
  private final List<Committed> committed = new ArrayList<>();
  private List<Change> changes = new ArrayList<>();
  private int streamXid;
  private long announcedCommit;
  private long position;

  int mostOpenAtOnce;
  int abortedRows;

  private Client(String uri, char request) throws IOException {
    socket.connect(LoadControl.address(uri));
    socket.setSoTimeout(60_000);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(socket.getOutputStream());
    out.write(request);
  }

  static Description describe(String uri) throws IOException {
    try (Client client = new Client(uri, 'D').accepted()) {
      return new Description(
          client.text(), client.in.readLong(), Json.read(client.text(), Catalog.class));
    }
  }

  /** The table's lines, fetched in three pieces. */
  static List<String> copy(String uri, long lsn, int table) throws IOException {
    List<String> rows = new ArrayList<>();
    for (int piece = 0; piece < 3; piece++) {
      try (Client client = new Client(uri, 'C')) {
        client.out.writeLong(lsn);
        client.out.writeInt(table);
        client.out.writeInt(piece);
        client.out.writeInt(3);
        for (String block = client.accepted().text(); !block.isEmpty(); block = client.text()) {
          assertThat(block).endsWith("\n");
          rows.addAll(block.lines().toList());
        }
      }
    }
    return rows;
  }

  static Client stream(String uri, long lsn) throws IOException {
    Client client = new Client(uri, 'S');
    client.out.writeLong(lsn);
    return client.accepted();
  }

  /** Everything committed on this connection until it has heard of the LSN. */
  List<Committed> readThrough(long lsn) throws IOException {
    while (position < lsn) {
      ByteBuffer message = ByteBuffer.wrap(block());
      if (message.get() == 'k') {
        long end = message.getLong();
        assertThat(end).isGreaterThanOrEqualTo(position);
        position = end;
        message.position(18);
      } else {
        decode(message.position(25));
      }
      assertThat(message.remaining()).isZero();
    }
    return List.copyOf(committed);
  }

  void release(long lsn) throws IOException {
    out.writeLong(lsn);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void decode(ByteBuffer message) {
    char type = (char) message.get();
    int xid = streamXid != 0 && "RIUD".indexOf(type) >= 0 ? message.getInt() : 0;
    switch (type) {
      case 'B' -> {
        announcedCommit = message.getLong();
        message.position(message.position() + 12);
        changes = new ArrayList<>();
      }
      case 'C' -> assertThat(commit(message, false, changes)).isEqualTo(announcedCommit);
      case 'R' -> {
        described.add(message.getInt());
        message.position(message.limit());
      }
      case 'I', 'U', 'D' -> {
        Change change = change(type, message);
        var unused =
            xid == 0 ? changes.add(change) : open.get(streamXid).add(new Staged(xid, change));
      }
      case 'S' -> {
        streamXid = message.getInt();
        assertThat(message.get() == 1).as("first").isEqualTo(!open.containsKey(streamXid));
        open.putIfAbsent(streamXid, new ArrayList<>());
        mostOpenAtOnce = Math.max(mostOpenAtOnce, open.size());
      }
      case 'E' -> streamXid = 0;
      case 'c' ->
          commit(
              message, true, open.remove(message.getInt()).stream().map(Staged::change).toList());
      case 'A' -> abort(message.getInt(), message.getInt());
      default -> throw new AssertionError("unknown message " + type);
    }
  }

  private void abort(int xid, int subXid) {
    List<Staged> staged = xid == subXid ? open.remove(xid) : open.get(xid);
    abortedRows += staged.size();
    staged.removeIf(each -> xid == subXid || each.xid() == subXid);
    abortedRows -= staged.size();
  }

  private long commit(ByteBuffer message, boolean streamed, List<Change> rows) {
    assertThat(message.get()).isZero();
    long start = message.getLong();
    long end = message.getLong();
    assertThat(start).isBetween(position, end - 1);
    position = end;
    committed.add(new Committed(end, message.getLong() + 946_684_800_000_000L, streamed, rows));
    return start;
  }

  private Change change(char type, ByteBuffer message) {
    int table = message.getInt();
    assertThat(described.contains(table)).as("described before its first change").isTrue();
    assertThat((char) message.get()).isEqualTo(type == 'D' ? 'K' : 'N');
    List<String> values = new ArrayList<>();
    for (int left = message.getShort(); left > 0; left--) {
      if (message.get() == 't') {
        byte[] value = new byte[message.getInt()];
        message.get(value);
        values.add(new String(value, UTF_8));
      }
    }
    return new Change(type, table, values);
  }

  private Client accepted() throws IOException {
    if (in.readByte() != 'K') {
      try (socket) {
        throw new IOException("refused: " + text());
      }
    }
    return this;
  }

  private String text() throws IOException {
    return new String(block(), UTF_8);
  }

  private byte[] block() throws IOException {
    byte[] block = new byte[in.readInt()];
    in.readFully(block);
    return block;
  }
}
