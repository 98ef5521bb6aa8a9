package tidemark.core;

/** Checks that are always on. A failure is a bug in Tidemark, never an operator's mistake. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String claim) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + claim);
    }
  }
}
