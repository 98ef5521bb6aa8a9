package tidemark.node.role.keeper;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.keeper.Keeper;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.DiskProof;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.cluster.NodeLinkServer;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.keeper.KeeperAnswer;
import tidemark.node.io.keeper.KeeperDisk;
import tidemark.node.io.keeper.KeeperNames;
import tidemark.node.io.keeper.WalTap;

/** Assembles a node's keeper, and answers for it. */
public final class KeeperRole {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperRole.class);
  private static final long PREPARE_MILLIS = 50;
  private static final int PIECE_BYTES = 256 << 10;

  private record Running(
      KeeperDisk disk, DiskProof proof, WalReceiver receiver, KeeperUpkeep upkeep) {}

  private final Config config;
  private final NodeConfig self;
  private final ZooKeeperSession zooKeeper;
  private final DiskProof.Starter witnesses;
  private final WalTap tap;
  private volatile Optional<Running> running = Optional.empty();

  public KeeperRole(
      Config config,
      NodeConfig self,
      ZooKeeperSession zooKeeper,
      NodeLinkServer linkServer,
      DiskProof.Starter witnesses,
      WalTap tap) {
    this.config = config;
    this.self = self;
    this.zooKeeper = zooKeeper;
    this.witnesses = witnesses;
    this.tap = tap;
    linkServer.route(
        hello ->
            hello instanceof Message.KeeperRequest
                || hello instanceof Message.KeptWalRequest
                || hello instanceof Message.KeptCatalogsRequest,
        (scope, link, hello) -> serve(link, hello));
  }

  public void run() throws InterruptedException {
    new Retry("keeper").run(this::keep);
  }

  private void keep(Scope scope) throws Exception {
    String name = KeeperNames.of(config, self.name());
    Path folder = self.dataDir().resolve(KeeperDisk.FOLDER);
    // The bookie stops at its own reserve, and capture with it. Then nothing is trimmed here.
    long reserveBytes = 2 * config.queue().reserveBytes();
    KeeperDisk disk =
        scope.own(new KeeperDisk(folder, name, config.keepWal().capBytes(), reserveBytes));
    DiskProof proof = witnesses.start(scope, folder);
    Database source = Database.source((DatabaseUri) config.source());
    WalReceiver receiver = new WalReceiver(scope, source, name, disk, tap);
    KeeperUpkeep upkeep = new KeeperUpkeep(source, disk, proof, zooKeeper);
    running = Optional.of(new Running(disk, proof, receiver, upkeep));
    scope.own(() -> running = Optional.empty());
    receiver.start();
    upkeep.start(scope);
    scope.spawnWithRetry(
        new Retry("keeper: preparing files"),
        unused -> {
          for (; !disk.ask(Keeper::isFenced); Thread.sleep(PREPARE_MILLIS)) {
            disk.wal().prepare();
          }
        });
    scope.join();
  }

  /** The WAL is of every database, so it leaves the node only for a promotion. */
  private void serve(NodeLink link, Message hello) throws IOException {
    Running now = running.orElseThrow(() -> new IOException("the keeper is starting"));
    if (hello instanceof Message.KeeperRequest request) {
      if (request.fence()) {
        fence(now);
      }
      link.send(new Message.KeeperAnswer(Json.write(answer(now))));
    } else if (now.disk().ask(Keeper::isFenced)) {
      OutputStream out = new BufferedOutputStream(new Pieces(link), PIECE_BYTES);
      if (hello instanceof Message.KeptWalRequest wanted) {
        sendWal(now.disk(), wanted, out);
      } else {
        Files.copy(now.disk().readingAt(((Message.KeptCatalogsRequest) hello).at()), out);
      }
      out.flush();
      link.send(new Message.KeptBytes(new byte[0]));
    }
  }

  private static void sendWal(KeeperDisk disk, Message.KeptWalRequest wanted, OutputStream out)
      throws IOException {
    try {
      disk.wal()
          .read(
              wanted.from(),
              wanted.to(),
              (lsn, bytes, from, to) -> out.write(bytes, from, to - from));
    } catch (IOException e) {
      LOG.warn("keeper: cannot send the WAL: {}", Retry.reason(e));
      throw e;
    }
  }

  private static void fence(Running now) throws IOException {
    if (!now.disk().ask(Keeper::isFenced)) {
      LOG.warn("a promotion has fenced the keeper, which confirms no more commits");
    }
    now.disk().fence();
    now.receiver().disconnect();
  }

  private static KeeperAnswer answer(Running now) {
    String problem = now.receiver().problem();
    return new KeeperAnswer(
        now.disk().report(now.proof().isCurrent()),
        now.receiver().isConfirming(),
        now.upkeep().isWatching(),
        problem.isEmpty() ? now.upkeep().problem() : problem,
        now.upkeep().uncovered());
  }

  /** Sends each write as a message. */
  private static final class Pieces extends OutputStream {
    private final NodeLink link;

    Pieces(NodeLink link) {
      this.link = link;
    }

    @Override
    public void write(int single) throws IOException {
      write(new byte[] {(byte) single}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (length > 0) {
        link.send(new Message.KeptBytes(Arrays.copyOfRange(bytes, offset, offset + length)));
      }
    }
  }
}
