package tidemark.core.capture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import tidemark.core.log.Frame;
import tidemark.core.log.Item;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;
import tidemark.core.routing.Share;

/**
 * The sender of every channel of a share and of its manifests, and what they hold between them.
 * What is meant for another channel is dropped: another capture reads it too.
 */
final class Senders {
  private final Share share;
  private final List<Sender> channels = new ArrayList<>();
  private final Sender manifests;

  /** The channels that have had a part since the last manifest. */
  private final BitSet named = new BitSet();

  private long openBytes;

  /** {@code ends} has an offset for each channel, and then one for the manifests. */
  Senders(Share share, long attempt, List<Offset> ends, Moment resumeAt) {
    this.share = share;
    int count = share.size();
    for (int index = 0; index < count; index++) {
      channels.add(new Sender(share.queue(index), attempt, ends.get(index)));
    }
    manifests = new Sender(share.manifests(), attempt, ends.get(count));
    if (!manifests.hasSent(resumeAt)) {
      // The next manifest spans log that this attempt will not read, so it can vouch for no one.
      named.set(0, count);
    }
  }

  /** Queues a part, unless an earlier attempt did. Returns whether it was new. */
  boolean commit(int channel, Item.Part part) {
    if (!share.holds(channel)) {
      return false;
    }
    if (!manifests.hasSent(part.commit())) {
      named.set(share.indexOf(channel));
    }
    if (of(channel).hasSent(part.commit())) {
      return false;
    }
    add(channel, part);
    return true;
  }

  void add(int channel, Item item) {
    openBytes += share.holds(channel) ? of(channel).add(item) : 0;
  }

  /**
   * Frames all open items. A channel without any gets a heartbeat if {@code wantsHeartbeat} says so
   * and it has something new to tell.
   */
  void cut(Moment read, IntPredicate wantsHeartbeat, Consumer<Frame> queues) {
    for (int index = 0; index < channels.size(); index++) {
      Sender sender = channels.get(index);
      if (sender.hasItems() || (canTell(sender, read) && wantsHeartbeat.test(share.queue(index)))) {
        sender.cut(read, queues);
      }
    }
    openBytes = 0;
  }

  void cutManifest(Moment read, Consumer<Frame> queues) {
    if (canTell(manifests, read)) {
      manifests.add(new Item.Manifest(named));
      manifests.cut(read, queues);
      named.clear();
    }
  }

  private static boolean canTell(Sender sender, Moment read) {
    return !sender.hasSent(read) && !sender.isCongested();
  }

  Sender of(int queue) {
    return queue == share.manifests() ? manifests : channels.get(share.indexOf(queue));
  }

  long openBytes() {
    return openBytes;
  }
}
