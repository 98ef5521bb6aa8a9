package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class HandoverPolicyTest {
  private final HandoverPolicy policy = new HandoverPolicy();

  @Test
  void thePauseDoublesUpToALimitAndIsForgottenAfterAStableRun() {
    assertThat(policy.walsenderStarted(0)).contains(Duration.ZERO);
    policy.gaveUp("refused", 0);
    assertThat(policy.walsenderStarted(0)).contains(HandoverPolicy.FIRST_PAUSE);
    policy.tookOver(0);
    policy.gaveUp("a doubt", 1);
    assertThat(policy.walsenderStarted(1)).contains(HandoverPolicy.FIRST_PAUSE.multipliedBy(2));
    assertThat(policy.expectsPhysical()).isFalse();
    for (int i = 0; i < 100; i++) {
      policy.gaveUp("refused", 1);
    }
    assertThat(policy.walsenderStarted(1)).contains(HandoverPolicy.LONGEST_PAUSE);
    assertThat(policy.status().fallbacks()).isEqualTo(1);
    assertThat(policy.status().reason()).contains("refused");

    policy.tookOver(0);
    long later = HandoverPolicy.STABLE_RUN.toNanos();
    policy.gaveUp("a doubt", later);
    assertThat(policy.walsenderStarted(later)).contains(HandoverPolicy.FIRST_PAUSE);
  }

  @Test
  void aFailedAuditIsFinal() {
    policy.tookOver(0);
    policy.turnOff("a difference");
    policy.gaveUp("a doubt", 0);
    assertThat(policy.walsenderStarted(Long.MAX_VALUE)).isEmpty();
    HandoverPolicy.Candidate ready = new HandoverPolicy.Candidate(Lsn.ZERO, Lsn.MAX, false);
    assertThat(policy.shouldTakeOver(new StreamSplice(Lsn.ZERO), ready)).isFalse();
    assertThat(policy.status().decoder()).isEqualTo(DecoderStatus.LOGICAL);
    assertThat(policy.status().mismatch()).isEqualTo("a difference");
  }
}
