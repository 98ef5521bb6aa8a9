package tidemark.core.publish;

import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * A new consistent LSN, and what the server must find in itself before it publishes that.
 *
 * @param from its consistent LSN must cover this, which vouches for the channels without a demand
 * @param demands the channels that have had parts since
 */
public record PublishProposal(Lsn from, TimedLsn to, List<Demand> demands) {
  /** Moves nothing. The commit still makes all earlier ones durable. */
  public static final PublishProposal NONE =
      new PublishProposal(Lsn.ZERO, TimedLsn.ZERO, List.of());

  /** The channel's applied position must cover this LSN. */
  public record Demand(int channel, Lsn applied) {}
}
