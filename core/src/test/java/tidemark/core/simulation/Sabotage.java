package tidemark.core.simulation;

/** A rule that the simulated nodes can be made to break, to show that breaking it is noticed. */
enum Sabotage {
  NONE,
  /** Each channel is cleared up to its own mark. */
  NO_GATE,
  /** A queue acknowledges a frame that it has not synced. */
  MARK_BEFORE_SYNC,
  /** A queue goes on taking frames from a capture attempt that was replaced. */
  NO_QUEUE_FENCE,
  /** The replica commits a batch without comparing the progress row. */
  NO_WORKER_FENCE,
  /** A revision is made as soon as one channel has come to its barrier. */
  NO_MEETING,
  /** A batch is written ahead of those before it, whatever rows they share. */
  WRITE_AHEAD_BLINDLY,
  /** The consistent LSN is the highest reach. */
  PUBLISH_HIGHEST,
  /** The replica publishes what the workers have said, without looking. */
  PUBLISH_ON_TRUST,
  /** Publishing does not wait for the replica's disk. */
  PUBLISH_BEFORE_SYNC,
  /** Workers are given no limit. */
  NO_SKEW_LIMIT,
  /** Capture reads on while it is throttled. */
  NO_THROTTLE,
  /** Nothing is published, and so no cursor becomes durable, unless the consistent LSN can move. */
  PUBLISH_ONLY_WHEN_DUE
}
