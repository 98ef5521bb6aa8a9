package tidemark.node.role.apply;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.apply.FrameCache;
import tidemark.core.log.Frame;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;

/**
 * An assignment's links to every node that could capture any of its channels. Whichever node is the
 * leader fills the frame caches.
 */
final class FramePushLinks {
  private static final Logger LOG = LoggerFactory.getLogger(FramePushLinks.class);
  private static final long PAUSE_MILLIS = 500;

  /** How soon a channel that has caught up asks for frames again. */
  private static final long BEHIND_MILLIS = 25;

  /** A channel's cache, and whether the channel has come close enough to the newest frames. */
  record Target(int id, FrameCache cache, BooleanSupplier isNearEnd) {}

  private final long queues;
  private final Map<Integer, Target> channels;
  private final Runnable pushed;

  FramePushLinks(long queues, List<Target> channels, Runnable pushed) {
    this.pushed = pushed;
    this.queues = queues;
    this.channels = channels.stream().collect(Collectors.toMap(each -> each.id(), each -> each));
  }

  void keep(Scope scope, Config config) {
    for (NodeConfig capture : config.membersWith(NodeConfig.Role.CAPTURE)) {
      if (channels.keySet().stream()
          .anyMatch(id -> id % config.captures() == config.partitionOf(capture))) {
        scope.spawn("pushed frames from " + capture.name(), () -> keepCalling(config, capture));
      }
    }
  }

  /**
   * Failures are not reported: the workers fall back on the queues, and an unreachable capture is
   * reported elsewhere.
   */
  private void keepCalling(Config config, NodeConfig capture) throws InterruptedException {
    for (; ; Thread.sleep(PAUSE_MILLIS)) {
      Set<Target> fed = ConcurrentHashMap.newKeySet();
      try (Scope scope = new Scope()) {
        scope.runInterruptibly("receiving frames", () -> listen(scope, config, capture, fed));
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        LOG.debug("no pushed frames from {}", capture.name(), e);
      } finally {
        // The queues may come back from an old disk, and then have other frames at these indexes.
        fed.forEach(channel -> channel.cache().clear());
      }
    }
  }

  private void listen(Scope scope, Config config, NodeConfig capture, Set<Target> fed)
      throws IOException {
    NodeLink link = NodeLink.connect(scope, config, capture);
    link.send(new Message.PushHello(queues));
    link.expectRegularly(false);
    scope.spawn("asking for frames", () -> keepAsking(link));
    while (true) {
      for (Frame frame : link.receive(Message.PushedFrames.class).frames()) {
        Target channel = channels.get(frame.queue());
        fed.add(channel);
        channel.cache().put(frame);
      }
      pushed.run();
    }
  }

  /** A channel that is far behind would have no room for the newest frames. */
  private void keepAsking(NodeLink link) throws IOException, InterruptedException {
    while (true) {
      List<Integer> wanted =
          channels.values().stream()
              .filter(each -> each.isNearEnd().getAsBoolean())
              .map(each -> each.id())
              .toList();
      link.send(new Message.WantedChannels(wanted));
      Thread.sleep(
          wanted.size() < channels.size() ? BEHIND_MILLIS : Message.PushedFrames.REPEAT.toMillis());
    }
  }
}
