package tidemark.lab.bench;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * What a trial is to do.
 *
 * @param length of the lag phase, after its warm-up
 * @param backlog transactions for each phase that drains
 * @param beforeBacklog transactions to make up before the backlog, if the lag phase has left fewer;
 *     that way every replicator drains the very same ones
 * @param batch whether the lag phase has the nightly batch
 * @param killCapture how far into the lag phase
 * @param catchUp how long the replica may take to catch up, each time that it is waited for
 * @param where whether to find where the time of each phase goes
 * @param sourceCores the cores that a PostgreSQL source has to itself under load; 0 if it shares
 *     all
 */
record Phases(
    Set<Phase> wanted,
    Duration warmUp,
    Duration length,
    long backlog,
    long beforeBacklog,
    Optional<BackgroundActivity.Plan> company,
    HeavyReports.Plan reports,
    boolean batch,
    Optional<Duration> killCapture,
    Duration catchUp,
    boolean where,
    int sourceCores) {
  enum Phase {
    LAG,
    DRAIN,
    DECODE,
    CAPTURE,
    QUEUED,
    SOURCE,
    COPY
  }
}
