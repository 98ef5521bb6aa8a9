package tidemark.core.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import tidemark.core.promotion.SimulatedSite.Killed;
import tidemark.core.promotion.StepSchedule.Batch;
import tidemark.core.promotion.StepSchedule.Outcome;
import tidemark.core.promotion.StepSchedule.Step;

/** A server's random steps, some of which always fail, and the sessions that run them. */
final class SimulatedSteps {
  int mostAtOnce;
  private final Random random;
  private final List<Step> steps = new ArrayList<>();
  private final Set<Step> failing = new HashSet<>();
  private final Set<Step> done = new HashSet<>();

  SimulatedSteps(Random random) {
    this.random = random;
    int count = random.nextInt(60);
    int objects = 1 + random.nextInt(40);
    int stage = 0;
    for (int number = 0; number < count; number++) {
      stage += random.nextInt(20) == 0 ? 1 : 0;
      Step step =
          new Step(
              number,
              stage,
              random.nextInt(15) == 0,
              some(count).stream().map(String::valueOf).toList(),
              some(count).stream().map(String::valueOf).toList(),
              some(objects),
              List.of(random.nextInt(objects)));
      steps.add(step);
      if (random.nextInt(15) == 0) {
        failing.add(step);
      }
    }
  }

  private List<Integer> some(int bound) {
    return random.ints(random.nextInt(2), 0, bound).boxed().toList();
  }

  void run() throws Killed {
    for (int before = -1; before < done.size(); ) {
      before = done.size();
      pass();
    }
  }

  private void pass() throws Killed {
    List<Step> untried =
        new ArrayList<>(steps.stream().filter(step -> !done.contains(step)).toList());
    StepSchedule schedule =
        new StepSchedule(untried, List.of(), 1 + random.nextInt(6), 1 + random.nextInt(5));
    List<Batch> running = new ArrayList<>();
    while (!schedule.isFinished()) {
      if (random.nextInt(60) == 0) {
        running.forEach(batch -> end(batch, random.nextBoolean()));
        throw new Killed();
      }
      Optional<StepSchedule.Work> work = schedule.next();
      if (work.isEmpty()) {
        Batch batch = running.remove(random.nextInt(running.size()));
        Outcome outcome = end(batch, random.nextInt(10) == 0);
        untried.removeAll(done);
        schedule.ended(batch, outcome);
      } else if (work.get() instanceof Batch batch) {
        for (int i = 0; i < batch.steps().size(); i++) {
          assertIsDue(batch.steps().get(i), batch.steps().subList(0, i), untried);
        }
        running.add(batch);
        mostAtOnce = Math.max(mostAtOnce, running.size());
      } else if (work.get() instanceof StepSchedule.Single single) {
        assertThat(running).isEmpty();
        assertIsDue(single.step(), List.of(), untried);
        assertThat(untried.remove(single.step())).isTrue();
        if (!failing.contains(single.step())) {
          done.add(single.step());
          schedule.done(single.step());
        }
      } else if (work.get() instanceof StepSchedule.Omission omission) {
        assertThat(hasItsFacts(omission.step(), done)).isFalse();
        assertThat(untried.remove(omission.step())).isTrue();
      }
    }
    assertThat(untried).isEmpty();
  }

  private Outcome end(Batch batch, boolean collides) {
    if (collides || !Collections.disjoint(failing, batch.steps())) {
      return collides ? Outcome.COLLIDED : Outcome.FAILED;
    }
    batch.steps().forEach(step -> assertThat(done.add(step)).isTrue());
    return Outcome.COMMITTED;
  }

  /** It has its facts, and overtakes no step that it must not. */
  private void assertIsDue(Step step, List<Step> inItsTransaction, List<Step> untried) {
    Set<Step> seen = new HashSet<>(done);
    seen.addAll(inItsTransaction);
    assertThat(hasItsFacts(step, seen)).isTrue();
    assertThat(untried)
        .noneMatch(
            other ->
                other.number() < step.number() && !seen.contains(other) && conflict(other, step));
  }

  private static boolean conflict(Step one, Step other) {
    return one.stage() != other.stage()
        || !Collections.disjoint(one.writes(), other.writes())
        || !Collections.disjoint(one.writes(), other.reads())
        || !Collections.disjoint(one.reads(), other.writes());
  }

  private boolean hasItsFacts(Step step, Set<Step> finished) {
    return steps.stream()
        .allMatch(
            other ->
                Collections.disjoint(other.provides(), step.needs()) || finished.contains(other));
  }

  void assertAsIfRunInOrder() {
    Set<Step> possible = new HashSet<>();
    for (int before = -1; before < possible.size(); ) {
      before = possible.size();
      for (Step step : steps) {
        if (!failing.contains(step) && hasItsFacts(step, possible)) {
          possible.add(step);
        }
      }
    }
    assertThat(done).isEqualTo(possible);
  }
}
