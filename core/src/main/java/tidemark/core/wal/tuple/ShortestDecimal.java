package tidemark.core.wal.tuple;

import java.math.BigInteger;

/**
 * The decimal, {@code digits} times ten to the {@code exponent}, that PostgreSQL prints for a
 * float.
 *
 * <p>It has the fewest digits of all that lie strictly between the midpoints to the float's two
 * neighbors, and among those it is the closest to the float. No JDK prints that: Java 17 is not
 * always shortest, and later ones accept a midpoint ({@code 1.0E23} where PostgreSQL has {@code
 * 9.999999999999999e+22}) and never print fewer than two digits.
 */
record ShortestDecimal(long digits, int exponent) {
  private static final long LOW_63_BITS = Long.MAX_VALUE;
  private static final int LOWEST_POWER = -291;
  private static final int HIGHEST_POWER = 325;

  private static final PowerOfTen[] POWERS = new PowerOfTen[HIGHEST_POWER - LOWEST_POWER + 1];

  static {
    for (int power = LOWEST_POWER; power <= HIGHEST_POWER; power++) {
      POWERS[power - LOWEST_POWER] = PowerOfTen.of(power);
    }
  }

  /**
   * For the positive float {@code significand} times two to the {@code powerOfTwo}.
   *
   * @param startsBinade whether the lower neighbor is only half as far away as the upper one
   */
  static ShortestDecimal of(long significand, int powerOfTwo, boolean startsBinade) {
    // Work in decimal units of which between 10 and 100 make the distance to the upper neighbor.
    // The constant is log10(2) with 32 binary places.
    int exponent = (int) ((powerOfTwo * 1_292_913_986L) >> 32) - 1;
    PowerOfTen scale = POWERS[-exponent - LOWEST_POWER];
    long lowerMidpoint = scale.times(4 * significand - (startsBinade ? 1 : 2), powerOfTwo - 2);
    long upperMidpoint = scale.times(4 * significand + 2, powerOfTwo - 2);
    long quarterUnits = scale.times(8 * significand, powerOfTwo - 2);

    long least = (lowerMidpoint >> 1) + 1;
    long greatest = (upperMidpoint - 1) >> 1;
    long unit = 4;
    while ((least + 9) / 10 <= greatest / 10) {
      least = (least + 9) / 10;
      greatest /= 10;
      unit *= 10;
      exponent++;
    }
    long digits = quarterUnits / unit;
    long rest = quarterUnits % unit;
    if (rest > unit / 2 || (rest == unit / 2 && digits % 2 == 1)) {
      digits++;
    }
    return new ShortestDecimal(Math.max(least, Math.min(greatest, digits)), exponent);
  }

  /**
   * The leading 126 bits of a power of ten, in two halves. Times two to the {@code shift}, they are
   * the power itself if {@code exact}, and otherwise just below it.
   */
  private record PowerOfTen(int power, long high, long low, int shift, boolean exact) {
    static PowerOfTen of(int power) {
      BigInteger magnitude = BigInteger.TEN.pow(Math.abs(power));
      int shift = power >= 0 ? magnitude.bitLength() - 126 : -magnitude.bitLength() - 125;
      BigInteger[] bits = divide(1, -shift, power);
      long high = bits[0].shiftRight(63).longValueExact();
      return new PowerOfTen(
          power, high, bits[0].longValue() & LOW_63_BITS, shift, bits[1].signum() == 0);
    }

    /**
     * Multiplies by {@code factor} and two to the {@code powerOfTwo}. Returns twice the product's
     * integer part, plus one if it has a fraction, which is all that exact comparisons need.
     */
    long times(long factor, int powerOfTwo) {
      long aligned = factor << (126 + shift + powerOfTwo);
      long middle = (aligned * high & LOW_63_BITS) + highPart(aligned, low);
      long integer = highPart(aligned, high) + (middle >>> 63);
      long fraction = middle & LOW_63_BITS;
      if (exact) {
        return 2 * integer + ((fraction | (aligned * low & LOW_63_BITS)) == 0 ? 0 : 1);
      } else if (fraction != LOW_63_BITS) {
        return 2 * integer + 1;
      }
      // The bits that were cut off might carry into the integer part.
      BigInteger[] product = divide(factor, powerOfTwo, power);
      return 2 * product[0].longValueExact() + product[1].signum();
    }

    /** The product of two numbers that are not negative, without its lowest 63 bits. */
    private static long highPart(long a, long b) {
      return Math.multiplyHigh(a, b) << 1 | (a * b) >>> 63;
    }

    /** The integer part of a product with powers of two and ten, and the remainder. */
    private static BigInteger[] divide(long factor, int powerOfTwo, int powerOfTen) {
      return BigInteger.valueOf(factor)
          .multiply(positivePowers(powerOfTwo, powerOfTen))
          .divideAndRemainder(positivePowers(-powerOfTwo, -powerOfTen));
    }

    private static BigInteger positivePowers(int ofTwo, int ofTen) {
      return BigInteger.TEN.pow(Math.max(ofTen, 0)).shiftLeft(Math.max(ofTwo, 0));
    }
  }
}
