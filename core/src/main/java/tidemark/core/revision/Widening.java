package tidemark.core.revision;

import static tidemark.core.schema.TypeOid.FLOAT4;
import static tidemark.core.schema.TypeOid.FLOAT8;
import static tidemark.core.schema.TypeOid.INT2;
import static tidemark.core.schema.TypeOid.INT4;
import static tidemark.core.schema.TypeOid.INT8;
import static tidemark.core.schema.TypeOid.NUMERIC;
import static tidemark.core.schema.TypeOid.TEXT;
import static tidemark.core.schema.TypeOid.VARCHAR;

import java.util.Map;
import tidemark.core.schema.Table;

/** The casts that lose nothing and depend on no setting, so that the replica can repeat them. */
final class Widening {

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
