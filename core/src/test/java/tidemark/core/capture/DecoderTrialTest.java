package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;

class DecoderTrialTest {
  /** The row of transaction 50, whose commit follows it. */
  private static final int ROW = 2 * 49;

  @Test
  void equalCommitsPassAlsoIfTheTrialBeginsAmidOne() {
    DecoderTrial trial = tried(physical -> physical.add(0, insert(1, "before the trial")));
    assertThat(trial.hasPassed()).isTrue();
    assertThat(trial.difference()).isEmpty();
  }

  @Test
  void aWrongRowAndAMissingOrFurtherCommitFailIt() {
    assertFailsAt(500, physical -> physical.set(ROW, insert(50, "wrong")));
    assertFailsAt(500, physical -> physical.subList(ROW, ROW + 2).clear());
    assertFailsAt(
        495,
        physical ->
            physical.addAll(ROW, List.of(insert(999, "more"), new WalEvent.Commit(999, at(495)))));
    assertFailsAt(
        500,
        physical -> {
          physical.subList(ROW, physical.size()).clear();
          physical.add(new WalEvent.Keepalive(new Lsn(500)));
        });
  }

  private static void assertFailsAt(long commit, Consumer<List<WalEvent>> fault) {
    DecoderTrial trial = tried(fault);
    assertThat(trial.hasPassed()).isFalse();
    assertThat(trial.difference()).contains(new Lsn(commit));
  }

  private static DecoderTrial tried(Consumer<List<WalEvent>> fault) {
    List<WalEvent> sent = new ArrayList<>();
    for (int xid = 1; xid <= 2 * DecoderTrial.COMMITS; xid++) {
      sent.add(insert(xid, "right"));
      sent.add(new WalEvent.Commit(xid, at(10L * xid)));
    }
    List<WalEvent> decoded = new ArrayList<>(sent);
    fault.accept(decoded);
    Iterator<WalEvent> physical = decoded.iterator();
    DecoderTrial trial = new DecoderTrial(Lsn.ZERO);
    for (WalEvent event : sent) {
      trial.fromWalsender(event);
      while (trial.awaitsPhysical()) {
        trial.fromPhysical(physical.next());
      }
    }
    return trial;
  }

  private static WalEvent insert(int xid, String value) {
    return new WalEvent.Insert(new WalEvent.Context(xid, 0), 7, row("1", value));
  }
}
