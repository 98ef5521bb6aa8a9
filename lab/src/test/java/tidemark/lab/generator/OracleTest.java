package tidemark.lab.generator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.lab.workload.Workload;

class OracleTest {
  @Test
  void theOrderOfQuestionsDoesNotChangeTheAnswers() {
    WorkloadLayout layout = WorkloadLayout.of(Workload.load("churn").withSize(0.1));
    Oracle oracle = new Oracle(layout);
    Query query = Query.range(layout, 0, 0, Long.MAX_VALUE);
    SeededRandom random = new SeededRandom(1, 1);
    for (int i = 0; i < 50; i++) {
      long lsn = WorkloadLayout.FIRST_LSN + random.below(5_000_000);
      DataModel fresh = new DataModel(layout);
      fresh.advanceTo(lsn);

      assertThat(oracle.at(lsn, query.expected())).isEqualTo(query.expected().apply(fresh));
    }
  }
}
