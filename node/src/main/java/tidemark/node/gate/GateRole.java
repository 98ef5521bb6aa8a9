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
import tidemark.node.replica.Collector;
import tidemark.node.replica.Replica;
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
  private final Lobby lobby = new Lobby(256);
  private volatile Optional<Hub> hub = Optional.empty();
  private volatile Notes.Page notes = Notes.Page.BLANK;

  public GateRole(Config config, Member self, Coordinator coordinator) {
    this.config = config;
    this.self = self;
    this.coordinator = coordinator;
  }

  public void run() throws InterruptedException {
    new Retry("gate").run(this::lead);
  }

  private void lead(Scope term) throws Exception {
    Leadership leadership = coordinator.lead(term, Member.Role.GATE, self);
    hub = Optional.empty();
    ServerSocket server = term.own(new ServerSocket());
    server.setReuseAddress(true);
    server.bind(self.gateAddress(), MAX_LINKS);
    term.spawn("accept", () -> accept(term, server));
    term.keep(new Retry("reading capture's notes"), scope -> keepReadingNotes());

    Setup setup = Setup.await(coordinator);
    Replica replica = new Replica(config.replica(), setup.queues());
    Hub ready = new Hub(setup, config.apply());
    hub = Optional.of(ready);
    term.keep(new Retry("placing channels"), scope -> ready.placer().run(leadership));
    term.keep(
        new Retry("publishing", ready::replicaFailed),
        scope -> new Publishing(ready, leadership).run(scope, replica));
    term.keep(
        new Retry("collecting old rows"),
        scope -> new Collector(scope, replica, setup.catalog()).run());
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
          hub.map(ready -> ready.status(notes)).orElseGet(() -> Status.preparing(notes.obstacle()));
      link.send(new Message.StatusAnswer(Json.write(status)));
      return;
    }
    // The peer has seen the set-up, so we are about to.
    while (hub.isEmpty()) {
      Thread.sleep(10);
    }
    Hub ready = hub.orElseThrow();
    if (hello instanceof Message.CaptureHello capture && ready.feeds(capture.queues())) {
      scope.spawn("durable", () -> link.keepSending(ready.captureJoined(), ready::durable));
      while (true) {
        ready.marks(capture, link.receive(Message.Marks.class));
      }
    } else if (hello instanceof Message.ApplyHello apply && ready.feeds(apply.queues())) {
      Placer.Seat seat = scope.own(ready.placer().join(apply.node()));
      scope.spawn(
          "cleared", () -> link.keepSending(seat.changed(), () -> ready.cleared(seat.placement())));
      while (true) {
        ready.reached(seat.placement(), link.receive(Message.Reached.class));
      }
    }
  }
}
