package tidemark.lab.driver;

import tidemark.core.log.Lsn;

/**
 * When a batch wrote its first row and when it had committed, in wall-clock microseconds.
 *
 * @param flushed the end of the WAL just after the commit
 */
public record CommittedBatch(long beganMicros, long committedMicros, Lsn flushed) {}
