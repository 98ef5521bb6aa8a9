package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A session with a server. Statements run in order. One that the client has given up on may still
 * run, much later: it lay in a frozen server's socket, or the network kept trying.
 */
final class Connection extends Node {
  private final Server server;
  private final int timeoutMillis;
  private final Runnable onFailure;
  private final Network.Stream requests;
  private final Network.Stream answers;
  private final Deque<Long> deadlines = new ArrayDeque<>();
  private boolean watching;

  /** The session ends when this changes. */
  private IntSupplier generation;

  /** The generation in which the server accepted it; 0 until then, -1 once it has ended. */
  private int acceptedBy;

  Connection(Node client, Server server, int timeoutMillis, Runnable onFailure) {
    super(client);
    this.server = server;
    this.timeoutMillis = timeoutMillis;
    this.onFailure = onFailure;
    generation = server::starts;
    requests = cluster.network().new Stream(host, server.host);
    answers = cluster.network().new Stream(server.host, host);
  }

  /** For a session that the server ends at other times too, and not only when it restarts. */
  Connection endedBy(IntSupplier changes) {
    generation = changes;
    return this;
  }

  <T> void call(Supplier<T> statement, Consumer<T> then) {
    if (isAlive()) {
      deadlines.add(world.now() + timeoutMillis);
      watch();
      Runnable arrival = () -> server.processor.run(() -> execute(statement, then));
      requests.send(
          server.syncMillis == 0 ? arrival : () -> world.after(server.syncMillis, arrival));
    }
  }

  void execute(Runnable statement, Runnable then) {
    call(
        () -> {
          statement.run();
          return true;
        },
        unused -> then.run());
  }

  boolean isIdle() {
    return deadlines.isEmpty();
  }

  private <T> void execute(Supplier<T> statement, Consumer<T> then) {
    acceptedBy = acceptedBy == 0 ? generation.getAsInt() : acceptedBy;
    try {
      Server.require(server.isUp() && acceptedBy == generation.getAsInt(), "connection reset");
      Server.require(hasCurrentQueues(), "it belongs to other queues");
      T result = statement.get();
      answers.send(
          () ->
              run(
                  () -> {
                    deadlines.remove();
                    then.accept(result);
                  }));
    } catch (Server.StatementFailure e) {
      world.trace(() -> "%s refuses %s: %s".formatted(server, host, e.getMessage()));
      acceptedBy = -1;
      answers.send(() -> run(this::fail));
    }
  }

  private void watch() {
    if (!watching && !deadlines.isEmpty()) {
      watching = true;
      after(Math.max(0, deadlines.getFirst() - world.now()), this::checkDeadline);
    }
  }

  private void checkDeadline() {
    watching = false;
    if (!deadlines.isEmpty() && deadlines.getFirst() <= world.now()) {
      fail();
    } else {
      watch();
    }
  }

  private void fail() {
    kill();
    onFailure.run();
  }
}
