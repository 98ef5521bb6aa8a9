package tidemark.core.apply;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.apply.TableWrites.Version;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;

/**
 * A batch's row versions, by number. It keeps no object for a row, only its place in its frame:
 * each pause of the garbage collector copies the objects of all batches that are being written, and
 * meanwhile no connection gets work.
 */
final class PackedVersions {
  private static final int FIRST_CAPACITY = 4;

  private byte[][] arrays = new byte[FIRST_CAPACITY][];
  private int[] offsets = new int[FIRST_CAPACITY];
  private long[] froms = new long[FIRST_CAPACITY];
  private long[] tos = new long[FIRST_CAPACITY];
  private int size;

  void add(Tuple row, Lsn from, Lsn to) {
    if (size == arrays.length) {
      arrays = Arrays.copyOf(arrays, 2 * size);
      offsets = Arrays.copyOf(offsets, 2 * size);
      froms = Arrays.copyOf(froms, 2 * size);
      tos = Arrays.copyOf(tos, 2 * size);
    }
    set(size++, row, from, to);
  }

  void set(int number, Tuple row, Lsn from, Lsn to) {
    arrays[number] = row.array();
    offsets[number] = row.offset();
    froms[number] = from.bits();
    tos[number] = to.bits();
  }

  int size() {
    return size;
  }

  Tuple row(int number) {
    return Tuple.at(arrays[number], offsets[number]);
  }

  Lsn from(int number) {
    return new Lsn(froms[number]);
  }

  Lsn to(int number) {
    return new Lsn(tos[number]);
  }

  /** A view of these versions, which makes each when it is asked for. */
  List<Version> select(int[] numbers) {
    return new AbstractList<>() {
      @Override
      public Version get(int index) {
        return new Version(row(numbers[index]), from(numbers[index]), to(numbers[index]));
      }

      @Override
      public int size() {
        return numbers.length;
      }
    };
  }
}
