package tidemark.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LsnTest {
  @Test
  void isReadAndPrintedAsPostgresqlDoes() {
    assertThat(Lsn.parse("16/B374D848").bits()).isEqualTo(0x16_B374_D848L);
    assertThat(new Lsn(0x16_0000_00A0L)).hasToString("16/A0");
  }

  @Test
  void coversItselfAndWhatLiesBelow() {
    Lsn lsn = Lsn.parse("1/0");

    assertThat(lsn.covers(lsn)).isTrue();
    assertThat(lsn.covers(Lsn.parse("0/FFFFFFFF"))).isTrue();
    assertThat(lsn.covers(Lsn.parse("1/1"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "16", "16/", "/1", "G/1", "-1/0", "1/100000000", "1/2/3"})
  void refusesTextThatIsNotAnLsn(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Lsn.parse(text));
  }
}
