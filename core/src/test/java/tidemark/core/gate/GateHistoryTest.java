package tidemark.core.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class GateHistoryTest {
  private static final MaxSkew ONE_SECOND = MaxSkew.ofMicros(1_000_000);

  @Test
  void commitsWhoseTimesStandStillAreBoundedByTheirArrival() {
    GateHistory history = new GateHistory(ONE_SECOND);
    for (int commit = 1; commit <= 500; commit++) {
      history.record(at(commit, 2L * commit), millis(10L * commit));
    }
    for (int consistent = 0; consistent < 400; consistent++) {
      assertThat(history.limit(new Lsn(consistent)).bits() - consistent).isBetween(70L, 105L);
    }
  }

  @Test
  void aQuietTimeIsPassedInOneStep() {
    GateHistory history = new GateHistory(ONE_SECOND);
    history.record(at(10, 2), 0);
    for (int keepalive = 1; keepalive <= 50; keepalive++) {
      history.record(at(10L + keepalive, 2), millis(1000L * keepalive));
    }
    history.record(at(100, 4), millis(60_000));

    assertThat(history.limit(Lsn.ZERO)).isEqualTo(new Lsn(60));
    assertThat(history.limit(new Lsn(60))).isEqualTo(new Lsn(100));
  }

  @Test
  void noSkewAtAllStillLetsTheNextCommitPass() {
    GateHistory history = new GateHistory(MaxSkew.ofMicros(0));
    history.record(at(10, 2), 1);
    history.record(at(20, 4), 2);

    assertThat(history.limit(new Lsn(9))).isEqualTo(new Lsn(10));
    assertThat(history.limit(new Lsn(10))).isEqualTo(new Lsn(20));
  }

  @Test
  void aSkewInWalIsLeftAlone() {
    GateHistory history = new GateHistory(MaxSkew.ofBytes(100));
    history.record(at(10, 2), 0);

    assertThat(history.limit(Lsn.ZERO)).isEqualTo(Lsn.MAX);
  }

  private static TimedLsn at(long lsn, long micros) {
    return new TimedLsn(new Lsn(lsn), micros);
  }

  private static long millis(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
