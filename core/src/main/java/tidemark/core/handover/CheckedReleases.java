package tidemark.core.handover;

import java.util.Map;

/**
 * The releases of PostgreSQL that Tidemark's tests have been run against. Minor releases have added
 * blocks to heap records and changed the header of composite values, so with {@code decoding =
 * "auto"} a newer one has to pass a trial first. {@code docs/internals/testing.md} says how to add
 * one.
 */
public final class CheckedReleases {
  private static final Map<Integer, Integer> NEWEST_MINOR =
      Map.of(15, 20, 16, 16, 17, 12, 18, 7, 19, 0);

  private CheckedReleases() {}

  /** {@code version} is a {@code server_version_num}. */
  public static boolean includes(int version) {
    return version % 10_000 <= NEWEST_MINOR.getOrDefault(version / 10_000, -1);
  }

  /** Such as 18.8. */
  public static String nameOf(int version) {
    return version / 10_000 + "." + version % 10_000;
  }
}
