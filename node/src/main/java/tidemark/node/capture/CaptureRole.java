package tidemark.node.capture;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import tidemark.node.Json;
import tidemark.node.cluster.Candidate;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.cluster.Notes;
import tidemark.node.cluster.Post;
import tidemark.node.cluster.Switchboard;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.config.Selection;
import tidemark.node.promote.definitions.DefinitionWatch;
import tidemark.node.promote.definitions.UnreadDdl;
import tidemark.node.promote.sequence.SequenceWatch;
import tidemark.node.queue.Ledgers;
import tidemark.node.queue.QueueReader;
import tidemark.node.setup.Admission;
import tidemark.node.setup.Archive;
import tidemark.node.setup.Preparation;
import tidemark.node.setup.Setup;
import tidemark.node.source.Source;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/**
 * Waits to lead the capture of its share, and then makes one attempt after another. The first
 * share's capture also does what is done only once: the first copy, and the notes for the status.
 */
public final class CaptureRole {
  private static final long SWEEP_MILLIS = 10_000;

  private final Config config;
  private final Supplier<Selection> selection;
  private final Member self;
  private final Coordinator coordinator;
  private final Ledgers ledgers;
  private final Candidate candidate;
  private final Feed feed;
  private final Post post;

  public CaptureRole(
      Config config,
      Supplier<Selection> selection,
      Member self,
      Coordinator coordinator,
      Ledgers ledgers,
      Switchboard switchboard) {
    this.config = config;
    this.selection = selection;
    this.self = self;
    this.coordinator = coordinator;
    this.ledgers = ledgers;
    feed = new Feed(switchboard);
    post = Post.of(config, self, Member.Role.CAPTURE);

    candidate = new Candidate(config, self, Member.Role.CAPTURE, coordinator).listen(switchboard);
  }

  public void run() throws InterruptedException {
    new Retry("capture").run(this::lead);
  }

  private void lead(Scope term) throws Exception {
    AtomicBoolean leading = new AtomicBoolean();
    term.keep(
        new Retry("getting ready to capture"),
        scope -> {
          coordinator.awaitConnection();
          ledgers.connect();
          if (post.candidates(config).size() > 1) {
            rehearse(scope, leading);
          }
        });
    Leadership leadership = candidate.lead(term);
    leading.set(true);
    Notes notes = new Notes();
    if (post.share() == 0) {
      term.keep(new Retry("capture's notes"), scope -> notes.keepWriting(coordinator));
      FullResyncWatch.start(term, config, selection, coordinator, leadership);
    }
    Source source = Source.of(config);
    term.keep(
        new Retry("capture", notes::obstacle), scope -> attempt(scope, leadership, source, notes));
    term.join();
  }

  /** One attempt, which runs until something in its scope fails. */
  private void attempt(Scope scope, Leadership leadership, Source source, Notes notes)
      throws Exception {
    Config selected = config.withSelection(selection.get());
    Setup setup =
        post.share() == 0
            ? new Preparation(selected, Source.of(selected), notes)
                .prepare(scope, coordinator, leadership)
            : Setup.await(coordinator).checkFits(config);
    setup.inForceFor(scope, coordinator);
    notes.copied();
    SequenceWatch.start(scope, config, setup.queues());
    UnreadDdl unreadDdl = new UnreadDdl(setup.slot().name());
    DefinitionWatch.start(scope, config, setup.queues(), unreadDdl);
    Attempt attempt =
        new Attempt(
            scope,
            new Attempt.Means(config, ledgers, self.dataDir(), feed, post.share()),
            new Archive(coordinator, setup),
            leadership.nextEpoch());
    attempt.report(scope, config, self);
    Lineage lineage = new Lineage(config, setup, coordinator, leadership, attempt);
    Source own = source.limitedTo(setup.plan(), setup.share(post.share()));
    // One capture of several knows only its own marks, and not the gate. So it releases the log
    // only
    // up to the consistent LSN, as it does when the queues have one copy.
    new Reader(own, setup, attempt.pacer(), lineage, notes, unreadDdl)
        .start(scope, config.queue().copies() > 1 && config.captures() == 1);
    // A leader that was replaced while it made a copy can wake up later, and still make its slot.
    scope.keepQuietly(
        "removing earlier attempts' slots",
        sweep -> {
          Thread.sleep(SWEEP_MILLIS);
          source.removeEarlierAttempts(sweep, setup.id(), setup.slot());
        });
    Resync resync = new Resync(config, source, setup.slot(), attempt.pacer(), notes);
    scope.keep(new Retry("copying tables again", notes::resync), unused -> resync.run());
    SchemaComparison comparison =
        new SchemaComparison(source, setup.slot(), attempt.pacer(), selection);
    scope.keep(new Retry("comparing the schemas"), comparison::run);
    scope.join();
  }

  /** Much of what a takeover costs a fresh JVM is loading the code for these steps. */
  private void rehearse(Scope scope, AtomicBoolean leading) throws Exception {
    Setup setup = Setup.await(coordinator);
    Json.write(setup);
    QueueReader.firstFrame(coordinator, 0);
    Admission.read(coordinator);
    Source.of(config).released(scope, setup.slot());
    ledgers.rehearse(() -> !leading.get());
  }
}
