package tidemark.node.io.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class CaptureWarningsTest {
  private static final String CAUSE = "the source can no longer decode WAL";

  private final CaptureWarnings notes = new CaptureWarnings();

  @Test
  void whyAStreamFailedIsSaidUntilAnotherGetsFurther() {
    notes.halted("slot", new Lsn(20), CAUSE);
    notes.obstacle(CAUSE);

    notes.connected("slot", new Lsn(10));
    notes.hasRead("slot", new Lsn(20));
    assertThat(notes.obstacle()).isEqualTo(CAUSE);

    notes.hasRead("slot", new Lsn(21));
    assertThat(notes.obstacle()).isEmpty();
  }

  @Test
  void aNewSlotEndsItAtAnyLsn() {
    notes.halted("slot", new Lsn(20), CAUSE);
    notes.obstacle("creating the slot");
    notes.connected("next", new Lsn(10));

    assertThat(notes.obstacle()).isEmpty();
  }

  @Test
  void gettingFurtherLeavesALaterObstacle() {
    notes.halted("slot", new Lsn(20), CAUSE);
    notes.obstacle("a row is too large");
    notes.hasRead("slot", new Lsn(21));

    assertThat(notes.obstacle()).isEqualTo("a row is too large");
  }
}
