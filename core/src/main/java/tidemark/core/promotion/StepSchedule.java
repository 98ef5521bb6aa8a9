package tidemark.core.promotion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One pass over a server's steps, on several sessions, with the result of running them one by one.
 *
 * <p>Stages follow each other. Within a stage, a step may overtake another unless one writes an
 * object that the other reads or writes, or it needs a fact that the other provides. Steps share a
 * transaction, a <em>batch</em>. If that fails, each of its steps is run singly, with nothing
 * beside it, so a step is only ever left out for a failure of its own.
 */
public final class StepSchedule {
  /** How many steps that have to wait are passed in the search for a batch. */
  private static final int LOOK_AHEAD = 500;

  /**
   * What the schedule knows of a step.
   *
   * @param runsSingly whether it is never part of a batch
   * @param provides a fact holds once all steps that provide it are done
   */
  public record Step(
      int number,
      int stage,
      boolean runsSingly,
      List<String> needs,
      List<String> provides,
      List<Integer> reads,
      List<Integer> writes) {}

  /** What to do next. */
  public sealed interface Work {}

  /** To be run in one transaction, on a free session. {@link #ended} answers it, at any time. */
  public record Batch(List<Step> steps) implements Work {}

  /** To be run before {@link #next} is called again. If it succeeds, {@link #done} says so. */
  public record Single(Step step) implements Work {}

  /** The step is left out, since it needs the step of that number, which is not done. */
  public record Omission(Step step, int awaited) implements Work {}

  /** How a batch has ended. */
  public enum Outcome {
    COMMITTED,
    /** It has failed in a way that another batch can have caused. */
    COLLIDED,
    FAILED
  }

  private final int sessions;
  private final int batchSize;
  private final TreeMap<Integer, Deque<Step>> laterStages = new TreeMap<>();
  private final List<Batch> running = new ArrayList<>();
  private final TreeMap<Integer, Step> singles = new TreeMap<>();

  /** By fact, the numbers of the steps that provide it and are not done. */
  private final Map<String, Set<Integer>> lacking = new HashMap<>();

  private Deque<Step> stage = new ArrayDeque<>();

  /** How many batches may run at once in this stage. */
  private int width;

  /**
   * Starts a pass.
   *
   * @param due the steps to run, by their numbers
   * @param others the other steps that are not done
   * @param batchSize about how many objects a batch may write
   */
  public StepSchedule(List<Step> due, List<Step> others, int sessions, int batchSize) {
    this.sessions = sessions;
    this.batchSize = batchSize;
    due.forEach(
        step -> laterStages.computeIfAbsent(step.stage(), unused -> new ArrayDeque<>()).add(step));
    for (Step step : Stream.concat(due.stream(), others.stream()).toList()) {
      for (String fact : step.provides()) {
        lacking.computeIfAbsent(fact, unused -> new LinkedHashSet<>()).add(step.number());
      }
    }
  }

  public boolean isFinished() {
    return running.isEmpty() && singles.isEmpty() && stage.isEmpty() && laterStages.isEmpty();
  }

  /** Empty if a batch has to end first, or the pass is finished. */
  public Optional<Work> next() {
    if (!singles.isEmpty()) {
      if (!running.isEmpty()) {
        return Optional.empty();
      }
      Step step = singles.pollFirstEntry().getValue();
      return Optional.of(omissionOf(step, Set.of()).orElse(new Single(step)));
    }
    if (stage.isEmpty() && running.isEmpty() && !laterStages.isEmpty()) {
      stage = laterStages.pollFirstEntry().getValue();
      width = sessions;
    }
    return running.size() < width ? nextOfStage() : Optional.empty();
  }

  private Optional<Work> nextOfStage() {
    Footprint ahead = new Footprint();
    running.forEach(batch -> batch.steps().forEach(ahead::add));
    Deque<Step> passed = new ArrayDeque<>();
    Map<Integer, Step> batch = new LinkedHashMap<>();
    Optional<Step> exception = Optional.empty();
    for (int size = 0; size < batchSize && passed.size() < LOOK_AHEAD && !stage.isEmpty(); ) {
      Step step = stage.element();
      if (ahead.holdsUp(step)) {
        ahead.add(step);
        passed.push(stage.remove());
      } else if (step.runsSingly() || omissionOf(step, batch.keySet()).isPresent()) {
        exception = batch.isEmpty() ? Optional.of(stage.remove()) : exception;
        break;
      } else {
        batch.put(step.number(), stage.remove());
        size += Math.max(1, step.writes().size());
      }
    }
    passed.forEach(stage::push);
    if (exception.isPresent()) {
      singles.put(exception.get().number(), exception.get());
      return next();
    } else if (batch.isEmpty()) {
      return Optional.empty();
    }
    running.add(new Batch(List.copyOf(batch.values())));
    return Optional.of(running.get(running.size() - 1));
  }

  public void ended(Batch batch, Outcome outcome) {
    running.remove(batch);
    if (outcome == Outcome.COMMITTED) {
      batch.steps().forEach(this::done);
      return;
    }
    batch.steps().forEach(step -> singles.put(step.number(), step));
    // The steps share something that they do not declare, such as the privileges of a schema.
    width = outcome == Outcome.COLLIDED ? 1 : width;
  }

  public void done(Step step) {
    step.provides().forEach(fact -> lacking.get(fact).remove(step.number()));
  }

  /** {@code before} are the steps that come before it in its transaction. */
  private Optional<Work> omissionOf(Step step, Set<Integer> before) {
    for (String fact : step.needs()) {
      for (int provider : lacking.getOrDefault(fact, Set.of())) {
        if (!before.contains(provider)) {
          return Optional.of(new Omission(step, provider));
        }
      }
    }
    return Optional.empty();
  }

  /** What some steps read, write and provide. */
  private static final class Footprint {
    private final Set<Integer> reads = new HashSet<>();
    private final Set<Integer> writes = new HashSet<>();
    private final Set<String> provides = new HashSet<>();

    void add(Step step) {
      reads.addAll(step.reads());
      writes.addAll(step.writes());
      provides.addAll(step.provides());
    }

    boolean holdsUp(Step step) {
      return !Collections.disjoint(writes, step.writes())
          || !Collections.disjoint(writes, step.reads())
          || !Collections.disjoint(reads, step.writes())
          || !Collections.disjoint(provides, step.needs());
    }
  }
}
