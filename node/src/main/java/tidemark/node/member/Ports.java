package tidemark.node.member;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;
import tidemark.core.ProblemException;
import tidemark.node.config.Member;

/** Finds ports for a node that is alone. */
public final class Ports {
  static final String LOOPBACK = "127.0.0.1";

  /** Below the range from which the system picks ports for outgoing connections. */
  private static final int LOWEST = 24_000;

  private static final int HIGHEST = 32_000;

  private Ports() {}

  /** The first of as many free ports in a row as a node needs. */
  public static int freeRange() {
    return new Random()
        .ints(1000, LOWEST, HIGHEST)
        .filter(
            first ->
                IntStream.range(first, first + Member.PORTS)
                    .allMatch(port -> isFree(LOOPBACK, port)))
        .findFirst()
        .orElseThrow(() -> new ProblemException("found no free ports on " + LOOPBACK, "", ""));
  }

  static boolean isFree(String host, int port) {
    try (ServerSocket probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(new InetSocketAddress(host, port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
