package tidemark.node.gate;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.node.Json;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;
import tidemark.node.cluster.Link;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.Notes;
import tidemark.node.config.Config;
import tidemark.node.config.Member;
import tidemark.node.monitor.Status;
import tidemark.node.queue.Ledgers;
import tidemark.node.security.Lobby;
import tidemark.node.setup.Setup;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/** Waits to lead the gate, and then serves its links. */
public final class GateRole {
  private static final Logger LOG = LoggerFactory.getLogger(GateRole.class);
  private static final int MAX_LINKS = 2048;
  private static final long NOTES_MILLIS = 200;

  private final Config config;
  private final Member self;
  private final Coordinator coordinator;
  private final Ledgers ledgers;
  private final Lobby lobby = new Lobby(256);
  private volatile Optional<Hub> hub = Optional.empty();
  private volatile Optional<Diagnosis> diagnosis = Optional.empty();
  private volatile Notes.Page notes = Notes.Page.BLANK;

  public GateRole(Config config, Member self, Coordinator coordinator, Ledgers ledgers) {
    this.config = config;
    this.self = self;
    this.coordinator = coordinator;
    this.ledgers = ledgers;
  }

  public void run() throws InterruptedException {
    new Retry("gate").run(this::lead);
  }

  private void lead(Scope term) throws Exception {
    Leadership leadership = coordinator.lead(term, Member.Role.GATE, self);
    hub = Optional.empty();
    diagnosis = Optional.empty();
    ServerSocket server = term.own(new ServerSocket());
    server.setReuseAddress(true);
    server.bind(self.gateAddress(), MAX_LINKS);
    term.spawn("accept", () -> accept(term, server));
    term.keep(new Retry("reading capture's notes"), scope -> keepReadingNotes());

    Setup setup = Setup.await(coordinator);
    Hub ready = new Hub(setup, config);
    Diagnosis observer = new Diagnosis(ready);
    diagnosis = Optional.of(observer);
    hub = Optional.of(ready);
    term.keep(new Retry("placing channels"), scope -> ready.placer().run(leadership::nextEpoch));
    Term shared = new Term(config, coordinator, ledgers, leadership, ready);
    for (SiteState site : ready.sites()) {
      site.copies().forEach(copy -> new CopyKeeper(shared, site, copy).start(term));
      site.copies().forEach(copy -> new CopyBuilder(shared, site, copy).start(term));
      if (!site.site().heads().isEmpty()) {
        new HeadKeeper(shared, site).start(term);
      }
    }
    term.spawn("diagnosis", observer::keepObserving);
    term.join();
  }

  private void keepReadingNotes() throws Exception {
    while (true) {
      notes = Notes.read(coordinator);
      Thread.sleep(NOTES_MILLIS);
    }
  }

  private void accept(Scope term, ServerSocket server) throws IOException, InterruptedException {
    Semaphore room = new Semaphore(MAX_LINKS);
    while (true) {
      room.acquire();
      Socket socket = server.accept();
      lobby.enter(socket);
      term.spawn(
          "link",
          () -> {
            try (Scope scope = new Scope()) {
              scope.own(socket);
              scope.runAll("link", 1, List.of(() -> serve(scope, socket)));
            } catch (IOException | ProblemException e) {
              LOG.debug("a link has ended", e); // A node reconnects; a stranger is turned away.
            } finally {
              lobby.leave(socket);
              room.release();
            }
          });
    }
  }

  private void serve(Scope scope, Socket socket) throws Exception {
    Link link = Link.accept(socket);
    Message hello = link.receiveHello();
    lobby.leave(socket);
    if (hello instanceof Message.StatusRequest) {
      Status status =
          diagnosis
              .map(ready -> ready.status(notes))
              .orElseGet(() -> Status.preparing(notes.obstacle()));
      link.send(new Message.StatusAnswer(Json.write(status)));
      return;
    }
    // The peer has seen the set-up, so we are about to.
    while (hub.isEmpty()) {
      Thread.sleep(10);
    }
    Hub ready = hub.orElseThrow();
    if (hello instanceof Message.CaptureHello capture
        && capture.queues() == ready.setup().queues()) {
      scope.spawn("durable", () -> link.keepSending(ready.captureJoined(), ready::durable));
      while (true) {
        ready.marks(capture, link.receive(Message.Marks.class));
      }
    } else if (hello instanceof Message.ApplyHello apply
        && apply.queues() == ready.setup().queues()) {
      Placer.Seat seat = scope.own(ready.placer().join(apply.node()));
      scope.spawn(
          "cleared",
          () -> link.keepSending(seat.changed(), () -> ready.clearances(seat.placements())));
      while (true) {
        Message.Reaches reaches = link.receive(Message.Reaches.class);
        ready.reaches(seat.placements(), reaches);
      }
    }
  }
}
