package tidemark.core.routing;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The queues that one of {@code count} captures writes. The channels are assigned to the captures
 * round-robin. Each capture also has a queue of manifests, numbered after the last channel.
 *
 * @param all the number of channels of all captures together
 */
public record CapturePartition(int number, int count, int all) {
  /** The partition of a single capture that has all channels. */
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

  /** The queue at this index: the partition's channels come first, and then its manifests. */
  public int queue(int index) {
    return index == size() ? manifests() : index * count + number;
  }

  /** The inverse of {@link #queue}. */
  public int indexOf(int queue) {
    return queue >= all ? size() : queue / count;
  }

  /**
   * The fencing token of a capture attempt. It is unique among all captures and identifies the
   * partition.
   */
  public long attempt(long epoch) {
    return epoch * count + number;
  }

  public boolean hasMade(long attempt) {
    return attempt % count == number;
  }
}
