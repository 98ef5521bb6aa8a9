package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.handover.CommitDigests.Commit;
import tidemark.core.log.Lsn;
import tidemark.core.source.PgOutput;
import tidemark.core.source.WalEvent;

class CommitDigestsTest {
  private static final int XID = 9;

  @Test
  void aWrongRowNamesOnlyItsTable() {
    assertThat(commit("abc").differenceFrom(commit("abc"))).isEmpty();
    assertThat(commit("abc").differenceFrom(commit("aXc"))).contains(Set.of(2));
  }

  @Test
  void aMissingTransactionNamesAllItsTables() {
    assertThat(commit("ab").differenceFrom(Commit.empty(new Lsn(200)))).contains(Set.of(1, 2));
    assertThat(commit("").differenceFrom(Commit.empty(new Lsn(200)))).isEmpty();
  }

  @Test
  void aStreamedTransactionIsComparedWithoutWhatWasRolledBack() {
    CommitDigests digests = new CommitDigests(Lsn.ZERO);
    digests.start();
    stream(digests, XID, 1, 'a');
    stream(digests, XID + 1, 2, 'X');
    stream(digests, XID + 2, 3, 'X');
    digests.add(PgOutput.abort(new WalEvent.Context(XID, 1)));
    stream(digests, XID + 3, 2, 'b');

    Commit streamed = digests.add(Messages.streamCommit(XID, 200)).orElseThrow();

    assertThat(streamed).isEqualTo(commit("ab"));
  }

  @Test
  void aTransactionThatBeganBeforeTheComparisonIsLeftOut() {
    CommitDigests digests = new CommitDigests(Lsn.ZERO);
    stream(digests, XID, 1, 'a');
    digests.start();
    stream(digests, XID, 2, 'b');

    Commit partial = digests.add(Messages.streamCommit(XID, 200)).orElseThrow();

    assertThat(partial.differenceFrom(commit("ab"))).isEmpty();
  }

  private static void stream(CommitDigests digests, int subXid, int table, char value) {
    digests.add(Messages.streamStart(XID));
    digests.add(Messages.insert(OptionalInt.of(subXid), table, value));
    digests.add(Messages.streamStop());
  }

  /** The first value goes into table 1, and so on. */
  private static Commit commit(String values) {
    CommitDigests digests = new CommitDigests(Lsn.ZERO);
    digests.start();
    digests.add(Messages.begin(XID, 200));
    for (int i = 0; i < values.length(); i++) {
      digests.add(Messages.insert(OptionalInt.empty(), i + 1, values.charAt(i)));
    }
    return digests.add(Messages.commit(200)).orElseThrow();
  }
}
