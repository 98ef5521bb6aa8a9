package tidemark.core.revision;

import java.util.Map;
import tidemark.core.schema.Table;

/** The casts that lose nothing and depend on no setting, so that the replica can repeat them. */
final class Widening {
  private static final int INT2 = 21;
  private static final int INT4 = 23;
  private static final int INT8 = 20;
  private static final int NUMERIC = 1700;
  private static final int FLOAT4 = 700;
  private static final int FLOAT8 = 701;
  private static final int VARCHAR = 1043;
  private static final int TEXT = 25;

  private static final int UNLIMITED = -1;
  private static final Map<Integer, Integer> DIGITS = Map.of(INT2, 5, INT4, 10, INT8, 19);

  private Widening() {}

  /** Whether the column has the same type as before, or a wider one. */
  static boolean is(Table.Column before, Table.Column after) {
    int from = before.typeOid();
    int to = after.typeOid();
    if (from == to && before.typeModifier() == after.typeModifier()) {
      return true;
    }
    return switch (to) {
      case INT4, INT8 -> DIGITS.getOrDefault(from, Integer.MAX_VALUE) < DIGITS.get(to);
      case FLOAT8 -> from == FLOAT4;
      case NUMERIC -> fitsNumeric(before, after.typeModifier());
      case TEXT, VARCHAR ->
          after.typeModifier() == UNLIMITED
              ? from == TEXT || from == VARCHAR || DIGITS.containsKey(from)
              : from == VARCHAR
                  && before.typeModifier() != UNLIMITED
                  && before.typeModifier() < after.typeModifier();
      default -> false;
    };
  }

  private static boolean fitsNumeric(Table.Column before, int modifier) {
    boolean integer = DIGITS.containsKey(before.typeOid());
    if (modifier == UNLIMITED || !(integer || before.typeOid() == NUMERIC)) {
      return integer || before.typeOid() == NUMERIC;
    }
    if (integer) {
      return scale(modifier) >= 0 && wholeDigits(modifier) >= DIGITS.get(before.typeOid());
    }
    int old = before.typeModifier();
    return old != UNLIMITED
        && scale(modifier) >= scale(old)
        && wholeDigits(modifier) >= wholeDigits(old);
  }

  /** A numeric's modifier is 4 more than its precision in the high half and its signed scale. */
  private static int scale(int modifier) {
    return (((modifier - 4) & 0x7ff) ^ 0x400) - 0x400;
  }

  private static int wholeDigits(int modifier) {
    return ((modifier - 4) >> 16) - scale(modifier);
  }
}
