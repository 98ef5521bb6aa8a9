package tidemark.node.io.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/**
 * Keeps a link to every node that could be the gate. Spare gates keep their links idle, so a new
 * gate has its links the moment it takes over, and no node has to look it up in ZooKeeper.
 */
public final class GateLinks {
  /** The exchange of messages with the gate that has the highest term, until that link fails. */
  @FunctionalInterface
  public interface Conversation {
    void run(Scope scope, NodeLink link, Message.Welcome welcome) throws Exception;
  }

  /**
   * A busy node is slow to check who has connected, and each caller that gives up slows it more.
   */
  private static final Duration ADMISSION = Duration.ofSeconds(10);

  private record Chosen(Scope scope, int term) {}

  private final Message hello;
  private final Conversation talk;
  private final Semaphore conversationPermit = new Semaphore(1);
  private Optional<Chosen> chosen = Optional.empty();

  /** Only one {@link Conversation} runs at a time. */
  public GateLinks(Message hello, Conversation talk) {
    this.hello = hello;
    this.talk = talk;
  }

  /** {@code who} opens each line in the log. */
  public void keep(Scope parent, LiveConfig live, String who) {
    live.keepRunning(
        parent,
        now -> now.membersWith(NodeConfig.Role.GATE),
        (scope, now) -> callAll(scope, now, who));
  }

  private void callAll(Scope scope, Config config, String who) {
    for (NodeConfig gate : config.membersWith(NodeConfig.Role.GATE)) {
      scope.spawnWithRetry(
          new Retry("%s's link to gate %s".formatted(who, gate.name())),
          link -> call(link, config, gate));
    }
  }

  private void call(Scope scope, Config config, NodeConfig gate) throws Exception {
    NodeLink link = NodeLink.connect(scope, config, gate);
    link.send(hello);
    link.expectWithin(ADMISSION);
    Message answer = link.receive(Message.class);
    link.expectRegularly(false); // A new gate speaks up by itself.
    while (!(answer instanceof Message.Welcome welcome)) {
      answer = link.receive(Message.class);
    }
    choose(scope, welcome.term());
    conversationPermit.acquire();
    try {
      talk.run(scope, link, welcome);
    } finally {
      conversationPermit.release();
    }
  }

  private void choose(Scope scope, int term) throws IOException {
    Optional<Chosen> mine = Optional.of(new Chosen(scope, term));
    synchronized (this) {
      if (chosen.filter(other -> other.term() > term).isPresent()) {
        throw new IOException(
            "that gate is no longer the leader (its term is %d, and the current term is %d)"
                .formatted(term, chosen.get().term()));
      }
      chosen.ifPresent(old -> old.scope().fail(new IOException("another gate has taken over")));
      chosen = mine;
    }
    scope.own(() -> forget(mine));
  }

  private synchronized void forget(Optional<Chosen> ended) {
    chosen = chosen.equals(ended) ? Optional.empty() : chosen;
  }
}
