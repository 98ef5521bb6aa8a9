package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ProblemException;

class SlotProblemsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "cache lookup failed for type 0",
        "pg_attribute catalog is missing 1 attribute(s) for relation OID 16400",
        "invalid attribute number 4 for relation \"postings\"",
        "could not map filenumber \"base/5/16400\" to relation OID"
      })
  void aWalsenderThatMisreadsTheCatalogsGetsARemedy(String error) {
    assertThatThrownBy(
            () -> SlotProblems.checkDecodable(new SQLException("ERROR: " + error, "XX000")))
        .isInstanceOf(ProblemException.class)
        .hasMessageContainingAll("can no longer decode", error, "resync --all");
  }

  @Test
  void aFullDiskCallsForNoResync() {
    SQLException full = new SQLException("ERROR: could not write to data file", "53100");
    assertThatCode(() -> SlotProblems.checkDecodable(full)).doesNotThrowAnyException();
  }
}
