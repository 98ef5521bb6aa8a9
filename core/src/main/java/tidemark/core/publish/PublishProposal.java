package tidemark.core.publish;

import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * A new consistent LSN, with the conditions that the server must check before it publishes that
 * LSN.
 *
 * @param from the server's consistent LSN must be at least this, which covers the channels without
 *     a demand
 * @param demands the positions required of the channels that have had parts since {@code from}
 */
public record PublishProposal(Lsn from, TimedLsn to, List<Demand> demands) {
  /**
   * Does not move the consistent LSN. Its synchronous commit still makes all earlier commits
   * durable.
   */
  public static final PublishProposal NONE =
      new PublishProposal(Lsn.ZERO, TimedLsn.ZERO, List.of());

  /** The channel's applied position must cover this LSN. */
  public record Demand(int channel, Lsn applied) {}
}
