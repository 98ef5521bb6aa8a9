package tidemark.core.routing;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The queues that one of {@code count} captures writes: the channels are dealt out to the captures
 * in turn, and each has a queue of manifests besides. Those are numbered on from the last channel.
 *
 * @param all the number of channels of all captures together
 */
public record CapturePartition(int number, int count, int all) {
  /** That of a capture that is the only one. */
  public static CapturePartition whole(int channels) {
    return new CapturePartition(0, 1, channels);
  }

  public boolean holds(int channel) {
    return channel % count == number;
  }

  /** How many channels it has. */
  public int size() {
    return (all - number + count - 1) / count;
  }

  public List<Integer> channels() {
    return IntStream.range(0, size()).map(this::queue).boxed().toList();
  }

  public int manifests() {
    return all + number;
  }

  /** Its channels come first, and then its manifests. */
  public int queue(int index) {
    return index == size() ? manifests() : index * count + number;
  }

  /** The inverse of {@link #queue}. */
  public int indexOf(int queue) {
    return queue >= all ? size() : queue / count;
  }

  /** Numbers the attempts so that no two captures have the same, and each tells its share. */
  public long attempt(long epoch) {
    return epoch * count + number;
  }

  public boolean hasMade(long attempt) {
    return attempt % count == number;
  }
}
