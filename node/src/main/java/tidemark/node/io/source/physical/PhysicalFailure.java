package tidemark.node.io.source.physical;

import java.sql.SQLException;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.node.base.postgres.Database;

/**
 * Why the physical decoder cannot go on.
 *
 * @param reason whole sentences for an operator, which never quote the WAL
 * @param lostConnection present if the source is away, or another capture has taken the slot
 */
record PhysicalFailure(String reason, Optional<SQLException> lostConnection) {
  private static final String SLOT_IN_USE = "55006";

  static PhysicalFailure because(String reason) {
    return new PhysicalFailure(reason, Optional.empty());
  }

  /** {@code activity} is the subject of a sentence, such as "Advancing the slot". */
  static PhysicalFailure of(String activity, Throwable cause) {
    if (cause instanceof UndecodableWalException doubt) {
      return because(doubt.detail());
    } else if (cause instanceof SQLException failure) {
      return new PhysicalFailure(
          "%s failed: %s".formatted(activity, Database.firstLine(failure)),
          Optional.of(failure).filter(it -> Database.isUnavailable(it) || isSlotInUse(it)));
    } else if (cause instanceof ProblemException) {
      return because("%s failed: %s".formatted(activity, cause.getMessage()));
    }
    // The exception's message could quote the WAL, so only its class and stack are logged.
    Exception withoutMessage = new IllegalStateException(cause.getClass().getName());
    withoutMessage.setStackTrace(cause.getStackTrace());
    LoggerFactory.getLogger(PhysicalFailure.class)
        .error("{}: internal error", activity, withoutMessage);
    return because("%s failed with an internal error, which is in the log.".formatted(activity));
  }

  static boolean isSlotInUse(SQLException failure) {
    return SLOT_IN_USE.equals(failure.getSQLState());
  }
}
