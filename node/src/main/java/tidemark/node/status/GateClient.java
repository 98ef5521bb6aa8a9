package tidemark.node.status;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import tidemark.core.log.VersionException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;

/** Only the gate's leader answers a command, so all nodes that could be it are asked at once. */
final class GateClient {
  /** Fails unless the node leads. */
  @FunctionalInterface
  interface Question<T> {
    T ask(NodeConfig gate) throws IOException;
  }

  private GateClient() {}

  static <T> Optional<T> askLeader(Config config, Question<T> question)
      throws InterruptedException {
    return askLeader(config.membersWith(NodeConfig.Role.GATE), question);
  }

  /** The same among the candidates for another role. */
  static <T> Optional<T> askLeader(List<NodeConfig> candidates, Question<T> question)
      throws InterruptedException {
    AtomicReference<VersionException> mismatch = new AtomicReference<>();
    List<Callable<T>> calls = new ArrayList<>();
    for (NodeConfig gate : candidates) {
      calls.add(
          () -> {
            try {
              return question.ask(gate);
            } catch (VersionException e) {
              mismatch.set(e);
              throw e;
            }
          });
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      return Optional.of(threads.invokeAny(calls));
    } catch (ExecutionException e) {
      if (mismatch.get() != null) {
        throw mismatch.get(); // It would be wrong to say that nothing is running.
      }
      return Optional.empty();
    } finally {
      threads.shutdownNow();
    }
  }
}
