package tidemark.node.cluster;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import tidemark.node.config.Member;
import tidemark.node.task.Scope;
import tidemark.node.task.Signal;

/**
 * A connection between two nodes. Both ends speak ten times a second, so silence means it is dead.
 */
public final class Link {
  private static final int SILENCE_MILLIS = 2000;
  private static final long REPEAT_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  public Link(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SILENCE_MILLIS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
  }

  public static Link connect(Scope scope, InetSocketAddress address) throws IOException {
    Socket socket = scope.own(new Socket());
    socket.connect(address, SILENCE_MILLIS);
    return new Link(socket);
  }

  /** Connects to whichever node leads the gate, waiting for there to be one. */
  public static Link toGate(Scope scope, Coordinator coordinator, Message hello) throws Exception {
    Optional<Member> gate = coordinator.leader(Member.Role.GATE);
    while (gate.isEmpty()) {
      Thread.sleep(50);
      gate = coordinator.leader(Member.Role.GATE);
    }
    Link link = connect(scope, gate.get().gateAddress());
    link.send(hello);
    return link;
  }

  public void send(Message message) throws IOException {
    byte[] bytes = message.encode();
    out.writeInt(bytes.length);
    out.write(bytes);
    out.flush();
  }

  /** Sends the current state for ever: when {@code changed} is raised, and regularly besides. */
  public void keepSending(Signal changed, Supplier<Message> state)
      throws IOException, InterruptedException {
    while (true) {
      send(state.get());
      changed.await(REPEAT_NANOS);
    }
  }

  public <T extends Message> T receive(Class<T> expected) throws IOException {
    try {
      int length = in.readInt();
      if (length < 0 || length > MAX_MESSAGE_BYTES) {
        throw new IOException(this + " does not speak Tidemark's protocol");
      }
      Message message = Message.decode(in.readNBytes(length));
      if (!expected.isInstance(message)) {
        throw new IOException(this + " sent an unexpected " + message.getClass().getSimpleName());
      }
      return expected.cast(message);
    } catch (EOFException e) {
      throw new IOException(this + " closed the link", e);
    } catch (java.net.SocketTimeoutException e) {
      throw new IOException(this + " has gone silent", e);
    }
  }

  @Override
  public String toString() {
    return socket.getInetAddress().getHostAddress() + ":" + socket.getPort();
  }
}
