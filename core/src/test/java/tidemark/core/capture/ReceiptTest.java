package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class ReceiptTest {
  private static final int SLOTS = 5;
  private static final List<String> CONFIGURED = List.of("a:1/db", "b:1/db");

  /**
   * Every pair of histories of five places for a commit, that part after every place; with every
   * length of the receipt, every position of the copy, and as a shard or not. The lost commits have
   * the LSNs of the present ones or not, and earlier or later times.
   */
  @Test
  void itVouchesForNoLostCommitAndForEveryOneThatItLists() {
    int refused = 0;
    for (int ours = 0; ours < 1 << SLOTS; ours++) {
      for (int theirs = 0; theirs < 1 << SLOTS; theirs++) {
        for (int fork = 0; fork <= SLOTS; fork++) {
          for (int clock : List.of(-3, 3)) {
            List<TimedLsn> present = history(ours, ours, fork, 0);
            refused += checkAllReceipts(present, history(ours, theirs, fork, clock), fork);
          }
        }
      }
    }
    assertThat(refused).isPositive();
  }

  private static int checkAllReceipts(List<TimedLsn> present, List<TimedLsn> held, int fork) {
    int refused = 0;
    // The copy was last seen before the histories parted.
    for (int seen = 0; seen <= fork; seen++) {
      for (int listed = seen; listed <= SLOTS; listed++) {
        RecentCommits recent = new RecentCommits(SLOTS + 1);
        present.forEach(recent::add);
        TimedLsn shared = position(present, lsn(seen));
        Receipt receipt =
            stored(new Receipt(shared, recent.between(shared.lsn(), lsn(listed), 99)));
        for (long at = lsn(0).bits(); at <= lsn(SLOTS).bits(); at += 5) {
          TimedLsn published = position(held, new Lsn(at));
          TimedLsn applied =
              held.stream().filter(published::covers).reduce(TimedLsn.ZERO, TimedLsn::max);
          boolean isLost = !present.contains(applied);
          boolean isListed =
              published.equals(position(present, published.lsn()))
                  && lsn(listed).covers(published.lsn());
          // A shard without a part of the last commit has only the first.
          for (Receipt.Holdings copy :
              List.of(
                  new Receipt.Holdings(published, applied, false),
                  new Receipt.Holdings(published, applied, true),
                  new Receipt.Holdings(published, held.get(0), true))) {
            boolean vouches = receipt.vouchesFor(copy);
            if (vouches ? isLost : isListed) {
              throw new AssertionError("%s, %s, %s: %s".formatted(present, receipt, copy, vouches));
            }
            refused += vouches ? 0 : 1;
          }
        }
      }
    }
    return refused;
  }

  @Test
  void aCopyMayStandJustBeforeACommitWithItsTime() {
    Receipt receipt = new Receipt(at(10, 100), List.of(at(10, 100), at(20, 200), at(30, 300)));

    assertThat(receipt.vouchesFor(at(19, 200))).isTrue();
    assertThat(receipt.vouchesFor(at(18, 200))).isFalse();
    assertThat(receipt.vouchesFor(at(30, 200))).isFalse();
  }

  @Test
  void withTheTimeOfEarlierQueuesItGoesByItsRows() {
    Receipt ofNewQueues = new Receipt(at(10, 0), List.of(at(10, 0), at(20, 200)));
    Receipt later = new Receipt(at(10, 100), List.of(at(10, 100), at(20, 200)));

    assertThat(ofNewQueues.vouchesFor(new Receipt.Holdings(at(15, 90), at(8, 90), true))).isTrue();
    assertThat(later.vouchesFor(new Receipt.Holdings(at(25, 999), at(20, 200), false))).isTrue();
    // An unpublished commit of ours says nothing of what lies below it.
    assertThat(later.vouchesFor(new Receipt.Holdings(at(15, 150), at(20, 200), false))).isFalse();
  }

  @Test
  void theOldestCommitsAreForgotten() {
    RecentCommits recent = new RecentCommits(3);
    LongStream.rangeClosed(1, 7).forEach(i -> recent.add(at(10 * i, i)));

    assertThat(recent.between(Lsn.ZERO, Lsn.MAX, 9))
        .containsExactly(at(50, 5), at(60, 6), at(70, 7));
    assertThat(recent.between(new Lsn(65), Lsn.MAX, 1)).containsExactly(at(60, 6));
  }

  @Test
  void aCopysDuplicateOnlyAddsAndTheSourcesReplaces() {
    Receipts ours = Receipts.NONE.with("a", "a:1/db", new Receipt(at(10, 1), List.of()));
    Receipts later = ours.cleared().with("b", "b:1/db", new Receipt(at(20, 2), List.of()));

    assertThat(ours.completedBy(later).list())
        .extracting(Receipts.Stored::copy)
        .containsExactly("a", "b");
    assertThat(later.completedBy(ours)).isEqualTo(later);
    assertThat(ours.orLater(later)).isEqualTo(later);
    assertThat(ours.with("a", "a:1/db", new Receipt(at(99, 9), List.of())).list())
        .isEqualTo(ours.list());
  }

  @Test
  void aReceiptFollowsACopyThatIsRenamedOrMoved() {
    Receipts receipts = Receipts.NONE.with("a", "a:1/db", new Receipt(at(10, 1), List.of()));

    assertThat(receipts.of("b", "a:1/db", CONFIGURED)).isPresent();
    assertThat(receipts.of("a", "b:1/db", CONFIGURED)).isEmpty();
    assertThat(receipts.of("a", "c:1/db", List.of("c:1/db"))).isPresent();
  }

  @Test
  void manyLongReceiptsFitIntoOneZnode() {
    List<TimedLsn> commits =
        LongStream.range(1, Receipts.MOST_COMMITS).mapToObj(i -> at(600 * i, 40 * i)).toList();
    Receipts receipts = Receipts.NONE;
    for (int copy = 0; copy < 30; copy++) {
      receipts = receipts.with("c" + copy, "h" + copy, new Receipt(TimedLsn.ZERO, commits));
    }

    assertThat(receipts.list().get(0).receipt().commits()).isEqualTo(commits);
    assertThat(receipts.list().stream().mapToInt(it -> it.commits().length()).sum())
        .isLessThan(700_000);
  }

  /** The bits say which places have a commit: {@code before} up to the fork, then {@code after}. */
  private static List<TimedLsn> history(int before, int after, int fork, int clock) {
    List<TimedLsn> commits = new ArrayList<>(List.of(new TimedLsn(lsn(0), 100)));
    for (int place = 1; place <= SLOTS; place++) {
      boolean hasParted = place > fork;
      if (((hasParted ? after : before) >> (place - 1) & 1) == 1) {
        commits.add(new TimedLsn(lsn(place), 100 + 10L * place + (hasParted ? clock : 0)));
      }
    }
    return commits;
  }

  private static TimedLsn position(List<TimedLsn> history, Lsn lsn) {
    return new TimedLsn(
        lsn,
        history.stream()
            .filter(it -> lsn.covers(it.lsn()))
            .mapToLong(TimedLsn::micros)
            .max()
            .orElseThrow());
  }

  private static Receipt stored(Receipt receipt) {
    return Receipts.NONE.with("a", "a:1/db", receipt).list().get(0).receipt();
  }

  private static Lsn lsn(int place) {
    return new Lsn(100 + 10L * place);
  }

  private static TimedLsn at(long lsn, long micros) {
    return new TimedLsn(new Lsn(lsn), micros);
  }
}
