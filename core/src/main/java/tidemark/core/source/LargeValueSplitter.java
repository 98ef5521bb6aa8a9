package tidemark.core.source;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Tuple;
import tidemark.core.log.ValueFragment;

/**
 * Turns a change with large values into their fragments, and then the change with references. The
 * fragments are cut one at a time, so the source's message is the only whole copy in memory.
 */
public final class LargeValueSplitter implements Iterator<WalEvent> {
  private record Found(LargeValue value, Tuple row, int column) {}

  private final Deque<Found> unsent = new ArrayDeque<>();
  private final Set<LargeValue> seen = new HashSet<>();
  private final Set<LargeValue> inNewRow = new HashSet<>();
  private final WalEvent.Row change;
  private int offset;
  private boolean done;

  public LargeValueSplitter(WalEvent.Row whole) {
    Tuple row = withReferences(whole.row());
    if (whole instanceof WalEvent.Update update) {
      Optional<Tuple> before = update.before().map(this::withReferences);
      row =
          before
              .filter(old -> old.columns() == whole.row().columns())
              .map(row::filledFrom)
              .orElse(row);
      change = new WalEvent.Update(update.context(), update.table(), update.at(), before, row);
    } else if (whole instanceof WalEvent.Insert) {
      change = new WalEvent.Insert(whole.context(), whole.table(), row);
    } else {
      change = new WalEvent.Delete(whole.context(), whole.table(), row);
      return;
    }
    inNewRow.addAll(row.largeValues());
  }

  /** Whether what is left of each of the change's rows, without its large values, is this short. */
  public static boolean shrinksTo(WalEvent.Row change, long bytes) {
    Optional<Tuple> before =
        change instanceof WalEvent.Update update ? update.before() : Optional.empty();
    return change.row().smallValueBytes() <= bytes
        && before.map(Tuple::smallValueBytes).orElse(0L) <= bytes;
  }

  private Tuple withReferences(Tuple row) {
    Map<Integer, LargeValue> references = new HashMap<>();
    for (int column = 0; column < row.columns(); column++) {
      if (row.hasValue(column) && row.to(column) - row.from(column) >= LargeValue.MIN_BYTES) {
        LargeValue value = LargeValue.of(row, column);
        references.put(column, value);
        if (seen.add(value)) {
          unsent.add(new Found(value, row, column));
        }
      }
    }
    return row.referringTo(references);
  }

  @Override
  public boolean hasNext() {
    return !done;
  }

  @Override
  public WalEvent next() {
    if (done) {
      throw new NoSuchElementException();
    }
    if (unsent.isEmpty()) {
      done = true;
      return change;
    }
    Found found = unsent.getFirst();
    int from = found.row().from(found.column()) + offset;
    int to = Math.min(from + ValueFragment.MAX_BYTES, found.row().to(found.column()));
    ValueFragment fragment =
        new ValueFragment(
            found.value().name(), offset, Arrays.copyOfRange(found.row().array(), from, to));
    offset += to - from;
    if (offset == found.value().length()) {
      unsent.removeFirst();
      offset = 0;
    }
    return new WalEvent.Ahead(change, !inNewRow.contains(found.value()), fragment);
  }
}
