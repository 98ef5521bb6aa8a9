package tidemark.core.wal.tuple;

/**
 * Prints {@code real} and {@code double precision} as with a positive {@code extra_float_digits}.
 */
final class FloatPrinters {
  /** Below ten to this power, the notation is scientific. */
  private static final int LOWEST_PLAIN_EXPONENT = -4;

  /**
   * An IEEE 754 format.
   *
   * @param scientificFrom the decimal exponent from which the notation is scientific
   */
  private record Format(int exponentBits, int fractionBits, int scientificFrom) {}

  private static final Format FLOAT4 = new Format(8, 23, 6);
  private static final Format FLOAT8 = new Format(11, 52, 15);

  private FloatPrinters() {}

  static void float4(DatumReader value, TextBuffer out) {
    float4(value.int32(), out);
  }

  static void float4(int bits, TextBuffer out) {
    print(Integer.toUnsignedLong(bits), FLOAT4, out);
  }

  static void float8(DatumReader value, TextBuffer out) {
    print(value.int64(), FLOAT8, out);
  }

  private static void print(long bits, Format format, TextBuffer out) {
    long hiddenBit = 1L << format.fractionBits();
    long fraction = bits & (hiddenBit - 1);
    int highestExponent = (1 << format.exponentBits()) - 1;
    int exponent = (int) (bits >>> format.fractionBits()) & highestExponent;
    if (exponent == highestExponent && fraction != 0) {
      out.put("NaN");
      return;
    }
    if (bits >>> (format.fractionBits() + format.exponentBits()) != 0) {
      out.put('-');
    }
    if (exponent == highestExponent) {
      out.put("Infinity");
    } else if (exponent == 0 && fraction == 0) {
      out.put('0');
    } else {
      long significand = exponent == 0 ? fraction : fraction | hiddenBit;
      int powerOfTwo = Math.max(exponent, 1) - highestExponent / 2 - format.fractionBits();
      boolean startsBinade = fraction == 0 && exponent > 1;
      print(ShortestDecimal.of(significand, powerOfTwo, startsBinade), format, out);
    }
  }

  private static void print(ShortestDecimal number, Format format, TextBuffer out) {
    int count = TextBuffer.digitCount(number.digits());
    int leadingExponent = number.exponent() + count - 1;
    if (leadingExponent < LOWEST_PLAIN_EXPONENT || leadingExponent >= format.scientificFrom()) {
      withPlaces(number.digits(), count - 1, out);
      out.put(leadingExponent < 0 ? "e-" : "e+").padded(Math.abs(leadingExponent), 2);
    } else if (leadingExponent < 0) {
      out.put("0.").padded(number.digits(), -number.exponent());
    } else if (number.exponent() < 0) {
      withPlaces(number.digits(), -number.exponent(), out);
    } else {
      out.decimal(number.digits() * powerOfTen(number.exponent()));
    }
  }

  private static void withPlaces(long digits, int places, TextBuffer out) {
    long unit = powerOfTen(places);
    out.decimal(digits / unit);
    if (places > 0) {
      out.put('.').padded(digits % unit, places);
    }
  }

  private static long powerOfTen(int exponent) {
    long power = 1;
    for (int i = 0; i < exponent; i++) {
      power *= 10;
    }
    return power;
  }
}
