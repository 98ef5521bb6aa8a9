package tidemark.node.role.capture;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Optional;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.capture.Capture;
import tidemark.core.capture.ChannelWatermarks;
import tidemark.core.capture.SpilledTexts;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Frame;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.Router;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.SchemaHistory;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.physical.CatalogFolder;
import tidemark.node.io.source.physical.StoredCatalogs;
import tidemark.node.io.source.physical.TrialDecoding;

/**
 * Has a spare capture node turn the source's WAL into frames for some seconds, and throw them away.
 * A takeover is then done by code that is loaded and compiled (journal/handing-over.md).
 */
final class DecoderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(DecoderWarmUp.class);
  private static final long ENOUGH_BYTES = 64 << 20;
  private static final Duration LONGEST_TRY = Duration.ofSeconds(5);

  /** A quiet source gives too little, so the tries go on, ever rarer. */
  private static final long FIRST_PAUSE_MILLIS = 2000;

  private static final long LONGEST_PAUSE_MILLIS = Duration.ofHours(1).toMillis();
  private static final long POLL_MILLIS = 200;
  private static final Capture.Settings SETTINGS =
      new Capture.Settings(4 << 20, 1 << 20, Long.MAX_VALUE, Long.MAX_VALUE, true);

  private final Config config;
  private final ZooKeeperSession zooKeeper;
  private final CatalogFolder catalogs;
  private final CatalogMirror mirror;
  private final Path scratch;
  private long bytes;

  DecoderWarmUp(
      Config config,
      ZooKeeperSession zooKeeper,
      CatalogFolder catalogs,
      CatalogMirror mirror,
      Path dataDir) {
    this.mirror = mirror;
    this.config = config;
    this.zooKeeper = zooKeeper;
    this.catalogs = catalogs;
    scratch = dataDir.resolve(StoredCatalogs.FOLDER).resolve("warm-up");
  }

  void run() throws InterruptedException {
    for (long pause = FIRST_PAUSE_MILLIS;
        bytes < ENOUGH_BYTES;
        pause = Math.min(LONGEST_PAUSE_MILLIS, 4 * pause)) {
      try (Scope scope = new Scope()) {
        scope.runInterruptibly("warming up the decoder", () -> decode(scope));
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        LOG.debug("the decoder's warm-up has ended early", e); // The leader reports any problem.
      }

      Thread.sleep(pause);
    }
  }

  private void decode(Scope scope) throws Exception {
    // The leader sends its catalogs only if it decodes physically.
    while (!mirror.isCurrent()) {
      Thread.sleep(POLL_MILLIS);
    }
    zooKeeper.awaitConnection();
    Setup setup = Setup.await(zooKeeper);

    Queue<Frame> frames = new ArrayDeque<>();
    Capture capture = capture(setup, new TimedLsn(setup.start(), 0), frames);
    Database source = Database.source((DatabaseUri) config.source());
    Optional<Source.Stream> stream =
        TrialDecoding.start(scope, source, setup.slot().name(), catalogs, scratch);
    if (stream.isPresent()) {
      Router router = capture.router();
      stream.get().splitAhead(() -> router);
      feed(stream.get(), capture, frames);
    }
  }

  private void feed(Source.Stream stream, Capture capture, Queue<Frame> frames)
      throws IOException, SQLException {
    long end = System.nanoTime() + LONGEST_TRY.toNanos();
    while (bytes < ENOUGH_BYTES && System.nanoTime() - end < 0) {
      SourceEvent next = stream.next();
      // Nothing has checked a message's signature, or split a large value.
      if (!(next.event() instanceof WalEvent.LogicalMessage)
          && !(next.event() instanceof WalEvent.Row && next.sizeBytes() >= LargeValue.MIN_BYTES)) {
        capture.unnoted().observe(next.event());
        capture.accept(next.event());
      }
      if (next.event() instanceof WalEvent.Keepalive) {
        capture.flush(false);
        capture.unnoted().noted(capture.read().lsn());
      }
      for (Frame frame; (frame = frames.poll()) != null; ) {
        bytes += frame.encode().length;
        capture.acknowledged(frame);
      }
    }
  }

  /** It sees no schema change, and so has nothing to store, announce or spill. */
  private Capture capture(Setup setup, TimedLsn from, Queue<Frame> frames) throws Exception {
    int channels = setup.channels();
    return new Capture(
        SETTINGS,
        new Capture.Input(
            new SchemaHistory(zooKeeper, setup).at(Lsn.MAX),
            setup.plan(),
            SourceMessageCodec.CODEC,
            (commit, catalog, changes) -> {},
            resync -> true,
            change -> {},
            SpilledTexts.NONE),
        new Capture.Recovered(
            1,
            Collections.nCopies(channels + 1, QueueOffset.start(from)),
            new ChannelWatermarks(
                CapturePartition.whole(channels), Collections.nCopies(channels, from), from),
            CommitDigest.NONE),
        frames::add);
  }
}
