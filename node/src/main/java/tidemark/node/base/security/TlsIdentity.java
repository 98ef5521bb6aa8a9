package tidemark.node.base.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.apache.zookeeper.util.PemReader;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.ConfigException;

/**
 * A certificate with its key, and the certificate authority that it trusts.
 *
 * <p>It applies to the whole process, because BookKeeper's ZooKeeper clients take their settings
 * from system properties alone, and its plug-ins are instantiated by name. As a result, no
 * connection can be overlooked.
 */
public final class TlsIdentity {
  private static final String PROTOCOL = "TLSv1.3";
  private static volatile Optional<TlsIdentity> current = Optional.empty();

  private final KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
  private final TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
  private final SSLContext context = SSLContext.getInstance(PROTOCOL);
  private final Path file;
  private final X509Certificate certificate;

  /** Only reads the files; see {@link #assume}. */
  public TlsIdentity(CertificateFolder folder, Path own)
      throws IOException, GeneralSecurityException {
    file = own;
    certificate = CertificateFolder.certificate(own);
    keys.init(PemReader.loadKeyStore(own.toFile(), own.toFile(), Optional.empty()), new char[0]);
    trust.init(PemReader.loadTrustStore(folder.trusted().toFile()));
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  /** From now on, every link of this process is mutual TLS. */
  public static void assume(CertificateFolder folder, Path own) {
    try {
      check(folder, own);
      current = Optional.of(new TlsIdentity(folder, own));
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(
          "cannot use the certificate " + own,
          e.toString(),
          "Run \"tidemark certs --config FILE\", and copy this file and ca.pem here.");
    }
    current
        .flatMap(TlsIdentity::warning)
        .ifPresent(LoggerFactory.getLogger(TlsIdentity.class)::warn);
    secureZooKeeper(folder, own);
  }

  public static Optional<TlsIdentity> current() {
    return current;
  }

  /** Reports mistakes in the files that would otherwise show only as failed handshakes. */
  private static void check(CertificateFolder folder, Path own)
      throws IOException, GeneralSecurityException {
    if (Files.getPosixFilePermissions(own).contains(PosixFilePermission.OTHERS_READ)) {
      throw new ConfigException("everyone may read the key in " + own, "", "Run: chmod 600 " + own);
    }
    X509Certificate certificate = CertificateFolder.certificate(own);
    X509Certificate authority = CertificateFolder.certificate(folder.trusted());
    if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
      throw new GeneralSecurityException(
          "the certificate was not issued by the authority in " + folder.trusted());
    }
    certificate.checkValidity();
  }

  /** Empty until the certificate that this process has read is due for renewal. */
  public Optional<String> warning() {
    return Optional.of(certificate)
        .filter(CertificateFolder::endsSoon)
        .map(
            ending ->
                "certificate %s expires at %s; run \"tidemark certs\", and restart each node with its new one"
                    .formatted(file, ending.getNotAfter().toInstant()));
  }

  private static void secureZooKeeper(CertificateFolder folder, Path own) {
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      Map.of(
              "keyStore.location", own.toString(),
              "keyStore.type", "PEM",
              "trustStore.location", folder.trusted().toString(),
              "trustStore.type", "PEM",
              "enabledProtocols", PROTOCOL,
              "clientAuth", "need",
              "hostnameVerification", "false")
          .forEach((name, value) -> System.setProperty(prefix + name, value));
    }
    Map.of(
            "io.netty.handler.ssl.defaultEndpointVerificationAlgorithm", "NONE",
            "zookeeper.client.secure", "true",
            "zookeeper.clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty",
            // Closing a TLS socket waits for a blocked writer, so a paused peer would stall them.
            "zookeeper.leader.closeSocketAsync", "true",
            "zookeeper.learner.closeSocketAsync", "true")
        .forEach(System::setProperty);
  }

  /**
   * Performs the TLS handshake over a connected socket. To end the link, close that socket rather
   * than the returned one, whose {@code close} can block.
   */
  public Socket secure(Socket plain, boolean accepted) throws IOException {
    SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket(plain, null, plain.getPort(), true);
    socket.setUseClientMode(!accepted);
    socket.setSSLParameters(parameters());
    socket.startHandshake();
    return socket;
  }

  public SSLContext context() {
    return context;
  }

  public SSLParameters parameters() {
    SSLParameters parameters = context.getDefaultSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setNeedClientAuth(true);
    return parameters;
  }

  /**
   * The TLS context for BookKeeper. Bookies use BoringSSL where Netty can load it. Clients must
   * not: it decrypts into direct buffers, and BookKeeper fails to release some responses.
   */
  public SslContext forNetty(boolean server) throws SSLException {
    SslContextBuilder builder =
        server
            ? SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE).startTls(true)
            : SslContextBuilder.forClient()
                .keyManager(keys)
                .sslProvider(SslProvider.JDK)
                .endpointIdentificationAlgorithm(null);
    return builder.trustManager(trust).protocols(PROTOCOL).build();
  }
}
