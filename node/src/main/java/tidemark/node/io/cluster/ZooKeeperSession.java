package tidemark.node.io.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ExternalServices;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.security.ExistingTls;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.embedded.zookeeper.PromptHostProvider;

/** A node's ZooKeeper client. Its {@link ZnodeValues} are under {@code /tidemark}. */
public final class ZooKeeperSession implements AutoCloseable {
  /** The session timeout for a single node, where no other could take over. */
  public static final int SINGLE_NODE_MILLIS = 20_000;

  private static final int WRITES_AT_ONCE = 32;

  /** Nothing depends on the session. This only sets how soon the client leaves a silent server. */
  private static final int FAILOVER_MILLIS = 2_500;

  private static final long POLL_MILLIS = 50;
  static final String ROOT = "/tidemark";

  /** A value, and what {@link #replace} needs to be sure that it has not changed. */
  public record Versioned<T>(T value, int version) {}

  private final CuratorFramework client;
  private final ZnodeValues values;
  private final boolean mayHavePeers;

  private final AtomicReference<CountDownLatch> nextEvent =
      new AtomicReference<>(new CountDownLatch(1));

  /** One for all who wait, since the client keeps each until its znode changes. */
  private final Watcher watcher = event -> nextEvent.getAndSet(new CountDownLatch(1)).countDown();

  public ZooKeeperSession(Config config) {
    this(() -> config);
  }

  /** For a node, which outlasts changes of the servers. */
  public ZooKeeperSession(Supplier<Config> present) {
    Config config = present.get();
    config.existing().ifPresent(ExistingTls::secureZooKeeper);
    mayHavePeers = config.membersWith(NodeConfig.Role.COORDINATION).size() != 1;
    client =
        CuratorFrameworkFactory.builder()
            .connectString(servers(config))
            .namespace(
                config
                    .existing()
                    .map(ExternalServices::folder)
                    .filter(name -> !name.isEmpty())
                    .orElse(null))
            .zookeeperFactory(
                (first, millis, ofSession, mayBeReadOnly) ->
                    PromptHostProvider.connect(
                        () -> servers(present.get()), millis, ofSession, mayBeReadOnly))
            .ensembleTracker(false)
            .sessionTimeoutMs(timeoutMillis(config))
            .connectionTimeoutMs(FAILOVER_MILLIS)
            .retryPolicy(new RetryNTimes(3, 100))
            .build();
    values = new ZnodeValues(client);
    client.start();
  }

  public static int timeoutMillis(Config config) {
    return config.isAlone() ? SINGLE_NODE_MILLIS : FAILOVER_MILLIS;
  }

  public static String servers(Config config) {
    if (config.existing().isPresent()) {
      return config.existing().get().servers();
    }
    return config.membersWith(NodeConfig.Role.COORDINATION).stream()
        .map(member -> member.host() + ":" + member.coordinationPort())
        .collect(Collectors.joining(","));
  }

  public void awaitConnection() throws InterruptedException {
    client.blockUntilConnected();
  }

