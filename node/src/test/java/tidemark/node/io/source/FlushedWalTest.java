package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class FlushedWalTest {
  private static final long PAGE = 8192;
  private static final long START = 1000 * PAGE;

  private final FlushedWal wal = new FlushedWal();

  @Test
  void aTornRecordDoesNotTakeBackWhatCouldBeSent() {
    assertThat(sendableAfter(START + 80)).isEqualTo(START + 80);
    assertThat(sendableAfter(START + PAGE)).isEqualTo(START + 80);
  }

  @Test
  void aFurtherFlushCompletesTheRecordThatWasTorn() {
    assertThat(sendableAfter(START)).isLessThan(START - 32 * PAGE);
    assertThat(sendableAfter(START + PAGE)).isEqualTo(START);
    assertThat(wal.mayStayTorn()).isFalse();

    assertThat(sendableAfter(START + PAGE)).isEqualTo(START);
    assertThat(wal.mayStayTorn()).isTrue();
  }

  @Test
  void anIdleSourceIsLeftAlone() {
    sendableAfter(START + 80);
    sendableAfter(START + 80);

    assertThat(wal.mayStayTorn()).isFalse();
  }

  private long sendableAfter(long flushed) {
    wal.observe(new Lsn(flushed));
    return wal.sendable().bits();
  }

  @Test
  void aFirstPositionAtTheEndOfAPageSaysNothingOfTheCommitsBelowIt() {
    sendableAfter(START);
    assertThat(wal.isGuess()).isTrue();
    sendableAfter(START);
    assertThat(wal.isGuess()).isTrue();

    sendableAfter(START + PAGE);
    assertThat(wal.isGuess()).isFalse();
    sendableAfter(START + PAGE);
    assertThat(wal.isGuess()).isFalse();
  }
}
