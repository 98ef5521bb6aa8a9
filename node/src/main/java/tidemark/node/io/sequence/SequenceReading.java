package tidemark.node.io.sequence;

import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * Where the source's sequences stood, by their OIDs.
 *
 * @param lsn every value that a transaction up to here took is accounted for
 */
public record SequenceReading(Lsn lsn, Map<Integer, Value> values) {
  public static final SequenceReading NONE = new SequenceReading(Lsn.ZERO, Map.of());

  /** {@code pace} is how far it had moved since the reading before. */
  public record Value(long last, boolean called, double pace) {}

  public Optional<Value> of(int sequence) {
    return Optional.ofNullable(values.get(sequence));
  }
}
