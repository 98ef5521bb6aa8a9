package tidemark.node.role.gate.diagnosis;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Judges from the outcomes of a reader's queries whether a server answers. The limit runs from the
 * first query that got no answer, so neither a short refusal, as in a schema change, nor a pause
 * between two queries counts against the server.
 */
final class ReaderAnswers {
  private static final long LIMIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** An older answer proves nothing, even if nobody has asked since. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();

  private OptionalLong answeredNanos = OptionalLong.empty();
  private OptionalLong unansweredSinceNanos = OptionalLong.empty();
  private Optional<String> error = Optional.empty();

  synchronized void asking(long nowNanos) {
    unansweredSinceNanos = OptionalLong.of(unansweredSinceNanos.orElse(nowNanos));
  }

  synchronized void answered(long nowNanos) {
    answeredNanos = OptionalLong.of(nowNanos);
    unansweredSinceNanos = OptionalLong.empty();
    error = Optional.empty();
  }

  synchronized void failed(String reason) {
    error = Optional.of(reason);
  }

  /** Whether queries have been failing or hanging for longer than the limit. */
  synchronized boolean isFailing(long nowNanos) {
    return nowNanos - unansweredSinceNanos.orElse(nowNanos) > LIMIT_NANOS;
  }

  /** Empty only if the server is known to answer. */
  synchronized Optional<String> problem(long nowNanos) {
    if (isFailing(nowNanos)) {
      return Optional.of(
          error.map(why -> "a reader's query fails: " + why).orElse("a reader's query hangs"));
    }
    return answeredNanos.isPresent() && nowNanos - answeredNanos.getAsLong() < EXPIRY_NANOS
        ? Optional.empty()
        : Optional.of("a reader's query has yet to be answered");
  }
}
