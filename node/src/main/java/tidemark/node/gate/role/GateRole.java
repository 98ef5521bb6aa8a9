package tidemark.node.gate.role;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import tidemark.core.ProblemException;
import tidemark.core.publish.Proposal;
import tidemark.node.Json;
import tidemark.node.cluster.Candidate;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.Switchboard;
import tidemark.node.config.Config;
import tidemark.node.config.Copy;
import tidemark.node.config.Member;
import tidemark.node.config.Site;
import tidemark.node.diagnosis.Diagnosis;
import tidemark.node.diagnosis.Lookout;
import tidemark.node.diagnosis.StatusPoster;
import tidemark.node.gate.Exchange;
import tidemark.node.gate.Hub;
import tidemark.node.gate.Pause;
import tidemark.node.gate.Placer;
import tidemark.node.gate.SiteState;
import tidemark.node.gate.Term;
import tidemark.node.monitor.Report;
import tidemark.node.publish.CopyKeeper;
import tidemark.node.publish.HeadKeeper;
import tidemark.node.publish.PublishSession;
import tidemark.node.queue.Ledgers;
import tidemark.node.rebuild.CopyBuilder;
import tidemark.node.rebuild.QuarantineRecovery;
import tidemark.node.replica.Replica;
import tidemark.node.replica.UnbuiltException;
import tidemark.node.setup.Archive;
import tidemark.node.setup.Setup;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/** Waits to lead the gate, and then serves its links. Until then it keeps them waiting. */
public final class GateRole {
  private static final long DOUBT_MILLIS = 500;
  private static final int MOST_TRIALS = 1000;

  /** A term from the time when it can serve links. They end with its scope. */
  private record Open(Scope scope, Term term, Diagnosis diagnosis, Pause pause) {}

  private final Config config;
  private final Member self;
  private final Coordinator coordinator;
  private final Ledgers ledgers;
  private final Candidate candidate;

  /** Present while this node leads. */
  private volatile Optional<Lookout> leading = Optional.empty();

  private volatile Optional<Open> open = Optional.empty();

  public GateRole(
      Config config,
      Member self,
      Coordinator coordinator,
      Ledgers ledgers,
      Switchboard switchboard) {
    this.config = config;
    this.self = self;
    this.coordinator = coordinator;
    this.ledgers = ledgers;
    candidate = new Candidate(config, self, Member.Role.GATE, coordinator).listen(switchboard);
    switchboard.route(
        Message.StatusRequest.class::isInstance, (scope, link, hello) -> tellStatus(link));
    switchboard.route(
        Message.PauseRequest.class::isInstance,
        (scope, link, hello) -> pause(scope, link, (Message.PauseRequest) hello));
    switchboard.route(
        hello -> hello instanceof Message.CaptureHello || hello instanceof Message.ApplyHello,
        this::serve);
  }

  public void run() throws InterruptedException {
    new Retry("gate").run(this::lead);
  }

  private void lead(Scope scope) throws Exception {
    if (config.membersWith(Member.Role.GATE).size() > 1) {
      scope.keep(new Retry("getting ready to be the gate"), this::rehearse);
    }
    Leadership leadership = candidate.lead(scope);
    Lookout lookout = new Lookout(config, self);
    leading = Optional.of(lookout);
    try {
      lookout.start(scope, coordinator);
      StatusPoster.startAll(scope, config, this::news);
      Hub hub = new Hub(Setup.await(coordinator).inForceFor(scope, coordinator), config);
      Term term = new Term(config, coordinator, ledgers, leadership, hub);
      lookout.identify(hub.setup().id());
      Diagnosis diagnosis = new Diagnosis(config, hub, lookout);
      Pause pause = new Pause(term);
      startKeepers(scope, term);
      synchronized (this) {
        open = Optional.of(new Open(scope, term, diagnosis, pause));
        notifyAll();
      }
      scope.keep(new Retry("watching the lag"), unused -> diagnosis.keepObserving());
      diagnosis
          .textColumnWatches()
          .forEach(watch -> scope.keepQuietly("watching types", unused -> watch.keepWatching()));
      if (config.sites().stream().anyMatch(Site::waitsForClosedTables)) {
        Archive archive = new Archive(coordinator, hub.setup());
        scope.keep(
            new Retry("reading capture's catalog"),
            unused -> lookout.keepReadingCatalog(archive, hub.intake()));
      }
      scope.join();
    } finally {
      leading = Optional.empty();
      open = Optional.empty();
    }
  }

