package tidemark.core;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Damages bytes by a seed, and watches how a decoder takes them. */
public final class Fuzzer {
  /** How many damaged inputs a test tries. */
  public static final int ROUNDS = Integer.getInteger("fuzz.rounds", 50_000);

  private static final int MAX_ALLOCATED_BYTES = 4 << 20;
  private static final byte[] TELLING = {0, 1, 0x7F, -128, -1, 'n', 'u', 't', 'K', 'N', 'I', 'D'};
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random;

  public Fuzzer(long seed) {
    random = new SplittableRandom(seed);
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public byte[] damage(byte[] original) {
    byte[] bytes = original.clone();
    do {
      bytes = bytes.length == 0 ? garbage() : damageOnce(bytes);
    } while (below(3) == 0);
    return bytes;
  }

  /**
   * Returns what was decoded, or nothing if it was refused with a {@link ProblemException}. Fails
   * on any other exception, and on an allocation far larger than any test's input.
   */
  public static <T> Optional<T> decoded(byte[] input, Supplier<T> decoder) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    Optional<T> result;
    try {
      result = Optional.of(decoder.get());
    } catch (ProblemException refused) {
      result = Optional.empty();
    } catch (RuntimeException | OutOfMemoryError e) {
      throw new AssertionError("no clear error for " + HexFormat.of().formatHex(input), e);
    }
    if (THREADS.getCurrentThreadAllocatedBytes() - before > MAX_ALLOCATED_BYTES) {
      throw new AssertionError("a huge allocation for " + HexFormat.of().formatHex(input));
    }
    return result;
  }

  private byte[] damageOnce(byte[] bytes) {
    int at = below(bytes.length);
    int to = Math.min(bytes.length, at + 1 + below(9));
    switch (below(8)) {
      case 0 -> bytes[at] = (byte) (bytes[at] ^ (1 << below(8)));
      case 1 -> bytes[at] = TELLING[below(TELLING.length)];
      case 2 -> bytes[at] = (byte) (bytes[at] + below(5) - 2);
      case 3 -> Arrays.fill(bytes, at, to, TELLING[below(5)]);
      case 4 -> {
        return Arrays.copyOf(bytes, at);
      }
      case 5 -> {
        return splice(bytes, at, to, new byte[0]);
      }
      case 6 -> {
        return splice(bytes, at, at, Arrays.copyOfRange(bytes, at, to));
      }
      default -> {
        return splice(bytes, at, below(2) == 0 ? to : bytes.length, garbage());
      }
    }
    return bytes;
  }

  private byte[] garbage() {
    byte[] bytes = new byte[below(40)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int from, int to, byte[] with) {
    byte[] result = Arrays.copyOf(bytes, bytes.length - (to - from) + with.length);
    System.arraycopy(with, 0, result, from, with.length);
    System.arraycopy(bytes, to, result, from + with.length, bytes.length - to);
    return result;
  }
}
