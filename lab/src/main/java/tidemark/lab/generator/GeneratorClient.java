package tidemark.lab.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Lsn;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.SourceUri;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.GeneratorProvider;
import tidemark.node.io.source.MessageStream;
import tidemark.node.io.source.PgOutputStream;
import tidemark.node.io.source.SlotProblems;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.WalFingerprint;
import tidemark.node.io.source.WalPositionProbe;

/** A node's side of {@code docs/internals/generator-protocol.md}. */
public final class GeneratorClient implements Source {
  private static final int SILENCE_MILLIS = 10_000;
  private static final int MAX_BLOCK_BYTES = 1 << 28;
  private static final int PIECES = 4;
  private static final int POLL_MILLIS = 100;

  /** Before its first row, the generator plays its WAL from the start. */
  private static final int COPY_SILENCE_MILLIS = 300_000;

  /** Public because a node finds it with a {@link java.util.ServiceLoader}. */
  public static final class Provider implements GeneratorProvider {
    @Override
    public Source sourceAt(SourceUri.Generator uri) {
      return new GeneratorClient(uri, new byte[0]);
    }
  }

  private record Description(String system, Lsn released, Catalog catalog) {}

  private final SourceUri.Generator uri;

  /**
   * What follows the LSN in a request for one capture partition of the WAL; empty for all of it.
   */
  private final byte[] limit;

  private GeneratorClient(SourceUri.Generator uri, byte[] limit) {
    this.uri = uri;
    this.limit = limit;
  }

  @Override
  public Source limitedTo(RoutingPlan plan, CapturePartition partition) {
    byte[] json = Json.write(plan).getBytes(UTF_8);
    ByteWriter request =
        new ByteWriter(json.length).int32(partition.number()).int32(partition.count());
    request.int32(json.length).bytes(json, 0, json.length);
    return partition.count() == 1 ? this : new GeneratorClient(uri, request.toArray());
  }

  @Override
  public Inspection inspect(Scope scope, boolean mayHaveSlot) throws IOException {
    return new Inspection(describe(scope).catalog(), "UTF8", List.of(), List.of(), List.of());
  }

  @Override
  public boolean hasHistory(Scope scope, String slot, Lsn snapshot) {
    return true;
  }

  @Override
  public Snapshot snapshot(Scope scope, String replicator, int attempt) throws IOException {
    Description start = describe(scope);
    return new Generated(start, start.released());
  }

