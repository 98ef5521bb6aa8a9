package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class HandoverPolicyTest {
  private final HandoverPolicy policy = new HandoverPolicy();

  @Test
  void thePauseDoublesUpToALimitAndIsForgottenAfterAStableRun() {
    assertThat(pauseAt(0)).isEqualTo(Duration.ZERO);
    policy.gaveUp("refused", Lsn.ZERO, new Lsn(100), 0);
    assertThat(pauseAt(0)).isEqualTo(HandoverPolicy.FIRST_PAUSE);
    policy.tookOver(Lsn.ZERO, 0);
    policy.gaveUp("a doubt", Lsn.ZERO, new Lsn(100), 1);
    assertThat(pauseAt(1)).isEqualTo(HandoverPolicy.FIRST_PAUSE.multipliedBy(2));
    for (int i = 0; i < 100; i++) {
      policy.gaveUp("refused", Lsn.ZERO, new Lsn(100), 1);
    }
    assertThat(pauseAt(1)).isEqualTo(HandoverPolicy.LONGEST_PAUSE);
    assertThat(policy.status().fallbacks()).isEqualTo(1);
    assertThat(policy.status().reason()).contains("refused");

    policy.tookOver(Lsn.ZERO, 0);
    long later = HandoverPolicy.STABLE_RUN.toNanos();
    policy.gaveUp("a doubt", Lsn.ZERO, new Lsn(100), later);
    assertThat(pauseAt(later)).isEqualTo(HandoverPolicy.FIRST_PAUSE);
  }

  @Test
  void theWalsenderIsLeftToPassUndecodableWal() {
    HandoverPolicy.Candidate ready = new HandoverPolicy.Candidate(Lsn.ZERO, Lsn.MAX, true);
    policy.tookOver(Lsn.ZERO, 0);
    policy.gaveUp("a doubt", new Lsn(500), new Lsn(100), 0);
    assertThat(policy.shouldTakeOver(new Lsn(499), ready)).isFalse();
    assertThat(policy.shouldTakeOver(new Lsn(500), ready)).isTrue();
  }

  @Test
  void aRunWithoutProgressIsNotStableAndTheWalsenderMustMakeSome() {
    long later = HandoverPolicy.STABLE_RUN.toNanos();
    for (int run = 0; run < 2; run++) {
      policy.tookOver(new Lsn(100), 0);
      policy.gaveUp("a doubt below the start", new Lsn(50), new Lsn(100), later);
    }
    assertThat(policy.walsenderStarted(later))
        .contains(
            new HandoverPolicy.NextTry(
                HandoverPolicy.FIRST_PAUSE.multipliedBy(2), new Lsn(101), Optional.empty()));
  }

  @Test
  void aFailedAuditIsFinal() {
    policy.tookOver(Lsn.ZERO, 0);
    policy.turnOff("a difference");
    policy.gaveUp("a doubt", Lsn.ZERO, new Lsn(100), 0);
    assertThat(policy.walsenderStarted(Long.MAX_VALUE)).isEmpty();
    HandoverPolicy.Candidate ready = new HandoverPolicy.Candidate(Lsn.ZERO, Lsn.MAX, false);
    assertThat(policy.shouldTakeOver(Lsn.ZERO, ready)).isFalse();
    assertThat(policy.status().decoder()).isEqualTo(DecoderStatus.LOGICAL);
    assertThat(policy.status().mismatch()).isEqualTo("a difference");
  }

  private Duration pauseAt(long nowNanos) {
    return policy.walsenderStarted(nowNanos).orElseThrow().pause();
  }
}
