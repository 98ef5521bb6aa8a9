package tidemark.core.routing;

import java.util.List;
import java.util.stream.IntStream;

/** One of {@code count} parts of a replica. Channels are assigned to them round-robin. */
public record Shard(int number, int count) {
  /** A replica that is one server. */
  public static final Shard WHOLE = new Shard(0, 1);

  public boolean holds(int channel) {
    return channel % count == number;
  }

  public List<Integer> channels(int all) {
    return IntStream.range(0, all).filter(this::holds).boxed().toList();
  }

  /** The place of one of its channels in {@link #channels}. */
  public int indexOf(int channel) {
    return channel / count;
  }
}
