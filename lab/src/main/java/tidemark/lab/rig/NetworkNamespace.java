package tidemark.lab.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.ProblemException;

/**
 * A Linux network namespace, joined to this one by a veth pair with Ethernet's MTU. To its clients,
 * a server in it looks like one on another host.
 *
 * <p>The namespace has no name. It lasts as long as one idle process, which the {@link Scratch}
 * ends, and the kernel then removes the veth pair. So nothing is left behind, even by {@code kill
 * -9}.
 */
final class NetworkNamespace {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> PROGRAMS = List.of("unshare", "nsenter", "ip");

  private static final String CONNECT =
      """
      set -e
      ip link add "tidemark$1" type veth peer name eth0 netns "$0"
      ip address add "$2/30" dev "tidemark$1"
      ip link set "tidemark$1" up
      nsenter --target "$0" --net sh -c "ip address add $3/30 dev eth0 && ip link set eth0 up && ip link set lo up"
      """;

  private final long pid;
  private final String address;

  private NetworkNamespace(long pid, String address) {
    this.pid = pid;
    this.address = address;
  }

  /** Root is not enough in a container that lacks the capabilities, so this tries. */
  static boolean isAvailable() {
    return PROGRAMS.stream().allMatch(Host::onPath)
        && Host.run(
                List.of(
                    "unshare", "--net", "ip", "link", "add", "probe0", "type", "veth", "peer",
                    "name", "probe1"))
            .isEmpty();
  }

  /** A port that the scratch has reserved is unique on this machine, so it numbers the subnet. */
  static NetworkNamespace create(Scratch scratch, int reservedPort) {
    if (!isAvailable()) {
      throw new ProblemException(
          "cannot create a network namespace",
          "That needs root, and the programs " + String.join(", ", PROGRAMS) + ".",
          "Run as root on Linux, with util-linux and iproute2 installed.");
    }
    ChildProcess holder =
        ChildProcess.start(scratch, "namespace", List.of("unshare", "--net", "sleep", "infinity"));
    boolean entered =
        Wait.until(
            TIMEOUT,
            () -> {
              holder.requireAlive();
              return !namespaceOf(Long.toString(holder.pid())).equals(namespaceOf("self"));
            });
    if (!entered) {
      throw holder.failure("did not enter a new network namespace");
    }
    String inside = address(4 * reservedPort + 2);
    List<String> connect =
        List.of(
            "sh",
            "-c",
            CONNECT,
            Long.toString(holder.pid()),
            Integer.toString(reservedPort),
            address(4 * reservedPort + 1),
            inside);
    ChildProcess.start(scratch, "veth", connect).awaitSuccess(TIMEOUT);
    return new NetworkNamespace(holder.pid(), inside);
  }

  /** The address at which a server in the namespace is reached from outside. */
  String address() {
    return address;
  }

  /** The command, run in the namespace. {@code nsenter} execs, so the pid stays the command's. */
  List<String> enter(List<String> command) {
    Stream<String> prefix = Stream.of("nsenter", "--target", Long.toString(pid), "--net");
    return Stream.concat(prefix, command.stream()).toList();
  }

  /** RFC 2544 reserves 198.18.0.0/15 for benchmarks. */
  private static String address(int number) {
    return "198.%d.%d.%d".formatted(18 + (number >> 16 & 1), number >> 8 & 255, number & 255);
  }

  private static Path namespaceOf(String process) {
    try {
      return Files.readSymbolicLink(Path.of("/proc", process, "ns", "net"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
