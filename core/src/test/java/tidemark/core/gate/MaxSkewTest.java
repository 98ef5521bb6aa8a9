package tidemark.core.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class MaxSkewTest {
  @Test
  void onlyASiteThatIsBehindACopyHoldsItBack() {
    MaxSkew skew = new MaxSkew(10, 5);
    assertThat(skew.limit(at(100, 50), at(90, 30))).isEqualTo(at(100, 35));
    assertThat(skew.limit(at(100, 50), at(120, 30))).isEqualTo(at(110, 55));
  }

  private static TimedLsn at(long lsn, long micros) {
    return new TimedLsn(new Lsn(lsn), micros);
  }
}
