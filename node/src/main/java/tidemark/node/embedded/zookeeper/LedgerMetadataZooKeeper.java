package tidemark.node.embedded.zookeeper;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.zookeeper.BoundExponentialBackoffRetryPolicy;
import org.apache.bookkeeper.zookeeper.ZooKeeperClient;
import org.apache.bookkeeper.zookeeper.ZooKeeperWatcherBase;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.HostProvider;

/**
 * The ZooKeeper client for BookKeeper's client. BookKeeper's default waits a whole session timeout
 * before it retries a request, and cannot be given a {@link PromptHostProvider}.
 */
public final class LedgerMetadataZooKeeper extends ZooKeeperClient {
  private final String servers;
  private final int sessionMillis;
  private final ZooKeeperWatcherBase watcher;

  public LedgerMetadataZooKeeper(String servers, int sessionMillis) throws IOException {
    this(servers, sessionMillis, new ZooKeeperWatcherBase(sessionMillis, false));
  }

  private LedgerMetadataZooKeeper(String servers, int sessionMillis, ZooKeeperWatcherBase watcher)
      throws IOException {
    super(
        servers,
        sessionMillis,
        watcher,
        new BoundExponentialBackoffRetryPolicy(0, 0, Integer.MAX_VALUE),
        new BoundExponentialBackoffRetryPolicy(50, 200, Integer.MAX_VALUE),
        NullStatsLogger.INSTANCE,
        /* retryExecThreadCount= */ 1,
        /* rate= */ 0,
        /* allowReadOnlyMode= */ false);
    this.servers = servers;
    this.sessionMillis = sessionMillis;
    this.watcher = watcher;
  }

  /** Waits for the first session, which the constructor has begun with a provider of its own. */
  public void connect() throws KeeperException, InterruptedException, ReflectiveOperationException {
    waitForConnection();
    HostProvider prompt = new PromptHostProvider(hostProvider, System::nanoTime);
    prompt.onConnected();
    Field field = ClientCnxn.class.getDeclaredField("hostProvider");
    field.setAccessible(true);
    field.set(cnxn, prompt);
  }

  /** Makes each later session. */
  @Override
  protected ZooKeeper createZooKeeper() throws IOException {
    return PromptHostProvider.connect(servers, sessionMillis, watcher, false);
  }
}
