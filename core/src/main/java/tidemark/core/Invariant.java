package tidemark.core;

/** Checks that are always on. A failure is a bug in Tidemark, never an operator's mistake. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String claim) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + claim);
    }
  }

  /**
   * Like the other, for a check that can say what went wrong: each {@code %s} in the text stands
   * for one of the values.
   */
  @SuppressWarnings("AnnotateFormatMethod") // The core depends on nothing but the JDK.
  public static void check(boolean holds, String failure, Object... values) {
    if (!holds) {
      check(false, failure.formatted(values));
    }
  }
}
