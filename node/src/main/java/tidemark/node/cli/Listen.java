package tidemark.node.cli;

import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.config.Member;
import tidemark.node.security.CertificateFolder;
import tidemark.node.security.Identity;

/** The options that say where a node may listen. */
final class Listen {
  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Serve the status over HTTP.")
  private Optional<String> listen = Optional.empty();

  @Option(names = "--insecure", description = "Allow listening beyond loopback without TLS.")
  private boolean insecure;

  /** Takes on the node's certificate or, without TLS, makes sure that it may do without. */
  void secure(Config config, Member self) {
    if (config.tls().isPresent()) {
      CertificateFolder folder = new CertificateFolder(config.tls().get());
      Identity.assume(folder, folder.node(self.name()));
    } else if (!insecure) {
      requireLoopback(self.linkAddress());
      address().ifPresent(Listen::requireLoopback);
    }
  }

  private static void requireLoopback(InetSocketAddress address) {
    if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
      throw new ConfigException(
          "will not listen on %s without TLS".formatted(address.getHostString()),
          "It is not a loopback address, and whoever can reach it would be let in.",
          "Add a [tls] section and run \"tidemark certs\", or give --insecure.");
    }
  }

  Optional<InetSocketAddress> address() {
    return listen.map(
        text -> {
          Matcher form = Pattern.compile("(.*):(\\d{1,5})").matcher(text);
          if (!form.matches() || Integer.parseInt(form.group(2)) > 65535) {
            throw new ConfigException("--listen is not valid", "", "Write it as 127.0.0.1:8080.");
          }
          String host = form.group(1).isEmpty() ? Ports.LOOPBACK : form.group(1);
          return new InetSocketAddress(host, Integer.parseInt(form.group(2)));
        });
  }
}
