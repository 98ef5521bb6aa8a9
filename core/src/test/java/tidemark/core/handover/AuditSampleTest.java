package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class AuditSampleTest {
  private final AuditSample ours = new AuditSample(new Lsn(100));
  private final AuditSample theirs = new AuditSample(new Lsn(100));

  @Test
  void emptyTransactionsAndThoseBeyondTheSampleDoNotCount() {
    commit(ours, 200, "ab");
    commit(ours, 300, "");
    ours.add(Events.insert(9, 1, 'x'));
    commit(theirs, 200, "ab");
    commit(theirs, 400, "c");
    assertThat(ours.compareWith(theirs)).isEmpty();
  }

  @Test
  void aWrongRowNamesOnlyItsTable() {
    commit(ours, 200, "abc");
    commit(theirs, 200, "aXc");
    assertThat(ours.compareWith(theirs))
        .contains(new AuditSample.Difference(new Lsn(200), Set.of(2)));
  }

  @Test
  void aMissingTransactionNamesAllItsTables() {
    commit(ours, 300, "a");
    commit(theirs, 200, "ab");
    commit(theirs, 300, "a");
    assertThat(ours.compareWith(theirs))
        .contains(new AuditSample.Difference(new Lsn(200), Set.of(1, 2)));
  }

  @Test
  void aTransactionThatWasRolledBackAndSentAgainCountsOnce() {
    ours.add(Events.insert(9, 1, 'a'));
    ours.add(Events.abort(9));
    commit(ours, 200, "a");
    commit(theirs, 200, "a");

    assertThat(ours.compareWith(theirs)).isEmpty();
  }

  /** The first value goes into table 1, and so on. */
  private static void commit(AuditSample sample, long lsn, String values) {

    for (int i = 0; i < values.length(); i++) {
      sample.add(Events.insert(9, i + 1, values.charAt(i)));
    }
    sample.add(Events.commit(9, lsn));
  }
}
