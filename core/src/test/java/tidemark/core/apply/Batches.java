package tidemark.core.apply;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Fixtures;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/** Batches for the tests of other packages. */
public final class Batches {
  private Batches() {}

  /** One that a revocation has filled, and that has then refused a change. */
  public static Batch full() {
    Table table = Fixtures.table(1);
    Batch batch =
        new Batch(
            Catalog.EMPTY,
            Map.of(1, table),
            Map.of(),
            BatchLimit.NONE.halved(BatchLimit.MAX_HALVINGS));
    batch.revoke(
        table,
        Tuple.of(Collections.nCopies(table.columns().size(), Optional.of("1"))),
        List.of(),
        Lsn.ZERO);
    batch.admits(1);
    return batch;
  }
}
