package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tidemark.core.ProblemException;

/**
 * A block of loopback ports that no other rig on this machine will take.
 *
 * <p>A killed server must find its port free when it restarts. So blocks lie below the range from
 * which the system numbers outgoing connections, and a block is claimed by listening on its lowest
 * port, which serves nothing else. The claim ends with this process, and works between users.
 */
final class Ports implements AutoCloseable {
  private static final int BLOCK = 8;

  private final ServerSocket claim;

  private Ports(ServerSocket claim) {
    this.claim = claim;
  }

  static Ports reserve() {
    String range = System.getenv().getOrDefault("TIDEMARK_PORTS", "20000-31999");
    String[] ends = range.split("-");
    int firstBlock = (Integer.parseInt(ends[0]) + BLOCK - 1) / BLOCK;
    int blocks = (Integer.parseInt(ends[1]) + 1) / BLOCK - firstBlock;
    int offset = ThreadLocalRandom.current().nextInt(Math.max(1, blocks));
    for (int i = 0; i < blocks; i++) {
      Optional<Ports> ports = listen((firstBlock + (offset + i) % blocks) * BLOCK).map(Ports::new);
      if (ports.isPresent() && ports.get().unused()) {
        return ports.get();
      }
      ports.ifPresent(Ports::close);
    }
    throw new ProblemException(
        "no free ports", "All of " + range + " are taken.", "Set TIDEMARK_PORTS to another range.");
  }

  int first() {
    return claim.getLocalPort() + 1;
  }

  private boolean unused() {
    for (int port = first(); port < first() + BLOCK - 1; port++) {
      // Bound, but not listening: a child that is being started holds our sockets for a moment, and
      // one that listened would then keep the port from its first user.
      try (Socket probe = new Socket()) {
        probe.setReuseAddress(true);
        probe.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      } catch (IOException taken) {
        return false;
      }
    }
    return true;
  }

  private static Optional<ServerSocket> listen(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException taken) {
      return Optional.empty();
    }
  }

  private static void release(ServerSocket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    release(claim);
  }
}
