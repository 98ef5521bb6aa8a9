package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.source.WalFingerprint.KnownCommit;

class ReleaseLimitTest {
  private static final long TOMORROW = 86_400_000_000L;

  @Test
  void itFollowsTheRecordedCommitWhileNoneKeepsItsOwnTime() {
    ReleaseLimit limit = new ReleaseLimit();
    Optional<KnownCommit> fromTheFuture = Optional.of(commit(1));
    for (int recorded = 2; recorded < 10; recorded++) {
      assertThat(limit.advance(commit(recorded + 1).commit(), commit(recorded), fromTheFuture))
          .isEqualTo(commit(recorded).after());
    }
  }

  private static KnownCommit commit(int number) {
    return new KnownCommit(
        new Lsn(100L * (number - 1)), new TimedLsn(new Lsn(100L * number), TOMORROW + number), 0);
  }
}
