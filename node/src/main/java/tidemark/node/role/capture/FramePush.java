package tidemark.node.role.capture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tidemark.core.log.Frame;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.cluster.NodeLinkServer;

/**
 * Pushes frames to the workers as they go to the queues. That saves the workers a read for each,
 * and lets them write it while the queue flushes it. This is only an optimization: frames are
 * dropped if a listener is too slow, and the worker then reads them from the queue.
 */
final class FramePush {
  /**
   * Larger frames are not pushed. They come from a backlog, and one queue read fetches many of
   * those.
   */
  private static final int LARGEST_FRAME_BYTES = 256 << 10;

  private static final int PENDING_BYTES = 2 << 20;

  private final List<Listener> listeners = new CopyOnWriteArrayList<>();

  FramePush(NodeLinkServer linkServer) {
    linkServer.route(
        Message.PushHello.class::isInstance,
        (scope, link, hello) -> serve(scope, link, (Message.PushHello) hello));
  }

  /** Takes a frame that is durable in these queues. It never waits for a listener. */
  void offer(long queues, Frame frame) {
    if (frame.sizeBytes() <= LARGEST_FRAME_BYTES) {
      for (Listener listener : listeners) {
        if (listener.queues == queues && listener.wanted.get(frame.queue())) {
          listener.add(frame);
        }
      }
    }
  }

  /** Sends what has been offered, in one message for each listener. */
  void flush() {
    listeners.forEach(Listener::flush);
  }

  private void serve(Scope scope, NodeLink link, Message.PushHello hello) throws IOException {
    Listener listener = new Listener(hello.queues());
    listeners.add(listener);
    scope.own(() -> listeners.remove(listener));
    link.expectRegularly(false);
    scope.spawn(
        "pushing frames",
        () -> {
          while (true) {
            link.send(listener.take());
            listener.due.await(Message.PushedFrames.REPEAT.toNanos());
          }
        });
    while (true) {
      BitSet wanted = new BitSet();
      link.receive(Message.WantedChannels.class).channels().forEach(wanted::set);
      listener.wanted = wanted;
    }
  }

  private static final class Listener {
    final long queues;
    final Signal due = new Signal();
    volatile BitSet wanted = new BitSet();
    private List<Frame> pending = new ArrayList<>();
    private int pendingBytes;

    Listener(long queues) {
      this.queues = queues;
    }

    synchronized void add(Frame frame) {
      if (pendingBytes < PENDING_BYTES) {
        pending.add(frame);
        pendingBytes += frame.sizeBytes();
      }
    }

    synchronized void flush() {
      if (pendingBytes > 0) {
        due.raise();
      }
    }

    synchronized Message take() {
      Message fed = new Message.PushedFrames(pending);
      pending = new ArrayList<>();
      pendingBytes = 0;
      return fed;
    }
  }
}
