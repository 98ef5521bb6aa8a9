package tidemark.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

class AwaitedTablesTest {
  /** A promotion keeps the rows of these. */
  @Test
  void theOidsGoBeyondTheListedTables() {
    List<Long> oids = LongStream.rangeClosed(1, ClosedTables.MAX_LISTED + 50).boxed().toList();
    Map<Integer, ClosureReason> closures = new HashMap<>();
    ClosureReason reason = ClosureReason.of(ClosureReason.Cause.UNSEEN_DDL, "");
    oids.forEach(oid -> closures.put(oid.intValue(), reason));

    ClosedTables closed =
        ClosedTables.of(List.of(Catalog.EMPTY.withClosed(closures)), Map.of(), Optional.empty())
            .orElseThrow();

    assertThat(closed.tables()).hasSize(ClosedTables.MAX_LISTED);
    assertThat(closed.awaitedOids()).isEqualTo(oids);
  }
}
