package tidemark.core.simulation;

import java.util.function.Supplier;

/** A promise was broken. */
final class Violation extends RuntimeException {
  private final Class<? extends Promise> promise;

  Violation(Class<? extends Promise> promise, String facts) {
    super(promise.getSimpleName() + ": " + facts);
    this.promise = promise;
  }

  static void unless(boolean holds, Class<? extends Promise> promise, Supplier<String> facts) {
    if (!holds) {
      throw new Violation(promise, facts.get());
    }
  }

  Class<? extends Promise> promise() {
    return promise;
  }
}