  public boolean awaitConnection(Duration timeout) throws InterruptedException {
    return client.blockUntilConnected((int) timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** The current value, never a stale one from a ZooKeeper server that has fallen behind. */
  public <T> Optional<T> read(String path, Class<T> type) throws Exception {
    return versioned(path, type).map(Versioned::value);
  }

  /** Needs no quorum, so the answer may be stale. */
  public <T> Optional<T> readStale(String path, Class<T> type) throws Exception {
    return fetch(path, type).map(Versioned::value);
  }

  /**
   * The zxid that last wrote the znode, which tells its value from any earlier one; 0 if there is
   * none. The answer may be stale. If it is the {@code known} one, it comes only after the timeout,
   * or once there is reason to ask again.
   */
  public long lastWrite(String path, long known, long timeoutMillis) throws Exception {
    CountDownLatch event = nextEvent.get();
    Stat stat = client.checkExists().usingWatcher(watcher).forPath(ROOT + path);
    long written = stat == null ? 0 : stat.getMzxid();
    if (written == known) {
      boolean unused = event.await(timeoutMillis, TimeUnit.MILLISECONDS);
    }
    return written;
  }

  public <T> T await(String path, Class<T> type) throws Exception {
    Optional<T> value = Optional.empty();
    while (value.isEmpty()) {
      awaitPath(ROOT + path);
      value = read(path, type);
    }
    return value.get();
  }

  public <T> Versioned<T> readOrCreate(String path, T initial, Class<T> type) throws Exception {
    Optional<Versioned<T>> found = versioned(path, type);
    if (found.isPresent()) {
      return found.get();
    }
    try {
      client.create().creatingParentsIfNeeded().forPath(ROOT + path, values.encode(path, initial));
    } catch (KeeperException.NodeExistsException e) {
      // Someone else was quicker.
    }
    return versioned(path, type).orElseThrow();
  }

  /** Returns the new version, or nothing if the value has changed since it was read. */
  public OptionalInt replace(String path, int version, Object value) throws Exception {
    try {
      Stat stat =
          client
              .setData()
              .idempotent()
              .withVersion(version)
              .forPath(ROOT + path, values.encode(path, value));
      return OptionalInt.of(stat.getVersion());
    } catch (KeeperException.BadVersionException e) {
      return OptionalInt.empty();
    }
  }

  public void write(String path, Object value) throws Exception {
    client
        .create()
        .orSetData()
        .creatingParentsIfNeeded()
        .forPath(ROOT + path, values.encode(path, value));
  }

  /** Makes independent writes at the same time, so that they share the servers' flushes. */
  public static void together(List<Task> writes) throws Exception {
    try (Scope scope = new Scope()) {
      scope.runAll("writing znodes", Math.min(writes.size(), WRITES_AT_ONCE), writes);
    }
  }

  public List<String> children(String path) throws Exception {
    catchUp();
    return childrenOfPath(ROOT + path);
  }

  /** The children as the connected server knows them, which may be stale. */
  public List<String> childrenOfPath(String absolute) throws Exception {
    try {
      return client.getChildren().forPath(absolute);
    } catch (KeeperException.NoNodeException e) {
      return List.of();
    }
  }

  public void delete(String path) throws Exception {
    values.delete(path, () -> deletePath(ROOT + path));
  }

  /** For BookKeeper's own znodes, which lie outside our root. */
  public boolean hasPath(String absolute) throws Exception {
    return client.checkExists().forPath(absolute) != null;
  }

  public void awaitPath(String absolute) throws Exception {
    while (!hasPath(absolute)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Leaves a znode that exists as it is. */
  public void createPath(String absolute, byte[] data) throws Exception {
    try {
      client.create().creatingParentsIfNeeded().forPath(absolute, data);
    } catch (KeeperException.NodeExistsException e) {
      // Someone else was quicker.
    }
  }

  public void deletePath(String absolute) throws Exception {
    client.delete().quietly().forPath(absolute);
  }

  /** Removes every value. */
  public void erase() throws Exception {
    client.delete().quietly().deletingChildrenIfNeeded().forPath(ROOT);
  }

  public <T> Optional<Versioned<T>> versioned(String path, Class<T> type) throws Exception {
    catchUp();
    return fetch(path, type);
  }

  private <T> Optional<Versioned<T>> fetch(String path, Class<T> type) throws Exception {
    try {
      Stat stat = new Stat();
      byte[] data = client.getData().storingStatIn(stat).forPath(ROOT + path);
      return Optional.of(new Versioned<>(values.decode(path, data, type), stat.getVersion()));
    } catch (KeeperException.NoNodeException e) {
      return Optional.empty();
    }
  }

  /**
   * Makes this session's next reads current. It takes a transaction, which a quorum has to log: a
   * ZooKeeper leader that was replaced while it was frozen answers {@code sync} by itself.
   */
  private void catchUp() throws Exception {
    try {
      if (mayHavePeers) {
        client.transaction().forOperations(client.transactionOp().check().forPath(ROOT));
      }
    } catch (KeeperException.NoNodeException e) {
      // A transaction that fails is logged too.
    }
  }

  ZnodeValues values() {
    return values;
  }

  CuratorFramework client() {
    return client;
  }

  @Override
  public void close() {
    client.close();
  }
}
