package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.Deque;

/** Runs a process's work at once or, while the process is frozen, later and in the same order. */
final class Processor {
  private final World world;
  private final Deque<Runnable> saved = new ArrayDeque<>();
  private long frozenUntil;

  Processor(World world) {
    this.world = world;
  }

  void freeze(int millis) {
    frozenUntil = Math.max(frozenUntil, world.now() + millis);
    world.after(millis, this::resume);
  }

  long frozenUntil() {
    return frozenUntil;
  }

  boolean isFrozen() {
    return frozenUntil > world.now() || !saved.isEmpty();
  }

  void run(Runnable action) {
    if (isFrozen()) {
      saved.add(action);
    } else {
      action.run();
    }
  }

  private void resume() {
    while (frozenUntil <= world.now() && !saved.isEmpty()) {
      saved.remove().run();
    }
  }
}
