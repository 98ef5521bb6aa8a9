package tidemark.node.base.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.util.PemReader;
import tidemark.node.base.config.NodeConfig;

/** The files in {@code tls.dir}. All are PEM, and all but {@code ca.pem} hold a key as well. */
public record CertificateFolder(Path path) {
  private static final Duration RENEWAL = Duration.ofDays(90);

  public Path trusted() {
    return path.resolve("ca.pem");
  }

  Path authority() {
    return path.resolve("ca.key");
  }

  public Path operator() {
    return path.resolve("operator.pem");
  }

  public Path node(String name) {
    return path.resolve("node-" + URLEncoder.encode(name, UTF_8) + ".pem");
  }

  /** The file for a command such as {@code status}. On a node's machine, the node's own will do. */
  public Path forCommand(List<NodeConfig> members) {
    return Stream.concat(Stream.of(operator()), members.stream().map(member -> node(member.name())))
        .filter(Files::isReadable)
        .findFirst()
        .orElse(operator());
  }

  static X509Certificate certificate(Path file) throws IOException, GeneralSecurityException {
    KeyStore store = PemReader.loadTrustStore(file.toFile());
    if (store.size() != 1) {
      throw new GeneralSecurityException(file + " does not hold exactly one certificate");
    }
    return (X509Certificate) store.getCertificate(store.aliases().nextElement());
  }

  static boolean endsSoon(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant().isBefore(Instant.now().plus(RENEWAL));
  }
}
