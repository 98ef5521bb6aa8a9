package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/** Prints {@code numeric} and {@code money}. */
final class DecimalPrinters {
  // The two highest bits of a numeric's first word.
  private static final int LONG_NEGATIVE = 1;
  private static final int SHORT = 2;
  private static final int SPECIAL = 3;

  private static final int[] POWERS_OF_TEN = {1, 10, 100, 1000};

  private DecimalPrinters() {}

  static void numeric(DatumReader value, TextBuffer out) {
    int header = value.uint16();
    switch (header >>> 14) {
      case SPECIAL -> out.put(special(header));
      case SHORT -> {
        // From the top: the sign, six bits of scale, and a signed weight of seven bits.
        int weight = header << 25 >> 25;
        finite((header & 0x2000) != 0, weight, header >>> 7 & 0x3F, value, out);
      }
      default -> {
        int weight = (short) value.uint16();
        finite(header >>> 14 == LONG_NEGATIVE, weight, header & 0x3FFF, value, out);
      }
    }
  }

  private static String special(int header) {
    return switch (header) {
      case 0xC000 -> "NaN";
      case 0xD000 -> "Infinity";
      case 0xF000 -> "-Infinity";
      default -> throw malformed("a numeric has an unknown header");
    };
  }

  /**
   * The digits are in base 10,000, and the first has the power {@code weight}. Zeros at either end
   * are not stored. {@code scale} decimal places are shown.
   */
  private static void finite(
      boolean negative, int weight, int scale, DatumReader digits, TextBuffer out) {
    if (negative) {
      out.put('-');
    }
    if (weight < 0) {
      out.put('0');
    }
    for (int power = weight; power >= 0; power--) {
      out.padded(nextDigit(digits), power == weight ? 1 : 4);
    }
    if (scale > 0) {
      out.put('.');
    }
    for (int power = -1, left = scale; left > 0; power--, left -= 4) {
      int places = Math.min(left, 4);
      out.padded(power > weight ? 0 : nextDigit(digits) / POWERS_OF_TEN[4 - places], places);
    }
  }

  private static int nextDigit(DatumReader digits) {
    int digit = digits.remaining() == 0 ? 0 : digits.uint16();
    if (digit > 9999) {
      throw malformed("a numeric has a digit that is out of range");
    }
    return digit;
  }

  /** As with {@code lc_monetary = 'C'}: {@code -$1,234.56}. */
  static void money(DatumReader value, TextBuffer out) {
    long cents = value.int64();
    out.put(cents < 0 ? "-$" : "$");
    thousands(Math.abs(cents / 100), out);
    out.put('.').padded(Math.abs(cents % 100), 2);
  }

  private static void thousands(long amount, TextBuffer out) {
    if (amount < 1000) {
      out.decimal(amount);
    } else {
      thousands(amount / 1000, out);
      out.put(',').padded(amount % 1000, 3);
    }
  }
}
