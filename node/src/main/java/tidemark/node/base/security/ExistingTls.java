package tidemark.node.base.security;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.tls.TLSContextFactory;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.ExternalServices;

/**
 * TLS to a ZooKeeper and a BookKeeper that someone else runs. Their CA may have signed many other
 * certificates, so it is trusted on these connections only, and their host names are checked.
 */
public final class ExistingTls {
  private static final String PREFIX = "zookeeper.ssl.";

  private ExistingTls() {}

  /** Replaces what a {@link TlsIdentity} has set. ZooKeeper's clients read system properties. */
  public static void secureZooKeeper(ExternalServices existing) {
    Stream.concat(existing.authority().stream(), existing.certificate().stream())
        .forEach(ExistingTls::checkReadable);
    System.getProperties().keySet().removeIf(name -> name.toString().startsWith(PREFIX));
    System.setProperty(
        "zookeeper.client.secure", Boolean.toString(existing.authority().isPresent()));
    System.setProperty("zookeeper.clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty");
    Map.of("trustStore", existing.authority(), "keyStore", existing.certificate())
        .forEach((store, file) -> file.ifPresent(pem -> usePem(store, pem)));
  }

  public static void secure(ClientConfiguration settings, ExternalServices existing) {
    if (existing.authority().isEmpty()) {
      return;
    }
    settings.setTLSProviderFactoryClass(TLSContextFactory.class.getName());
    settings.setTLSProvider("JDK"); // See Identity.forNetty.
    settings.setTLSTrustStoreType("PEM").setTLSTrustStore(existing.authority().get().toString());
    settings.setHostnameVerificationEnabled(true);
    settings.setTLSClientAuthentication(existing.certificate().isPresent());
    existing
        .certificate()
        .map(Path::toString)
        .ifPresent(
            pem ->
                settings.setTLSKeyStoreType("PEM").setTLSKeyStore(pem).setTLSCertificatePath(pem));
  }

  private static void usePem(String store, Path file) {
    System.setProperty(PREFIX + store + ".location", file.toString());
    System.setProperty(PREFIX + store + ".type", "PEM");
  }

  private static void checkReadable(Path file) {
    if (!Files.isReadable(file)) {
      throw new ConfigException("cannot read " + file, "", "Check the paths under [existing].");
    }
  }
}
