package tidemark.core.wal;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;
import tidemark.core.wal.tuple.RowPrinter;
import tidemark.core.wal.tuple.TableLayout;
import tidemark.core.wal.tuple.ToastValues;

/** A row change, a truncation or a logical message that waits to be sent. It is immutable. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
sealed interface Change {
  /** What the objects around its bytes take on the heap, roughly. */
  int OVERHEAD_BYTES = 96;

  /** The transaction or subtransaction that made it. */
  int xid();

  long heapBytes();

  SourceEvent print(WalEvent.Context context, RowPrinter printer);

  /**
   * A change to one row, whose tuples are as a heap record has them.
   *
   * @param before null unless the record has the old row, or its key
   * @param after null for a delete
   * @param toastBytes the size of {@code toast}, or zero if another row that shares it counts that
   */
  record Row(
      Kind kind,
      int xid,
      long at,
      TableLayout table,
      byte[] before,
      byte[] after,
      ToastValues toast,
      int toastBytes)
      implements Change {
    enum Kind {
      INSERT,
      UPDATE,
      DELETE
    }

    @Override
    public long heapBytes() {
      return (long) OVERHEAD_BYTES
          + (before == null ? 0 : before.length)
          + (after == null ? 0 : after.length)
          + toastBytes;
    }

    @Override
    public SourceEvent print(WalEvent.Context context, RowPrinter printer) {
      Lsn lsn = new Lsn(at);
      Optional<Tuple> old =
          before == null
              ? Optional.empty()
              : Optional.of(printer.old(table, before, 0, before.length));
      WalEvent event =
          switch (kind) {
            case INSERT ->
                new WalEvent.Insert(
                    context, table.oid(), printer.inserted(table, after, 0, after.length, toast));
            case UPDATE ->
                new WalEvent.Update(
                    context,
                    table.oid(),
                    lsn,
                    old,
                    printer.updated(table, after, 0, after.length, toast));
            case DELETE -> new WalEvent.Delete(context, table.oid(), old.orElseThrow());
          };
      return new SourceEvent(event, lsn);
    }
  }

  record Truncate(int xid, Lsn at, List<TableLayout> tables) implements Change {
    @Override
    public long heapBytes() {
      return OVERHEAD_BYTES * (1L + tables.size());
    }

    @Override
    public SourceEvent print(WalEvent.Context context, RowPrinter printer) {
      return new SourceEvent(
          new WalEvent.Truncate(context, at, tables.stream().map(TableLayout::oid).toList()), at);
    }
  }

  record Message(int xid, Lsn at, String prefix, String content) implements Change {
    @Override
    public long heapBytes() {
      return OVERHEAD_BYTES + 2L * prefix.length() + 2L * content.length();
    }

    /** PostgreSQL streams a message under the top-level ID, whichever savepoint wrote it. */
    @Override
    public SourceEvent print(WalEvent.Context context, RowPrinter printer) {
      return new SourceEvent(
          new WalEvent.LogicalMessage(new WalEvent.Context(context.xid(), 0), at, prefix, content),
          at);
    }
  }
}
