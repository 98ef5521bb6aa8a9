package tidemark.node.member;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.config.Member;
import tidemark.node.security.CertificateFolder;
import tidemark.node.security.Identity;
import tidemark.node.task.Scope;

/** Runs, inside a command that needs them, the replicator's stopped nodes on this machine. */
public final class LocalNodes {
  private static final int CONNECT_MILLIS = 2000;

  private LocalNodes() {}

  /** False only if no queue node has left a folder here, and none listens anywhere. */
  public static boolean mayHaveQueues(Config config) {
    return config.membersWith(Member.Role.QUEUE).parallelStream()
        .anyMatch(
            member -> Files.isDirectory(member.dataDir().resolve("queue")) || listens(member));
  }

  public static boolean areAllHere(Config config) {
    return !config.members().isEmpty()
        && config.members().stream().allMatch(member -> mayRunHere(config, member));
  }

  /** They stop with the scope. Returns their names. */
  public static List<String> start(Scope scope, Config config) {
    return config.members().stream()
        .filter(member -> mayRunHere(config, member) && start(scope, config, member))
        .map(Member::name)
        .toList();
  }

  /** Beyond loopback, only the operator may decide to do without TLS. */
  private static boolean mayRunHere(Config config, Member member) {
    InetSocketAddress address = member.linkAddress();
    return Files.isDirectory(member.dataDir())
        && Ports.isFree(member.host(), 0)
        && (config.tls().isPresent() || address.getAddress().isLoopbackAddress());
  }

  private static boolean start(Scope scope, Config config, Member member) {
    try {
      scope.own(new DataDir(member.dataDir()));
    } catch (ConfigException running) {
      return false;
    }
    Optional<CertificateFolder> certificates = config.tls().map(CertificateFolder::new);
    certificates.ifPresent(folder -> Identity.assume(folder, folder.node(member.name())));
    Node.runWithin(scope, config, member);
    return true;
  }

  private static boolean listens(Member member) {
    try (Socket probe = new Socket()) {
      probe.connect(new InetSocketAddress(member.host(), member.queuePort()), CONNECT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
