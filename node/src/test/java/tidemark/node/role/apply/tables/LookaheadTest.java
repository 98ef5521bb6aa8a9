package tidemark.node.role.apply.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tidemark.core.apply.Batch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.core.tables.Job;

/** With threads that are never late, which is as far ahead as jobs can get. */
class LookaheadTest {
  private enum Kind {
    ROWS,
    STAGES,
    BARRIER,
    NO_BACKLOG,
    /** The planner has no job at that moment. */
    NONE
  }

  @Test
  void jobsOfRowsArePreparedTwoAheadAndDepositedOneAhead() throws InterruptedException {
    assertThat(order(Kind.ROWS, Kind.ROWS, Kind.ROWS, Kind.ROWS, Kind.NO_BACKLOG))
        .isEqualTo("p1 p2 d2 p3 w1 d3 p4 w2 d4 p5 w3 d5 w4 w5");
  }

  @Test
  void noJobIsPreparedBeforeTheLeaderHasBegunOneThatStages() throws InterruptedException {
    assertThat(order(Kind.ROWS, Kind.STAGES, Kind.NO_BACKLOG)).isEqualTo("p1 p2 d2 w1 p3 d3 w2 w3");
  }

  @Test
  void noJobIsPreparedBeforeASchemaChangeHasBeenMade() throws InterruptedException {
    assertThat(order(Kind.ROWS, Kind.ROWS, Kind.BARRIER, Kind.NO_BACKLOG))
        .isEqualTo("p1 p2 d2 p3 w1 d3 w2 w3 p4 w4");
  }

  @Test
  void aJobThatWasNotThereYetIsLookedForAgain() throws InterruptedException {
    assertThat(order(Kind.ROWS, Kind.ROWS, Kind.NONE, Kind.NO_BACKLOG))
        .isEqualTo("p1 p2 d2 w1 p4 d4 w2 w4");
  }

  /** In which the jobs, counted from 1, are prepared, deposited and written. */
  private static String order(Kind... kinds) throws InterruptedException {
    List<String> events = new ArrayList<>();
    List<Optional<PreparedJob>> jobs = new ArrayList<>();
    for (Kind kind : kinds) {
      jobs.add(kind == Kind.NONE ? Optional.empty() : Optional.of(job(kind, jobs.size() + 1)));
    }
    Iterator<Optional<PreparedJob>> planner = jobs.iterator();
    Lookahead ahead =
        new Lookahead(
            () -> planner.next().map(it -> note(events, "p", it)),
            Runnable::run,
            it -> note(events, "d", it),
            Runnable::run);
    for (Optional<PreparedJob> next = Optional.empty(); next.isPresent() || planner.hasNext(); ) {
      PreparedJob job = next.orElseGet(() -> note(events, "p", planner.next().orElseThrow()));
      ahead.begin(job);
      note(events, "w", job);
      next = ahead.await();
    }
    return String.join(" ", events);
  }

  private static PreparedJob note(List<String> events, String what, PreparedJob job) {
    events.add(what + job.reached().micros());
    return job;
  }

  private static PreparedJob job(Kind kind, int number) {
    Batch changes = new Batch(Catalog.EMPTY, Map.of());
    if (kind == Kind.STAGES) {
      changes.add(new StagedChanges.RollBack(0, 1, 0));
    }
    Job job =
        new Job(
            List.of(new Job.Share(0, 1, changes)),
            kind == Kind.BARRIER ? List.of(new StagedChanges.Barrier(1, Lsn.ZERO, "")) : List.of(),
            Optional.empty(),
            Optional.empty());
    return new PreparedJob(
        new EncodedJob(job, List.of(), OptionalLong.empty()),
        null,
        new TimedLsn(Lsn.ZERO, number),
        kind != Kind.NO_BACKLOG);
  }
}