  @Override
  public Snapshot snapshot(Scope scope, Slot slot) throws IOException, InterruptedException {
    Description now = describe(scope);
    SlotProblems.checkSystem(slot, now.system());
    while (true) {
      Lsn present = ask(scope, 'P');
      if (!present.equals(Lsn.ZERO)) {
        return new Generated(now, present);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  @Override
  public Lsn released(Scope scope, Slot slot) throws IOException {
    Description now = describe(scope);
    SlotProblems.checkSystem(slot, now.system());
    return now.released();
  }

  @Override
  public Wal wal(Scope scope, Slot slot) throws IOException {
    Lsn released = released(scope, slot);
    Lsn end = ask(scope, 'N');
    return new Wal() {
      @Override
      public Lsn readAtMost() {
        return end;
      }

      @Override
      public Incarnation incarnation() {
        return new Incarnation("", 1, Lsn.ZERO);
      }

      @Override
      public void checkContinues(WalFingerprint fingerprint, Lsn resume) {
        // A generator's WAL follows from its seed, which is part of its identity.
      }

      @Override
      public Stream from(Lsn lsn) throws IOException {
        SlotProblems.checkNotAhead(released, lsn);
        ByteWriter request = new ByteWriter(9).int8(limit.length == 0 ? 'S' : 'H');
        return new PgOutputStream(
            new Call(scope, request.int64(lsn.bits()).bytes(limit, 0, limit.length)), encoding());
      }
    };
  }

  @Override
  public Watch watch(Scope scope, Slot slot) {
    return Optional::empty;
  }

  @Override
  public WalPositionProbe positionProbe(Scope scope, String replicator) {
    return () -> {
      Lsn end = ask(scope, 'N');
      return new WalPositionProbe.Reading(
          end, end, false, Optional.empty(), Optional.empty(), Optional.empty());
    };
  }

  @Override
  public Problem cannotUse(Exception failure) {
    return new Problem(
        "cannot use the source at " + uri, Retry.reason(failure), "Start \"tidemark generator\".");
  }

  private Lsn ask(Scope scope, char request) throws IOException {
    try (Scope asking = scope.own(new Scope())) {
      return new Lsn(new Call(asking, new ByteWriter(1).int8(request)).in.readLong());
    }
  }

  private Description describe(Scope scope) throws IOException {
    Call call = new Call(scope, new ByteWriter(1).int8('D'));
    try (call.socket) {
      return new Description(
          call.text(), new Lsn(call.in.readLong()), Json.read(call.text(), Catalog.class));
    }
  }

  /** One request and its answer. */
  private final class Call implements MessageStream {
    final Socket socket;
    final DataInputStream in;

    Call(Scope scope, ByteWriter request) throws IOException {
      socket = scope.own(new Socket());
      socket.connect(new InetSocketAddress(uri.host(), uri.port()), SILENCE_MILLIS);
      socket.setSoTimeout(SILENCE_MILLIS);
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(request.toArray());
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 18));
      if (in.readByte() != 'K') {
        throw new ProblemException("the generator refused a request", text(), "");
      }
    }

    @Override
    public byte[] next() throws IOException {
      int length = in.readInt();
      if (length < 0 || length > MAX_BLOCK_BYTES) {
        throw new CorruptException(
            "the generator's answer", "A block claims " + length + " bytes.");
      }
      byte[] block = new byte[length];
      in.readFully(block);
      return block;
    }

    @Override
    public void release(Lsn lsn) throws IOException {
      socket.getOutputStream().write(new ByteWriter(8).int64(lsn.bits()).toArray());
    }

    String text() throws IOException {
      return new String(next(), UTF_8);
    }
  }

  /** The generator's rows at an LSN, which it works out when they are asked for. */
  private final class Generated implements Snapshot {
    private final Description start;
    private final Lsn lsn;

    Generated(Description start, Lsn lsn) {
      this.start = start;
      this.lsn = lsn;
    }

    @Override
    public Slot slot() {
      return new Slot(start.system(), "generator");
    }

    @Override
    public Lsn lsn() {
      return lsn;
    }

    @Override
    public Catalog catalog() {
      return start.catalog();
    }

    @Override
    public int pieces(Table table) {
      return PIECES;
    }

    @Override
    public long size(Table table, int piece) {
      return 1;
    }

    /**
     * A generator's rows have no physical positions, so they can be reused only at exactly the same
     * LSN.
     */
    @Override
    public String stamp(Table table) {
      return start.system() + "/" + lsn;
    }

    @Override
    public long horizon() {
      return NO_HORIZON;
    }

    @Override
    public boolean follows(long horizon) {
      return true;
    }

    @Override
    public BitSet unchanged(Table table, int piece, long horizon) {
      return new BitSet();
    }

    @Override
    public void read(Table table, int piece, long horizon, Rows taker) throws IOException {
      ByteWriter request = new ByteWriter(24).int8('C').int64(lsn().bits()).int32(table.id());
      try (Scope copying = new Scope()) {
        Call call = new Call(copying, request.int32(piece).int32(PIECES));
        call.socket.setSoTimeout(COPY_SILENCE_MILLIS);
        for (byte[] rows = call.next(); rows.length > 0; rows = call.next()) {
          for (int from = 0, i = 0; i < rows.length; i++) {
            if (rows[i] == '\n') {
              taker.take(0, rows, from, i);
              from = i + 1;
            }
          }
        }
      }
    }
  }
}
