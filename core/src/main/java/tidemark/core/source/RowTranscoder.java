package tidemark.core.source;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Closure;

/** Converts the values of a change to UTF-8. */
record RowTranscoder(SourceEncoding encoding) {

  /** The change in UTF-8, or else an {@link Event.Undecodable} in its place. */
  Event convert(Event.Row change, Lsn at) {
    Optional<Tuple> row = convert(change.row());
    Optional<Event> converted;
    if (change instanceof Event.Update update) {
      Optional<Tuple> before = update.before().flatMap(this::convert);
      converted =
          row.filter(unused -> before.isPresent() == update.before().isPresent())
              .map(after -> new Event.Update(update.context(), update.table(), at, before, after));
    } else if (change instanceof Event.Insert) {
      converted = row.map(added -> new Event.Insert(change.context(), change.table(), added));
    } else {
      converted = row.map(gone -> new Event.Delete(change.context(), change.table(), gone));
    }
    return converted.orElseGet(
        () ->
            new Event.Undecodable(
                change.context(), change.table(), Closure.Cause.UNDECODABLE_VALUE));
  }

  private Optional<Tuple> convert(Tuple row) {
    Map<Integer, byte[]> converted = new HashMap<>();
    for (int column = 0; column < row.columns(); column++) {
      if (row.hasValue(column) && !isAscii(row.array(), row.from(column), row.to(column))) {
        Optional<byte[]> value = encoding.toUtf8(row.array(), row.from(column), row.to(column));
        if (value.isEmpty()) {
          return Optional.empty();
        }
        converted.put(column, value.get());
      }
    }
    return Optional.of(converted.isEmpty() ? row : row.withValues(converted));
  }

  private static boolean isAscii(byte[] bytes, int from, int to) {
    for (int i = from; i < to; i++) {
      if (bytes[i] < 0) {
        return false;
      }
    }
    return true;
  }
}
