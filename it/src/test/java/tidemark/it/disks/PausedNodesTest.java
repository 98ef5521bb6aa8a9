package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Wait;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * A node that wakes from a pause may still take itself for ZooKeeper's leader, and answer with its
 * old state.
 */
@StartsEarly
class PausedNodesTest {
  /** Longer than a bookie waits between two garbage collections. */
  private static final Duration PAUSE = Duration.ofSeconds(6);

  @Test
  void noBookieRemovesTheLedgersThatWereCreatedMeanwhile() {
    try (LoadedCluster run = new LoadedCluster("3xcoordination+queue+capture+gate,apply", "64MB")) {
      run.node("apply1").pause(); // So that every frame has to come from the bookies in the end.
      for (String node : List.of("queue1", "queue2", "queue3", "queue1", "queue2", "queue3")) {
        run.awaitReleased(100);
        run.node(node).pause();
        Wait.sleep(PAUSE);
        run.node(node).resume();
      }
      run.node("apply1").kill();
      run.node("apply1").restart();
      run.awaitReplicated(300);
      run.assertNothingLost();
    }
  }

  /** Its peers are frozen, so for all that it knows they have elected another. */
  @Test
  void noZooKeeperServerAnswersAReadByItself() throws Exception {
    List<String> nodes = List.of("queue1", "queue2", "queue3");
    try (LoadedCluster run = new LoadedCluster("3xcoordination+queue,capture+gate+apply", "64MB");
        Scope scope = new Scope()) {
      ExecutorService threads = Executors.newCachedThreadPool();
      scope.own(threads::shutdownNow);
      // Each picks a server at random.
      List<ZooKeeperSession> sessions =
          Stream.generate(() -> scope.own(new ZooKeeperSession(run.config()))).limit(12).toList();
      for (String survivor : nodes) {
        List<Callable<List<String>>> reads =
            sessions.stream()
                .<Callable<List<String>>>map(each -> () -> each.children("/queues"))
                .toList();
        await()
            .atMost(LoadedCluster.TIMEOUT)
            .ignoreExceptions()
            .until(
                () -> {
                  for (Callable<List<String>> read : reads) {
                    read.call();
                  }
                  return true;
                });
        List<String> others = nodes.stream().filter(node -> !node.equals(survivor)).toList();
        others.forEach(node -> run.node(node).pause());

        assertThatThrownBy(() -> threads.invokeAny(reads, 1, TimeUnit.SECONDS))
            .isInstanceOfAny(TimeoutException.class, ExecutionException.class);

        others.forEach(node -> run.node(node).resume());
      }
    }
  }
}
