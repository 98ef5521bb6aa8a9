package tidemark.it.disks;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.Main;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.security.CertificateAuthority;
import tidemark.node.base.security.CertificateFolder;

/**
 * A ZooKeeper and some bookies as an operator would run them: from their own main classes and
 * configuration files, with mutual TLS under an authority that is not Tidemark's.
 */
final class StockServers implements AutoCloseable {
  private final Scratch scratch = Scratch.create("stock");
  private final CertificateFolder certificates =
      new CertificateFolder(scratch.folder().resolve("certs"));
  private final int plainPort = scratch.reservePorts();
  private final int securePort = plainPort + 1;
  final List<ChildProcess> bookies = new ArrayList<>();
  final ChildProcess zooKeeper;

  StockServers(int bookieCount) throws Exception {
    try {
      CertificateAuthority.complete(certificates, List.of());
      zooKeeper = start("zookeeper", ZooKeeperServerMain.class, zooKeeperFile(), List.of());
      ServerConfiguration format = new ServerConfiguration();
      format.setMetadataServiceUri(plainUri());
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> BookKeeperAdmin.initNewCluster(format));
      for (int i = 1; i <= bookieCount; i++) {
        bookies.add(start("bookie" + i, Main.class, bookieFile("bookie" + i), List.of("--conf")));
      }
    } catch (Exception e) {
      scratch.close();
      throw e;
    }
  }

  /** The bookies and the test connect on this port. Tidemark is not told of it. */
  String plainAddress() {
    return "127.0.0.1:" + plainPort;
  }

  String plainUri() {
    return "zk+longhierarchical://" + plainAddress() + "/books";
  }

  /** The cluster file's {@code [existing]} section. */
  Map<String, String> settings(String folder) {
    return Map.of(
        "existing.zookeeper",
        "127.0.0.1:" + securePort + folder,
        "existing.bookkeeper",
        "zk+longhierarchical://127.0.0.1:" + securePort + "/books",
        "existing.ca",
        certificates.trusted().toString(),
        "existing.certificate",
        certificates.operator().toString());
  }

  private String zooKeeperFile() {
    return """
        dataDir=%s
        clientPortAddress=127.0.0.1
        clientPort=%d
        secureClientPortAddress=127.0.0.1
        secureClientPort=%d
        serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory
        admin.enableServer=false
        ssl.keyStore.location=%s
        ssl.trustStore.location=%s
        """
        .formatted(
            scratch.folder().resolve("zookeeper"),
            plainPort,
            securePort,
            certificates.operator(),
            certificates.trusted());
  }

  /** Its name is not its address, so a client has to look that up. */
  private String bookieFile(String name) {
    return """
        bookieId=%1$s
        bookiePort=%2$d
        advertisedAddress=127.0.0.1
        listeningInterface=lo
        allowLoopback=true
        metadataServiceUri=%3$s
        journalDirectories=%4$s/journal
        ledgerDirectories=%4$s/ledgers
        diskUsageThreshold=0.999
        diskUsageWarnThreshold=0.999
        tlsProviderFactoryClass=org.apache.bookkeeper.tls.TLSContextFactory
        tlsClientAuthentication=true
        onlySecureClientsAllowed=true
        tlsKeyStoreType=PEM
        tlsKeyStore=%5$s
        tlsCertificatePath=%5$s
        tlsTrustStoreType=PEM
        tlsTrustStore=%6$s
        """
        .formatted(
            name,
            scratch.reservePorts(),
            plainUri(),
            scratch.folder().resolve(name),
            certificates.operator(),
            certificates.trusted());
  }

  private ChildProcess start(String name, Class<?> main, String settings, List<String> options)
      throws IOException {
    Path file = Files.writeString(scratch.folder().resolve(name + ".conf"), settings);
    List<String> arguments = new ArrayList<>(options);
    arguments.add(file.toString());
    return ChildProcess.start(
        scratch, name, Jvm.command(List.of("-XX:TieredStopAtLevel=1"), main.getName(), arguments));
  }

  @Override
  public void close() {
    scratch.close();
  }
}
