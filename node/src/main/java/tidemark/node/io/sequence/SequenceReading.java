package tidemark.node.io.sequence;

import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * Where the source's sequences stood, by their OIDs.
 *
 * @param lsn every value that a transaction up to here took is accounted for
 * @param isWatched whether the stream marks the sequences that it lacks, unless they are newer
 */
public record SequenceReading(Lsn lsn, Map<Integer, Value> values, boolean isWatched) {
  public static final SequenceReading NONE = new SequenceReading(Lsn.ZERO, Map.of(), false);

  /**
   * One sequence.
   *
   * @param pace how far it had moved since the reading before
   * @param fellBackAt an LSN below which rows may have values beyond {@code last}; otherwise 0
   */
  public record Value(long last, boolean called, double pace, long fellBackAt) {}

  public Optional<Value> of(int sequence) {
    return Optional.ofNullable(values.get(sequence));
  }
}