  /**
   * Starting a thread waits until that has had a processor. So the copies' keepers begin together,
   * once all are there: the first ones at work would hold up the last by a second.
   */
  private static void startKeepers(Scope scope, Term term) {
    Placer placer = term.hub().placer();
    scope.keep(new Retry("placing channels"), unused -> placer.run(term.leadership()::nextEpoch));
    CountDownLatch together = new CountDownLatch(1);
    for (SiteState site : term.hub().sites()) {
      if (!site.site().heads().isEmpty()) {
        new HeadKeeper(term, site).start(scope); // At once, since it has the most steps to take.
      }
      site.copies().forEach(copy -> new CopyKeeper(term, site, copy).start(scope, together));
      site.copies().forEach(copy -> new CopyBuilder(term, site, copy).start(scope));
    }
    together.countDown();
    new QuarantineRecovery(term).start(scope);
  }

  /**
   * Most of what a takeover costs a fresh JVM is loading and compiling the code for these steps,
   * which it takes for every copy at once. The more copies, the more of that is worth doing now.
   */
  private void rehearse(Scope scope) throws Exception {
    coordinator.awaitConnection();
    Setup setup = Setup.await(coordinator);
    Json.write(setup);
    Json.write(new Diagnosis(config, new Hub(setup, config), new Lookout(config, self)).report());
    List<Copy> copies = config.copies();
    int trials = Math.min(MOST_TRIALS, copies.size() * (1 + copies.size() / 4));
    for (int i = 0; i < trials && leading.isEmpty(); i++) {
      Copy copy = copies.get(i % copies.size());
      try (Scope trial = scope.own(new Scope())) {
        Replica replica = new Replica(config, copy, setup.queues());
        new PublishSession(
                trial,
                replica,
                config.site(copy.site()),
                copy.shard().channels(setup.channels()),
                unused -> {})
            .checkpoint(Proposal.NONE);
      } catch (SQLException | UnbuiltException | ProblemException e) {
        // That is for the gate that leads to report.
      }
    }
  }

  private boolean mayBeReplaced() {
    return config.membersWith(Member.Role.GATE).size() > 1
        && open.filter(ready -> ready.term().leadership().isInDoubt()).isPresent();
  }

  /** A gate that may have been replaced lets the other answer first. */
  private void tellStatus(Link link) throws IOException, InterruptedException {
    if (mayBeReplaced()) {
      Thread.sleep(DOUBT_MILLIS);
    }
    Optional<Lookout> lookout = leading;
    if (lookout.isPresent()) {
      Report report =
          open.map(ready -> ready.diagnosis().report())
              .orElseGet(() -> Report.of(lookout.get().preparing()));
      link.send(new Message.StatusAnswer(Json.write(report)));
    }
  }

  private void pause(Scope scope, Link link, Message.PauseRequest request) throws Exception {
    Optional<Open> ready = open;
    if (ready.isPresent()) {
      link.send(ready.get().pause().answer(scope, request));
    } else if (leading.isPresent()) {
      link.send(Message.PauseAnswer.refused("It is still starting, or making the first copy."));
    }
  }

  private Optional<StatusPoster.News> news(int site, boolean withChannels) {
    Optional<Open> ready = open;
    if (ready.isEmpty()) {
      return leading.map(lookout -> new StatusPoster.News(0, lookout.preparing()));
    }
    long queues = ready.get().term().hub().setup().queues();
    return mayBeReplaced()
        ? Optional.empty()
        : Optional.of(
            new StatusPoster.News(queues, ready.get().diagnosis().status(site, withChannels)));
  }

  private void serve(Scope scope, Link link, Message hello) throws Exception {
    Optional<Open> ready = open;
    for (; ready.isEmpty(); ready = awaitOpen()) {
      link.send(new Message.Wait());
    }
    Scope term = ready.get().scope();
    scope.spawn("term", () -> endWith(term));
    new Exchange(ready.get().term(), scope, link).serve(hello);
  }

  private synchronized Optional<Open> awaitOpen() throws InterruptedException {
    if (open.isEmpty()) {
      TimeUnit.NANOSECONDS.timedWait(this, Link.REPEAT_NANOS);
    }
    return open;
  }

  private static void endWith(Scope term) throws IOException {
    try {
      term.join();
    } catch (Exception e) {
      throw new IOException("the gate's term is over", e);
    }
  }
}
