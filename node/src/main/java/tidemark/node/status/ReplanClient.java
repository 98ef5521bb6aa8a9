package tidemark.node.status;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;

/**
 * Asks capture's leader for a replan. The request is idempotent, so any later leader is asked too.
 */
public final class ReplanClient {
  private static final Duration SILENCE = Duration.ofSeconds(15);
  private static final Duration LEADERLESS = Duration.ofSeconds(60);
  private static final long RETRY_MILLIS = 100;

  private final Config config;
  private final Message.ReplanRequest request;

  /** When a leader was last heard of. */
  private volatile long heardNanos = System.nanoTime();

  private volatile boolean hasConnected;

  public ReplanClient(Config config, Message.ReplanRequest request) {
    this.config = config;
    this.request = request;
  }

  /** Returns once the plan is in force. Fails if it is refused, or if no one leads for long. */
  public Message.ReplanAnswer await() throws InterruptedException {
    for (; System.nanoTime() - heardNanos < LEADERLESS.toNanos(); Thread.sleep(RETRY_MILLIS)) {
      Optional<Message.ReplanAnswer> answer =
          GateClient.askLeader(config.membersWith(NodeConfig.Role.CAPTURE), this::ask);
      if (answer.isPresent() && !answer.get().refusal().isEmpty()) {
        throw new ProblemException(answer.get().refusal());
      } else if (answer.isPresent()) {
        return answer.get();
      } else if (!hasConnected) {
        throw new ProblemException(
            "cannot replan",
            "No capture node answers.",
            "Tidemark has to be running. See \"tidemark status\".");
      }
    }
    throw new ProblemException(
        "capture does not answer",
        "A replan that it had decided is finished when it starts again. Any other is cancelled.",
        "See \"tidemark status\". \"tidemark plan\" shows the plan that is in force.");
  }

  private Message.ReplanAnswer ask(NodeConfig capture) throws IOException {
    try (Scope scope = new Scope()) {
      NodeLink link = NodeLink.connect(scope, config, capture);
      hasConnected = true;
      link.send(new Message.ReplanHello());
      link.receive(Message.Wait.class);
      link.expectWithin(SILENCE);
      link.send(request);
      while (true) {
        heardNanos = System.nanoTime();
        if (link.receive(Message.class) instanceof Message.ReplanAnswer answer) {
          return answer;
        }
      }
    }
  }
}
