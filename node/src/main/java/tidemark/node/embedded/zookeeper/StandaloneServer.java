package tidemark.node.embedded.zookeeper;

import java.io.IOException;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.util.ServiceUtils;
import tidemark.node.base.task.Scope;

/** The only ZooKeeper server. ZooKeeper's own ways to start one cannot be given other files. */
final class StandaloneServer {
  private StandaloneServer() {}

  /** Returns once it listens. It stops with the scope. */
  static EmbeddedZooKeeper.Running start(Scope scope, QuorumPeerConfig config)
      throws IOException, InterruptedException {
    // It asks to exit when a snapshot fails, but can go on: its log has every transaction.
    ServiceUtils.setSystemExitProcedure(ServiceUtils.LOG_ONLY);
    FailStopFiles files = new FailStopFiles(config.getDataLogDir(), config.getDataDir());
    scope.own(files::release);
    ZooKeeperServer server =
        new ZooKeeperServer(
            files,
            config.getTickTime(),
            config.getMinSessionTimeout(),
            config.getMaxSessionTimeout(),
            config.getClientPortListenBacklog(),
            new ZKDatabase(files),
            "");
    ServerCnxnFactory port = ServerCnxnFactory.createFactory();
    scope.own(port::shutdown);
    boolean tls = config.getSecureClientPortAddress() != null;
    port.configure(
        tls ? config.getSecureClientPortAddress() : config.getClientPortAddress(),
        config.getMaxClientCnxns(),
        config.getClientPortListenBacklog(),
        tls);
    port.startup(server);
    return () -> {
      files.check();
      if (!server.isRunning()) {
        throw new IOException("the server has stopped (TIDEMARK_LOG_LIBRARIES=ERROR shows why)");
      }
    };
  }
}
