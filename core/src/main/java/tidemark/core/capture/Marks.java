package tidemark.core.capture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import tidemark.core.Invariant;
import tidemark.core.log.ByteReader;
import tidemark.core.log.Frame;
import tidemark.core.log.Item;
import tidemark.core.log.Moment;

/**
 * Each channel's mark, from durable frames only (rule 1).
 *
 * <p>A channel's own frames prove its mark. So does the chain of manifests, up to the first range
 * that names the channel and that its own frames have not reached: there the channel <em>owes</em>
 * a frame, and its mark waits for it.
 */
public final class Marks {
  /** Beyond this, debts are merged. That vouches for less, never for more. */
  private static final int MAX_DEBTS = 64;

  private record Debt(Moment from, Moment to) {}

  private final List<Moment> own;
  private final List<Deque<Debt>> debts = new ArrayList<>();
  private Moment vouched;

  /**
   * Starts from what the queues hold; the caller then replays the manifests that are left.
   *
   * @param own the mark of each channel's last frame
   * @param firstManifest where the manifests begin. Earlier ones were trimmed, which happens only
   *     below the gate, so no channel owes anything there.
   */
  public Marks(List<Moment> own, Moment firstManifest) {
    this.own = new ArrayList<>(own);
    own.forEach(mark -> debts.add(new ArrayDeque<>()));
    vouched = firstManifest;
  }

  /** Counts a frame that is durable. Each queue's frames must come in order. */
  public void durable(Frame frame) {
    if (frame.queue() == own.size()) {
      vouch(frame);
      return;
    }
    own.set(frame.queue(), frame.mark());
    Deque<Debt> owed = debts.get(frame.queue());
    while (!owed.isEmpty() && frame.mark().covers(owed.getFirst().to())) {
      owed.removeFirst();
    }
  }

  public Moment of(int channel) {
    Debt first = debts.get(channel).peekFirst();
    return own.get(channel).max(first == null ? vouched : first.from());
  }

  public Moment lowest() {
    Moment lowest = Moment.MAX;
    for (int channel = 0; channel < own.size(); channel++) {
      lowest = lowest.min(of(channel));
    }
    return lowest;
  }

  /** Whether the channel would still owe a frame after one with this mark. */
  boolean owesBeyond(int channel, Moment mark) {
    Debt last = debts.get(channel).peekLast();
    return last != null && !mark.covers(last.to());
  }

  private void vouch(Frame frame) {
    Invariant.check(frame.start().mark().equals(vouched), "manifests form a chain");
    ByteReader body = new ByteReader("a manifest", frame.body());
    if (!(Item.read(body) instanceof Item.Manifest manifest)
        || manifest.channels().length() > own.size()) {
      throw body.corrupt("it is not a list of channels");
    }
    manifest.channels().stream().forEach(channel -> owe(channel, frame.mark()));
    vouched = frame.mark();
  }

  private void owe(int channel, Moment to) {
    if (!own.get(channel).covers(to)) {
      Deque<Debt> owed = debts.get(channel);
      Moment from = owed.size() < MAX_DEBTS ? vouched : owed.removeLast().from();
      owed.addLast(new Debt(from, to));
    }
  }
}
