package tidemark.core.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;

/**
 * The rows of a {@link WalEvent.Rows} in one array, which the garbage collector need not search.
 */
public final class PackedRows {
  private static final int INSERT = 'I';
  private static final int UPDATE = 'U';
  private static final int UPDATE_WITH_OLD_ROW = 'O';
  private static final int DELETE = 'D';

  private PackedRows() {}

  public static void pack(WalEvent.Row row, ByteWriter out) {
    out.int32(row.table());
    if (!(row instanceof WalEvent.Update update)) {
      out.int8(row instanceof WalEvent.Insert ? INSERT : DELETE);
    } else if (update.before().isEmpty()) {
      out.int8(UPDATE).int64(update.at().bits());
    } else {
      update.before().get().writeTo(out.int8(UPDATE_WITH_OLD_ROW).int64(update.at().bits()));
    }
    row.row().writeTo(out);
  }

  static List<WalEvent.Row> unpack(WalEvent.Context context, byte[] packed) {
    List<WalEvent.Row> rows = new ArrayList<>();
    for (ByteReader in = new ByteReader("rows", packed); in.position() < packed.length; ) {
      rows.add(read(context, in.int32(), in.int8(), in));
    }
    return rows;
  }

  private static WalEvent.Row read(WalEvent.Context context, int table, int kind, ByteReader in) {
    if (kind == INSERT) {
      return new WalEvent.Insert(context, table, Tuple.read(in));
    } else if (kind == DELETE) {
      return new WalEvent.Delete(context, table, Tuple.read(in));
    }
    Lsn at = new Lsn(in.int64());
    Optional<Tuple> before = kind == UPDATE ? Optional.empty() : Optional.of(Tuple.read(in));
    return new WalEvent.Update(context, table, at, before, Tuple.read(in));
  }
}
