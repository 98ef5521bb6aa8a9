package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class HeldSchemaChangeTest {
  private final HeldSchemaChange held = new HeldSchemaChange();

  @Test
  void theTimeOnTheCopyCountsUntilTheHeadHasTheChange() {
    review(true, 10, 1, 50, 100);
    review(true, 19, 1, 60, 200);
    review(false, 19, 1, 70, 300);
    assertThat(held.sinceNanos()).hasValue(100);

    review(false, 20, 20, 80, 400);
    assertThat(held.sinceNanos()).isEmpty();
  }

  @Test
  void aLateReportDoesNotCountAgainstTheNextChange() {
    review(true, 20, 20, 30, 100);
    review(false, 30, 20, 40, 200);

    assertThat(held.sinceNanos()).isEmpty();
  }

  private void review(boolean reported, long consistent, long catalog, long gate, long nanos) {
    held.review(reported, new Lsn(consistent), new Lsn(catalog), new Lsn(gate), nanos);
  }
}
