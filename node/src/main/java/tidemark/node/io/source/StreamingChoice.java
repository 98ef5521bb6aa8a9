package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.source.StreamDoubts;
import tidemark.node.base.postgres.Database;

/**
 * Decides whether a walsender streams open transactions. PostgreSQL can fail on one that has rolled
 * back DDL, or leave its rows out; see {@link StreamDoubts}. At the commit it knows better.
 */
final class StreamingChoice {
  private static final Logger LOG = LoggerFactory.getLogger(StreamingChoice.class);

  private boolean hasFailed;
  private Lsn resumesAt = Lsn.ZERO;

  /** Takes the error with which the source has ended a walsender that streamed. */
  synchronized void failed(SQLException error) {
    if (!Database.isUnavailable(error)) {
      LOG.info(
          "the source has failed to stream its WAL, so it will send that part at each commit: {}",
          Database.firstLine(error));
      hasFailed = true;
    }
  }

  /** Returns the failure that ends the stream before this transaction's commit. */
  synchronized Source.StartAgain distrust(Lsn commit, String why) {
    hasFailed = true;
    return new Source.StartAgain(
        "the transaction at %s is read again without streaming, because %s".formatted(commit, why));
  }

  /**
   * How far a walsender that starts at {@code from} has to read without streaming; empty if it may
   * stream. The source's WAL ends at {@code flushed}, which is beyond any failure.
   */
  synchronized Optional<Lsn> unstreamedUpTo(Lsn from, Lsn flushed) {
    resumesAt = hasFailed ? flushed : resumesAt.min(flushed);
    hasFailed = false;
    return from.covers(resumesAt) ? Optional.empty() : Optional.of(resumesAt);
  }
}
