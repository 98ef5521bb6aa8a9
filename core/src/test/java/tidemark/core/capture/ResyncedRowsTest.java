package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.XidSnapshot;

/** Queues number 2, which were made at LSN 100. */
class ResyncedRowsTest {
  private final ResyncedRows made = new ResyncedRows(2, new Lsn(100));

  @Test
  void aResyncOfTheirOwnMustBeOnRecord() {
    assertThat(made.lack(open(2, 200))).isTrue();
    assertThat(made.with(new Lsn(200)).lack(open(2, 200))).isFalse();
  }

  @Test
  void aResyncOfLaterQueuesShowsThatTheyHaveAnOldDisk() {
    assertThat(made.lack(open(1, 100))).isFalse();
    assertThat(made.lack(open(3, 200))).isTrue();
  }

  private static SchemaChange.Open open(long queues, long rowsEnd) {
    return new SchemaChange.Open(7, 99, XidSnapshot.parse("90:90:"), queues, new Lsn(rowsEnd));
  }
}
