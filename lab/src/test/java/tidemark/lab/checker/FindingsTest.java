package tidemark.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class FindingsTest {
  @Test
  void onlyAReadThatBeganAfterAnotherHadEndedMustCoverIt() {
    Findings findings = new Findings();
    Lsn floorOfASlowRead = findings.highest();
    findings.answered(new Lsn(20), findings.highest(), 0);
    findings.answered(new Lsn(10), floorOfASlowRead, 0);
    assertThat(findings.report().violations()).isZero();

    findings.answered(new Lsn(19), findings.highest(), 0);
    assertThat(findings.report().violations()).isOne();
  }
}
