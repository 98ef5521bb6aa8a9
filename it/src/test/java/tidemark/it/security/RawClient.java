package tidemark.it.security;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import org.apache.zookeeper.util.PemReader;
import tidemark.node.base.security.CertificateFolder;

/** A raw client of a port: in plain text, or with TLS and any certificate. */
record RawClient(String name, Optional<SSLContext> tls) {
  static final RawClient PLAIN = new RawClient("a client without TLS", Optional.empty());

  /** BookKeeper's request to upgrade the connection, in protocol buffers. */
  static final byte[] START_TLS = framed(HexFormat.of().parseHex("0a06080310091801d20600"));

  private static final int TIMEOUT_MILLIS = 8000;

  static RawClient withTls(String name, CertificateFolder trusting, Optional<Path> own)
      throws IOException, GeneralSecurityException {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(PemReader.loadTrustStore(trusting.trusted().toFile()));
    KeyManager[] keys =
        own.isEmpty()
            ? new KeyManager[0]
            : new KeyManager[] {new AlwaysOfferingKeyManager(own.get())};
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys, trust.getTrustManagers(), null);
    return new RawClient(name, Optional.of(context));
  }

  static byte[] framed(byte[] body) {
    return ByteBuffer.allocate(4 + body.length).putInt(body.length).put(body).array();
  }

  static byte[] frame(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    byte[] body = new byte[Math.min(in.readInt(), 1 << 20) & 0xfffff];
    in.readFully(body);
    return body;
  }

  static Socket connect(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }

  Socket upgrade(Socket plain) throws IOException {
    if (tls.isEmpty()) {
      return plain;
    }
    SSLSocket socket =
        (SSLSocket) tls.get().getSocketFactory().createSocket(plain, null, plain.getPort(), true);
    socket.startHandshake();
    return socket;
  }

  /** Everything that comes back until the other side hangs up, as text. */
  String ask(int port, byte[] request) throws IOException {
    StringBuilder answer = new StringBuilder();
    try (Socket plain = connect(port)) {
      Socket socket = upgrade(plain);
      socket.getOutputStream().write(request);
      for (int next; (next = socket.getInputStream().read()) >= 0; ) {
        answer.append((char) next);
      }
    } catch (SocketTimeoutException | ConnectException e) {
      throw e;
    } catch (IOException e) {
      // The other side reset the connection.
    }
    return answer.toString();
  }

  /** For protocols in which a greeting gets no answer: whether the connection outlives a wait. */
  boolean isKept(int port, byte[] greeting, int millis) throws IOException {
    try (Socket plain = connect(port)) {
      try {
        Socket socket = upgrade(plain);
        socket.getOutputStream().write(greeting);
        socket.setSoTimeout(millis);
        socket.getInputStream().readAllBytes();
        return false;
      } catch (IOException e) {
        return e instanceof SocketTimeoutException;
      }
    }
  }

  @Override
  public String toString() {
    return name;
  }

  /** Shows its certificate even to a server that has asked for another authority's. */
  private static final class AlwaysOfferingKeyManager extends X509ExtendedKeyManager {
    private final PrivateKey key;
    private final X509Certificate certificate;

    AlwaysOfferingKeyManager(Path file) throws IOException, GeneralSecurityException {
      KeyStore store = PemReader.loadTrustStore(file.toFile());
      certificate = (X509Certificate) store.getCertificate(store.aliases().nextElement());
      key = PemReader.loadPrivateKey(file.toFile(), Optional.empty());
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return "own";
    }

    @Override
    public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
      return "own";
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {certificate};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return key;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[] {"own"};
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }
  }
}
