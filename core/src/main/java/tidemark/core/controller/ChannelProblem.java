package tidemark.core.controller;

/** Why a channel is not moving. Decisions use the {@code kind}; the reason is for people. */
public record ChannelProblem(int channel, Kind kind, String reason) {
  /** The reason of a channel that nothing blocks. */
  public static final String SLOW_BATCH = "the replica is slow to apply the channel's batch";

  public enum Kind {
    OTHER,

    /** It has waited for seconds for a row that a key update moves from another channel. */
    AWAITS_HANDOVER,

    /** It holds up all channels, and is only reported by the one that makes the change. */
    SCHEMA_CHANGE,
    /** The rest of the part that it is amid was lost with the queues. */
    PART_LOST
  }
}
