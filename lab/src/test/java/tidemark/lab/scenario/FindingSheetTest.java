package tidemark.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FindingSheetTest {
  @Test
  void aGoalFailsTheRunOnlyIfItIsMissedByFar() {
    FindingSheet sheet = new FindingSheet();
    sheet.seconds("slow", 60, 5);
    sheet.millis("slow too", 60_000, 250);
    sheet.seconds("stuck", 301, 5);
    sheet.millis("stuck too", 301_000, 250);

    assertThat(sheet.findings())
        .filteredOn(Finding::failsTheRun)
        .extracting(Finding::name)
        .containsExactly("stuck", "stuck too");
  }
}
