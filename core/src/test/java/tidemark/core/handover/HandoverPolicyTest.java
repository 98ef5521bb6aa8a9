package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.handover.HandoverPolicy.Candidate;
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
  void aLostConnectionNeedsNoWalsenderUnlessItKeepsHappening() {
    Lsn delivered = new Lsn(100);
    for (int loss = 0; loss < HandoverPolicy.EXCUSED_LOSSES; loss++) {
      policy.tookOver(Lsn.ZERO, 0);
      assertThat(policy.excuseLostConnection(delivered, 1)).isTrue();
      assertThat(policy.walsenderStarted(1))
          .contains(new HandoverPolicy.NextTry(Duration.ZERO, Lsn.ZERO));
    }
    assertThat(policy.status().fallbacks()).isZero();

    policy.tookOver(Lsn.ZERO, 0);
    assertThat(policy.excuseLostConnection(delivered, 1)).isFalse();
    assertThat(policy.excuseLostConnection(delivered, HandoverPolicy.STABLE_RUN.toNanos()))
        .isTrue();

    policy.turnOff("a difference");
    assertThat(policy.excuseLostConnection(delivered, 1)).isFalse();
    assertThat(policy.walsenderStarted(1)).isEmpty();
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
  void aCandidateJoinsWithoutAGapAndOnlyOnceCaptureNeedNotWaitForIt() {
    Lsn delivered = new Lsn(500);
    Lsn behind = new Lsn(499);
    Lsn beyond = new Lsn(501);

    assertThat(policy.shouldTakeOver(delivered, new Candidate(delivered, delivered, false)))
        .isTrue();
    assertThat(policy.shouldTakeOver(delivered, new Candidate(beyond, Lsn.MAX, true))).isFalse();
    assertThat(policy.shouldTakeOver(delivered, new Candidate(behind, behind, false))).isFalse();
    assertThat(policy.shouldTakeOver(delivered, new Candidate(behind, behind, true))).isTrue();
  }

  /** Each doubt lies somewhere in the WAL that the physical decoder has read, or in none of it. */
  @Test
  void underRandomDoubtsTheWalsenderGetsFurtherEachTimeAndThePhysicalDecoderReturns() {
    Random random = new Random(0);
    long now = 0;
    long delivered = 0;
    for (int run = 1; run <= 2000; run++) {
      HandoverPolicy.NextTry next = policy.walsenderStarted(now).orElseThrow();
      assertThat(next.pause()).isBetween(Duration.ZERO, HandoverPolicy.LONGEST_PAUSE);
      now += next.pause().toNanos();
      Candidate ready = new Candidate(new Lsn(delivered), Lsn.MAX, false);
      long before = delivered;
      while (!policy.shouldTakeOver(new Lsn(delivered), ready)) {
        delivered++;
      }
      assertThat(delivered).isEqualTo(next.notBefore().bits());
      assertThat(delivered).isGreaterThanOrEqualTo(run == 1 ? 0 : before + 1);

      policy.tookOver(new Lsn(delivered), now);
      delivered += random.nextInt(3) * 10L;
      now += random.nextLong(HandoverPolicy.STABLE_RUN.toNanos() * 5 / 4);
      long doubt = random.nextBoolean() ? 0 : delivered + random.nextInt(50);
      policy.gaveUp("a doubt", new Lsn(doubt), new Lsn(delivered), now);
      assertThat(policy.shouldTakeOver(new Lsn(Math.max(delivered, doubt - 1)), ready)).isFalse();
      assertThat(policy.status().fallbacks()).isEqualTo(run);
    }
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
            new HandoverPolicy.NextTry(HandoverPolicy.FIRST_PAUSE.multipliedBy(2), new Lsn(101)));
  }

  @Test
  void aSourceThatIsRuledOutLeavesItsBacklogToTheWalsenderUntilTheNextStreamFindsItFit() {
    policy.ruleOut(Optional.of("no login"));
    assertThat(policy.expectsPhysical()).isFalse();
    assertThat(policy.status().reason()).contains("no login");
    policy.ruleOut(Optional.empty());
    assertThat(policy.expectsPhysical()).isTrue();

    policy.turnOff("a difference");
    policy.ruleOut(Optional.of("no login"));
    policy.ruleOut(Optional.empty());
    assertThat(policy.walsenderStarted(0)).isEmpty();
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
