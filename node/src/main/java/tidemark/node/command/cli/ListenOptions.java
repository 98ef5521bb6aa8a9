package tidemark.node.command.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.LocalSettings;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.security.LocalUsers;
import tidemark.node.base.security.TlsIdentity;

/** The options that say where a node may listen. */
final class ListenOptions {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Serve the status page, /metrics, /healthz and /readyz there.")
  private Optional<String> listen = Optional.empty();

  // Saves the certificates, and the CPU of TLS (about a fifth, in one pair of runs on a busy
  // machine). It is off since anyone who reaches a node can then read or delete the queues. Use it
  // only on a network and machines that nobody else can use. See journal/security.md.
  @Option(names = "--insecure", description = "Allow listening beyond loopback without TLS.")
  private boolean insecure;

  private Optional<InetSocketAddress> inFile = Optional.empty();

  /** Loads the node's certificate or, without TLS, checks that it may listen unencrypted. */
  void secure(Config config, NodeConfig self) {
    if (config.tls().isPresent()) {
      CertificateFolder folder = new CertificateFolder(config.tls().get());
      TlsIdentity.assume(folder, folder.node(self.name()));
    } else if (!insecure) {
      requireLoopback(self.linkAddress());
      address().ifPresent(ListenOptions::requireLoopback);
    }
  }

  /** For a member of a cluster, which has no certificates of its own as {@code run} does. */
  void secureMember(Config config, NodeConfig self) {
    secure(config, self);
    if (config.tls().isEmpty() && !insecure) {
      LocalUsers.refuseOthers();
    }
  }

  /** The address for a command, which serves without TLS even if the nodes use it. */
  Optional<InetSocketAddress> plainAddress() {
    address().filter(unused -> !insecure).ifPresent(ListenOptions::requireLoopback);
    return address();
  }

  private static void requireLoopback(InetSocketAddress address) {
    if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
      throw new ConfigException(
          "will not listen on %s without TLS".formatted(address.getHostString()),
          "The address is not a loopback address, and anyone who can reach it would be let in.",
          "Give --insecure or, for a node, add a [tls] section and run \"tidemark certs\".");
    }
  }

  /** Falls back to the configuration file if the option is not given. */
  void orAsIn(Optional<Path> file) {
    inFile = ConfigFile.local(file).listen();
  }

  Optional<InetSocketAddress> address() {
    try {
      return listen.map(LocalSettings::address).or(() -> inFile);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--listen is not valid", "", e.getMessage());
    }
  }
}
