package tidemark.node.capture;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.capture.Capture;
import tidemark.core.capture.Marks;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;
import tidemark.core.log.Tail;
import tidemark.core.revision.Revision;
import tidemark.core.routing.Share;
import tidemark.core.schema.Catalog;
import tidemark.node.Notices;
import tidemark.node.cluster.GateLinks;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.QueueEnd;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.queue.Ledgers;
import tidemark.node.queue.Parking;
import tidemark.node.queue.QueueReader;
import tidemark.node.queue.QueueWriter;
import tidemark.node.queue.RollCall;
import tidemark.node.replica.Installation;
import tidemark.node.setup.Archive;
import tidemark.node.setup.Setup;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/** One capture attempt's hold on the queues of its share. */
final class Attempt {
  private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);
  private static final int PARALLELISM = 64;
  private static final long TRIM_MILLIS = 500;
  private static final int RENEWALS = 12;
  private static final long HELD_BYTES = 8 << 20;
  private static final long CUT_BYTES = 1 << 20;

  /** In memory. A channel that is cut off parks its frames on disk, so the others read on. */
  private static final long UNACKNOWLEDGED_BYTES = 64 << 20;

  /** How much of that is on its way at a time, in equal shares for the channels. */
  private static final long WINDOW_BYTES = 40 << 20;

  /** The manifests that have not been trimmed are read at each start, so keep them few. */
  private static final long MANIFEST_ROLLOVER_BYTES = 512 << 10;

  private static final long SMALLEST_ROLLOVER_BYTES = 256 << 10;

  private final Setup setup;
  private final Share share;
  private final long number;
  private final Inflow inflow = new Inflow();

  /** In the share's order. */
  private final List<QueueWriter> writers;

  private final Pacer pacer;
  private final Feed feed;
  private final Path dataDir;
  private final Moment highestMark;

  /** What all attempts of a node use; {@code folder} is its data directory. */
  record Means(Config config, Ledgers ledgers, Path folder, Feed feed, int share) {}

  Attempt(Scope scope, Means means, Archive archive, long epoch) throws Exception {
    Config config = means.config();
    Ledgers ledgers = means.ledgers();
    setup = archive.setup();
    share = setup.share(means.share());
    number = share.attempt(epoch);
    feed = means.feed();
    dataDir = means.folder();
    Parking parking = new Parking(dataDir);
    long began = System.nanoTime();
    writers = takeOver(scope, config.queue(), sharedByWriters(scope, means, parking));
    List<Offset> ends = writers.stream().map(QueueWriter::end).toList();
    highestMark = ends.stream().map(Offset::mark).reduce(Moment.ZERO, Moment::max);
    if (config.queue().copies() == 1 && config.copies().size() == 1) {
      checkNotRolledBack(scope, config, ends);
    }
    Marks marks = recoverMarks(ledgers, ends);
    LOG.info("took the queues over in {} ms", (System.nanoTime() - began) / 1_000_000);
    Capture capture = newCapture(config, archive, new Capture.Recovered(number, ends, marks));
    pacer =
        new Pacer(
            capture, inflow, parking, Collections.max(List.of(config.tick(), config.round())));
    pacer.trimmed(trimmedBytes());
    scope.spawn("pacer", pacer::run);
    scope.keep(new Retry("trimming the queues"), unused -> keepTrimming());
    scope.keepSoon(
        new Retry("sweeping the queues"), unused -> ledgers.sweep(share, number, writers));
  }

  private QueueWriter.Shared sharedByWriters(Scope scope, Means means, Parking parking) {
    ScheduledExecutorService background = Executors.newScheduledThreadPool(PARALLELISM);
    scope.own(background::shutdownNow);
    RollCall nodes = new RollCall();
    if (means.config().queue().copies() > 1) {
      scope.keep(new Retry("watching the queue nodes"), unused -> nodes.run(means.ledgers()));
    }
    return new QueueWriter.Shared(
        means.ledgers(),
        nodes,
        number,
        background,
        this::acknowledged,
        scope::fail,
        WINDOW_BYTES / share.size(),
        parking);
  }

  private Capture newCapture(Config config, Archive archive, Capture.Recovered recovered)
      throws Exception {
    Capture capture =
        new Capture(
            new Capture.Settings(
                HELD_BYTES,
                CUT_BYTES,
                UNACKNOWLEDGED_BYTES,
                config.queue().capBytes() / share.count(),
                config.queue().manifests()),
            new Capture.Subject(
                archive.at(recovered.marks().lowest().lsn()),
                setup.plan(),
                Notices.CODEC,
                (commit, catalog, revisions) -> keep(archive, commit, catalog, revisions)),
            recovered,
            frame -> writers.get(share.indexOf(frame.queue())).append(frame));
    // Until the gate says more: what has been trimmed was applied.
    capture.applied(trimmedBytes());
    return capture;
  }

  private long trimmedBytes() {
    return channels().mapToLong(index -> writers.get(index).start().bytes()).sum();
  }

  private void acknowledged(Frame frame) {
    feed.offer(setup.queues(), frame);
    inflow.add(frame);
  }

  private void keep(Archive archive, Lsn commit, Catalog catalog, List<Revision> revisions) {
    try {
      archive.add(commit, catalog, revisions, pacer.durable().consistent());
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }

  Path dataDir() {
    return dataDir;
  }

  Pacer pacer() {
    return pacer;
  }

  /** How far any queue had come when this attempt took it over. */
  Moment highestMark() {
    return highestMark;
  }

  /** Exchanges marks for durable positions with whichever node is the gate. */
  void report(Scope attempt, Config config, Member self) {
    new GateLinks(
            new Message.CaptureHello(self.name(), setup.queues(), number),
            (scope, link, welcome) -> report(scope, link))
        .keep(attempt, config, "capture");
  }

  private void report(Scope scope, Link link) throws IOException {
    Reporter reporter = new Reporter(share, pacer, feed, writers);
    scope.spawn("marks", () -> link.keepSending(pacer.marksChanged(), reporter));
    while (true) {
      pacer.durable(link.receive(Message.Durable.class));
    }
  }

  private List<QueueWriter> takeOver(Scope scope, Config.Queue queue, QueueWriter.Shared shared)
      throws Exception {
    // Disk is freed a ledger at a time, so a low cap needs small ledgers.
    long rollover =
        Math.min(
            queue.rolloverBytes(),
            Math.max(SMALLEST_ROLLOVER_BYTES, queue.capBytes() / setup.channels()));
    QueueWriter[] taken = new QueueWriter[share.size() + 1];
    Moment start = new Moment(setup.start(), 0);
    List<Task> tasks = new ArrayList<>();
    for (int i = 0; i < taken.length; i++) {
      int index = i;
      long size = index < share.size() ? rollover : MANIFEST_ROLLOVER_BYTES;
      tasks.add(
          () -> taken[index] = scope.own(new QueueWriter(shared, share.queue(index), start, size)));
    }
    scope.runAll("recover", PARALLELISM, tasks);
    return List.of(taken);
  }

  /**
   * A lone queue node has no other to catch up from. If it went on from an old end, the workers
   * would stop at frames that do not fit their cursors. This says so sooner, and says what to do.
   */
  private void checkNotRolledBack(Scope parent, Config config, List<Offset> ends) {
    try (Scope scope = parent.own(new Scope())) {
      List<Long> taken = Installation.open(scope, config.replica(), "check").framesTaken();
      if (!taken.isEmpty()
          && channels().anyMatch(i -> taken.get(share.queue(i)) > ends.get(i).frames())) {
        throw new ProblemException(
            "the queues are an old copy",
            "They end before frames that the replica has applied.",
            "Stop all nodes and remove their data directories. The queues are then rebuilt from"
                + " the source, and the replica is kept.");
      }
    } catch (SQLException e) {
      // The queues can fill while the replica is away.
    }
  }

  private Marks recoverMarks(Ledgers ledgers, List<Offset> ends) throws Exception {
    int queue = share.manifests();
    Offset end = ends.get(share.size());
    Offset next = manifests().start();
    Marks marks =
        new Marks(share, channels().mapToObj(i -> ends.get(i).mark()).toList(), next.mark());
    QueueEnd known =
        new QueueEnd(new Tail(end.frames(), end.bytes(), end.mark()), manifests().segment());
    QueueReader reader = new QueueReader(ledgers, queue);
    while (next.frames() < end.frames()) {
      for (Frame manifest : reader.read(next.frames(), known, Frame.MAX_BODY_BYTES).get()) {
        manifest.checkFollows(queue, next);
        marks.durable(manifest);
        next = manifest.end();
      }
    }
    return marks;
  }

  private void keepTrimming() throws Exception {
    while (true) {
      Thread.sleep(TRIM_MILLIS);
      renewSome();
      Moment gate = pacer.lowestMark();
      manifests().trim(end -> gate.covers(end.mark()));
      List<Long> finished = pacer.durable().frames();
      for (int index = 0; index < finished.size(); index++) {
        long frames = finished.get(index);
        writers.get(index).trim(end -> end.frames() <= frames);
      }
      pacer.trimmed(trimmedBytes());
    }
  }

  /**
   * Moves a few writers on to new ledgers. One that is moving writes each frame twice until
   * ZooKeeper has answered, so all at once would double capture's work.
   */
  private void renewSome() {
    long room =
        Math.max(RENEWALS, writers.size() / 8)
            - writers.stream().filter(QueueWriter::isWritingTwice).count();
    for (int i = 0; i < writers.size() && room > 0; i++) {
      room -= writers.get(i).renew() ? 1 : 0;
    }
  }

  private QueueWriter manifests() {
    return writers.get(share.size());
  }

  /** The places of the share's channels. */
  private IntStream channels() {
    return IntStream.range(0, share.size());
  }
}
