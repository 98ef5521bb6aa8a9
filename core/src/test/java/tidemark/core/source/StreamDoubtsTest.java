package tidemark.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class StreamDoubtsTest {
  private static final int START = 1000;
  private static final int PLAIN = 48;

  private final StreamDoubts doubts = new StreamDoubts(new Lsn(START), 8192);

  @Test
  void aPlainBatchIsTrustedBesideOneThatRollsBackASavepoint() {
    block(7, START);
    block(8, START);
    doubts.follow(PgOutput.abort(new WalEvent.Context(8, 2)));
    assertThat(isDoubted(7, PLAIN)).isFalse();
    assertThat(isDoubted(8, PLAIN)).isTrue();
  }

  @Test
  void aCommitRecordWithRoomForAnInvalidationIsDoubted() {
    block(7, START);
    assertThat(isDoubted(7, PLAIN + 24)).isTrue();
    assertThat(doubts.follow(message('C', 0, ByteBuffer.allocate(25)))).isFalse();
    assertThat(doubts.isDoubtedCommit()).isFalse();
  }

  /** The record has 46 + 4 + 12,000 bytes, a longer header, and one of a page. */
  @Test
  void savepointsThatAreKeptAreNoReason() {
    for (int more : new int[] {0, 16}) {
      doubts.follow(message('S', START, ByteBuffer.allocate(5).putInt(7)));
      for (int i = 0; i < 6000; i++) {
        doubts.follow(message('I', START, ByteBuffer.allocate(4).putInt(8 + i / 2)));
      }
      doubts.follow(message('E', START, ByteBuffer.allocate(0)));
      assertThat(isDoubted(7, 12_080 + more)).isEqualTo(more > 0);
    }
  }

  @Test
  void aTransactionThatBeganBeforeTheStreamIsDoubted() {
    block(7, START - 1);
    block(7, START + 1);
    assertThat(isDoubted(7, PLAIN)).isTrue();
  }

  private void block(int xid, long lsn) {
    assertThat(doubts.follow(message('S', lsn, ByteBuffer.allocate(5).putInt(xid)))).isTrue();
    assertThat(doubts.follow(message('I', lsn, ByteBuffer.allocate(4).putInt(xid)))).isTrue();
    assertThat(doubts.follow(message('E', lsn, ByteBuffer.allocate(0)))).isTrue();
  }

  private boolean isDoubted(int xid, int recordBytes) {
    ByteBuffer body = ByteBuffer.allocate(29).putInt(xid).put((byte) 0);
    doubts.follow(message('c', 0, body.putLong(2 * START).putLong(2 * START + recordBytes)));
    return doubts.isDoubtedCommit();
  }

  private static byte[] message(char tag, long lsn, ByteBuffer body) {
    ByteBuffer data = ByteBuffer.allocate(1 + body.capacity()).put((byte) tag).put(body.clear());
    return PgOutput.asSent(lsn, data.flip());
  }
}
