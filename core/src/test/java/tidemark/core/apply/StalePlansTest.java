package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.schema.Table;

class StalePlansTest {
  private final StalePlans plans = new StalePlans();
  private final Map<Integer, Table> catalog = new HashMap<>();

  @Test
  void oneChangeOfManyTablesCountsForEach() {
    write(30);
    plans.catalogChanged(1, catalog);
    assertThat(plans.areTooMany()).isFalse();
    plans.catalogChanged(2, Map.of());
    assertThat(plans.areTooMany()).isTrue();
  }

  @Test
  void aSessionWithManyTablesLastsForAsManyChanges() {
    write(100);
    for (int changes = 0; changes < 100; changes++) {
      assertThat(plans.areTooMany()).isFalse();
      plans.catalogChanged(changes, catalog);
    }
    assertThat(plans.areTooMany()).isTrue();
  }

  @Test
  void manyChangesInOneBatchCountForEach() {
    write(1);
    plans.catalogChanged(500, catalog);
    assertThat(plans.areTooMany()).isFalse();
    plans.catalogChanged(580, catalog);
    assertThat(plans.areTooMany()).isTrue();
  }

  @Test
  void anAbandonedSessionIsReplacedOnlyIfItHasPlannedManyTables() {
    write(3);
    plans.abandoned();
    assertThat(plans.areTooMany()).isFalse();
    write(100);
    plans.abandoned();
    assertThat(plans.areTooMany()).isTrue();
  }

  private void write(int tables) {
    for (int id = 1; id <= tables; id++) {
      catalog.put(id, Fixtures.table(id));
    }
    plans.written(catalog.keySet());
  }
}
