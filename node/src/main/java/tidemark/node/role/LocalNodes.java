package tidemark.node.role;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.security.LocalUsers;
import tidemark.node.base.security.TlsIdentity;
import tidemark.node.base.task.Scope;

/** Runs, inside a command that needs them, the replicator's stopped nodes on this machine. */
public final class LocalNodes {
  private static final int CONNECT_MILLIS = 2000;

  /**
   * The nodes that now run in this process.
   *
   * @param config how to reach the replicator from now on: a {@code run} gets new ports
   */
  public record Started(Config config, List<String> names) {}

  private LocalNodes() {}

  /**
   * False only if no bookie has left a directory here, and none listens anywhere. Whatever listens
   * on the previous port of a {@code run} proves nothing. Existing servers outlast every node.
   */
  public static boolean mayHaveQueues(Config config) {
    return config.existing().isPresent()
        || config.membersWith(NodeConfig.Role.QUEUE).parallelStream()
            .anyMatch(
                member ->
                    Files.isDirectory(member.dataDir().resolve("queue"))
                        || (!isRun(config) && listens(member)));
  }

  public static boolean areAllHere(Config config) {
    return !config.members().isEmpty()
        && config.members().stream().allMatch(member -> mayRunHere(config, member));
  }

  /** They stop with the scope. */
  public static Started start(Scope scope, Config given) throws IOException {
    Config config = given;
    List<String> names = new ArrayList<>();
    for (NodeConfig member : given.members()) {
      Optional<DataDir> folder = mayRunHere(given, member) ? lock(scope, member) : Optional.empty();
      if (folder.isPresent()) {
        if (isRun(given)) {
          // It may still have been running when the command began.
          TableSelection last = DataDir.readLastRun(member.dataDir()).selection();
          config = folder.get().assignPorts(scope, given.withSelection(last));
        }
        start(scope, config, config.member(member.name()));
        names.add(member.name());
      }
    }
    return new Started(config, names);
  }

  /** A {@code run} has other ports after each start. */
  public static Config withPresentPorts(Config config) {
    return isRun(config)
        ? config.withMembers(DataDir.readLastRun(config.members().get(0).dataDir()).members())
        : config;
  }

  public static boolean isRun(Config config) {
    NodeConfig first = config.members().get(0);
    return config.isAlone()
        && first.equals(DataDir.member(first.dataDir(), first.port()))
        && DataDir.wasUsed(first.dataDir());
  }

  /** Beyond loopback, only the operator may decide to do without TLS. */
  private static boolean mayRunHere(Config config, NodeConfig member) {
    InetSocketAddress address = member.linkAddress();
    return Files.isDirectory(member.dataDir())
        && PortBlock.isFree(member.host(), 0)
        && (config.tls().isPresent() || address.getAddress().isLoopbackAddress());
  }

  /** Empty if the node is running. */
  private static Optional<DataDir> lock(Scope scope, NodeConfig member) {
    try {
      return Optional.of(scope.own(new DataDir(member.dataDir())));
    } catch (ConfigException running) {
      return Optional.empty();
    }
  }

  private static void start(Scope scope, Config config, NodeConfig member) {
    Optional<CertificateFolder> certificates = config.tls().map(CertificateFolder::new);
    certificates.ifPresentOrElse(
        folder -> TlsIdentity.assume(folder, folder.node(member.name())),
        () -> LocalUsers.refuseOthers(member.dataDir()));
    Node.runWithin(scope, config, member);
  }

  private static boolean listens(NodeConfig member) {
    try (Socket probe = new Socket()) {
      probe.connect(new InetSocketAddress(member.host(), member.queuePort()), CONNECT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
