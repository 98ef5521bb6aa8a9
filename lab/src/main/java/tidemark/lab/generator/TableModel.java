package tidemark.lab.generator;

import java.util.Arrays;
import tidemark.core.Invariant;
import tidemark.lab.generator.Changes.Operation;

/**
 * The stamp of every row in a table. A page of keys that are all absent, or all as first inserted,
 * takes no memory, so a table that only grows costs almost nothing.
 */
final class TableModel {
  static final int ABSENT = -1;

  private static final int PAGE_BITS = 12;
  private static final int PAGE = 1 << PAGE_BITS;
  private static final int[] UNTOUCHED = new int[PAGE];
  private static final int[] EMPTY = emptyPage();

  private final RowValues rows;
  private int[][] pages = new int[0][];
  private int[] present = new int[0];
  private int[] untouched = new int[0];
  private long extent;
  private long count;
  private long checksum;

  TableModel(RowValues rows) {
    this.rows = rows;
  }

  long count() {
    return count;
  }

  long checksum() {
    return checksum;
  }

  /** One more than the highest key that ever existed. */
  long extent() {
    return extent;
  }

  int stamp(long key) {
    return key < 0 || key >= extent
        ? ABSENT
        : pages[(int) (key >> PAGE_BITS)][(int) key & PAGE - 1];
  }

  void apply(Operation operation, long key, int stamp) {
    int before = stamp(key);
    Invariant.check(
        (before == ABSENT) == (operation == Operation.INSERT),
        "the log inserts only absent rows, and changes only present ones");
    int after = operation == Operation.DELETE ? ABSENT : stamp;
    int page = writablePage(key);
    pages[page][(int) key & PAGE - 1] = after;
    tally(page, key, before, -1);
    tally(page, key, after, 1);
    if (present[page] == 0) {
      pages[page] = EMPTY;
    } else if (untouched[page] == PAGE) {
      pages[page] = UNTOUCHED;
    }
  }

  private void tally(int page, long key, int stamp, int sign) {
    if (stamp != ABSENT) {
      count += sign;
      checksum += sign * rows.checksum(key, stamp);
      present[page] += sign;
      untouched[page] += stamp == 0 ? sign : 0;
    }
  }

  private int writablePage(long key) {
    int page = (int) (key >> PAGE_BITS);
    if (page >= pages.length) {
      int before = pages.length;
      pages = Arrays.copyOf(pages, 2 * page + 1);
      Arrays.fill(pages, before, pages.length, EMPTY);
      present = Arrays.copyOf(present, pages.length);
      untouched = Arrays.copyOf(untouched, pages.length);
    }
    if (pages[page] == EMPTY || pages[page] == UNTOUCHED) {
      pages[page] = pages[page].clone();
    }
    extent = Math.max(extent, key + 1);
    return page;
  }

  private static int[] emptyPage() {
    int[] page = new int[PAGE];
    Arrays.fill(page, ABSENT);
    return page;
  }
}
