package tidemark.core.simulation;

import java.util.EnumSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The only clock and the only source of chance. Time is in milliseconds. */
final class World {
  private record Pending(long due, long number, Runnable action) implements Comparable<Pending> {
    @Override
    public int compareTo(Pending other) {
      return due == other.due ? Long.compare(number, other.number) : Long.compare(due, other.due);
    }
  }

  private static final boolean TRACING = Boolean.getBoolean("simulation.trace");

  private final PriorityQueue<Pending> pending = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Set<Rare> reached = EnumSet.noneOf(Rare.class);
  private long now;
  private long events;
  private long ids;

  World(long seed) {
    random = new SplittableRandom(seed);
  }

  long now() {
    return now;
  }

  long events() {
    return events;
  }

  /** A number that no other call returns. */
  long nextId() {
    return ++ids;
  }

  /** Prints what happens, if {@code -Dsimulation.trace} is set. */
  void trace(Supplier<String> line) {
    if (TRACING) {
      System.out.printf("%6d %s%n", now, line.get());
    }
  }

  void after(long millis, Runnable action) {
    pending.add(new Pending(now + millis, events++, action));
  }

  void step() {
    Pending next = pending.remove();
    now = next.due();
    next.action().run();
  }

  /** Both ends are included. */
  int between(int lowest, int highest) {
    return random.nextInt(lowest, highest + 1);
  }

  boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void reach(Rare branch) {
    reached.add(branch);
  }

  void reachIf(boolean condition, Rare branch) {
    if (condition) {
      reached.add(branch);
    }
  }

  Set<Rare> reached() {
    return reached;
  }
}
