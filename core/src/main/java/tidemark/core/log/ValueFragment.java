package tidemark.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Some bytes of a {@link LargeValue}, from {@code offset} on. They may end within a character.
 *
 * <p>It travels as a change of its own, before the row that needs it and on the same channel, and
 * so is staged, rolled back and counted like any other.
 */
public record ValueFragment(String name, int offset, byte[] bytes) {
  public static final int MAX_BYTES = 256 << 10;

  public Change asChange(Change.Kind kind, int table, int savepoint) {
    ByteWriter out = new ByteWriter(bytes.length + 128).int16(2);
    Tuple.writeValue(name.getBytes(UTF_8), out);
    Tuple.writeValue(bytes, out);
    return new Change(kind, table, savepoint, offset, Tuple.parse(out));
  }

  public static ValueFragment of(Change change) {
    Tuple row = change.row();
    if (row.columns() != 2 || !row.hasValue(0) || !row.hasValue(1)) {
      throw new CorruptException("a fragment", "The fragment lacks its name or its bytes.");
    }
    byte[] bytes = Arrays.copyOfRange(row.array(), row.from(1), row.to(1));
    return new ValueFragment(row.text(0), change.offset(), bytes);
  }
}
