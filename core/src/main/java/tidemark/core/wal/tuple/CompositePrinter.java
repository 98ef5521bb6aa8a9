package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import java.util.List;

/** The counterpart of {@code record_out}, for the composite type with this OID. */
record CompositePrinter(int typeOid, List<ColumnLayout> fields) implements StoredType.Printer {
  @Override
  public void print(DatumReader value, Decompressor decompressor, TextBuffer out) {
    value.skip(4); // The type modifier.
    if (value.int32() != typeOid) {
      throw malformed("a composite value is not of its column's type");
    }
    value.skip(6); // The tuple's ctid.
    HeapTuple tuple = HeapTuple.read(value);
    tuple.requireAtMost(fields.size());

    out.put('(');
    boolean first = true;
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).published()) {
        if (!first) {
          out.put(',');
        }
        first = false;
        printField(tuple, i, decompressor, out);
      } else if (tuple.stores(i)) {
        tuple.data().alignFor(fields.get(i).type());
        tuple.data().takeValue(fields.get(i).type());
      }
    }
    out.put(')');
    tuple.data().expectEnd();
  }

  /** Prints nothing for a null. */
  private void printField(HeapTuple tuple, int index, Decompressor decompressor, TextBuffer out) {
    ColumnLayout field = fields.get(index);
    int start = out.size();
    if (tuple.stores(index)) {
      tuple.data().alignFor(field.type());
      field.type().printNext(tuple.data(), decompressor, out);
      QuotingRule.COMPOSITE_FIELD.apply(out, start);
    } else if (tuple.predates(index) && field.missingValue().isPresent()) {
      field.missingValue().get().print(field.type(), decompressor, out);
      QuotingRule.COMPOSITE_FIELD.apply(out, start);
    }
  }
}
