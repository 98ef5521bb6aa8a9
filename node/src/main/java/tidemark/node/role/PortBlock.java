package tidemark.node.role;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tidemark.core.ProblemException;
import tidemark.node.base.config.ConfigException;

/**
 * Seven consecutive loopback ports that no other Tidemark process on this machine will pick.
 *
 * <p>A server must find its port free when it starts, and again when it restarts. So blocks lie
 * outside the range from which the system numbers outgoing connections, and a block is claimed by
 * listening on the port before it, which serves nothing else. The claim ends with this process, and
 * works between users.
 */
public final class PortBlock implements AutoCloseable {
  static final String LOOPBACK = "127.0.0.1";

  private static final int SIZE = 8;
  private static final int DEFAULT_FIRST = 20000;
  private static final int DEFAULT_LAST = 31999;
  private static final int MIN_PORTS = 1000;
  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final Pattern RANGE = Pattern.compile("([1-9]\\d{0,4})-([1-9]\\d{0,4})");

  private final ServerSocket claim;

  private PortBlock(ServerSocket claim) {
    this.claim = claim;
  }

  /** Picks a free block at random, within {@code $TIDEMARK_PORTS}. */
  public static PortBlock claim() {
    String range =
        Optional.ofNullable(System.getenv("TIDEMARK_PORTS")).orElseGet(PortBlock::defaultRange);
    Matcher ends = RANGE.matcher(range);
    if (!ends.matches() || Integer.parseInt(ends.group(2)) > 65535) {
      throw new ConfigException(
          "TIDEMARK_PORTS is not a range of ports",
          "The value is " + range + ".",
          "Write it as 20000-31999.");
    }
    int firstBlock = (Integer.parseInt(ends.group(1)) + SIZE - 1) / SIZE;
    int blocks = (Integer.parseInt(ends.group(2)) + 1) / SIZE - firstBlock;
    int offset = ThreadLocalRandom.current().nextInt(Math.max(1, blocks));
    for (int i = 0; i < blocks; i++) {
      Optional<PortBlock> block =
          listen((firstBlock + (offset + i) % blocks) * SIZE).map(PortBlock::new);
      if (block.isPresent() && block.get().isUnused()) {
        return block.get();
      }
      block.ifPresent(PortBlock::close);
    }
    throw new ProblemException(
        "no free ports", "All of " + range + " are taken.", "Set TIDEMARK_PORTS to another range.");
  }

  private static String defaultRange() {
    try {
      String[] ends = Files.readAllLines(EPHEMERAL_RANGE).get(0).trim().split("\\s+");
      return rangeOutside(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
    } catch (IOException notLinux) {
      return DEFAULT_FIRST + "-" + DEFAULT_LAST;
    }
  }

  /** The default range, unless outgoing connections use it and there is room elsewhere. */
  static String rangeOutside(int firstEphemeral, int lastEphemeral) {
    if (firstEphemeral <= DEFAULT_LAST && lastEphemeral >= DEFAULT_FIRST) {
      int firstBelow = Math.max(1024, firstEphemeral - (DEFAULT_LAST - DEFAULT_FIRST + 1));
      if (firstEphemeral - firstBelow >= MIN_PORTS) {
        return firstBelow + "-" + (firstEphemeral - 1);
      } else if (65535 - lastEphemeral >= MIN_PORTS) {
        return (lastEphemeral + 1) + "-65535";
      }
    }
    return DEFAULT_FIRST + "-" + DEFAULT_LAST;
  }

  public int first() {
    return claim.getLocalPort() + 1;
  }

  private boolean isUnused() {
    return IntStream.range(first(), first() + SIZE - 1).allMatch(port -> isFree(LOOPBACK, port));
  }

  /** False also if the host is not this machine. */
  static boolean isFree(String host, int port) {
    // Bound, but not listening: a child that is being started holds our sockets for a moment, and
    // one that listened would then keep the port from its first user.
    try (Socket probe = new Socket()) {
      probe.setReuseAddress(true);
      probe.bind(new InetSocketAddress(host, port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static Optional<ServerSocket> listen(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddresses.forString(LOOPBACK)));
    } catch (IOException taken) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
