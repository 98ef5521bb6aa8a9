package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import java.time.LocalDate;

/** Prints dates and times in the ISO style and in UTC, and intervals in the postgres style. */
final class DateTimePrinters {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  /** PostgreSQL counts from 2000, and Java from 1970. Both extend the Gregorian calendar back. */
  private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  // The limits of the types, in days from 2000: 4714-11-24 BC, 5874897-12-31 and 294276-12-31.
  private static final int FIRST_DAY = -2_451_545;
  private static final int LAST_DATE_DAY = 2_145_031_948;
  private static final int LAST_TIMESTAMP_DAY = 106_751_982;

  private static final int ZONE_LIMIT_SECONDS = 16 * 3600;

  private DateTimePrinters() {}

  static void date(DatumReader value, TextBuffer out) {
    int day = value.int32();
    if (day == Integer.MIN_VALUE || day == Integer.MAX_VALUE) {
      infinity(day, out);
    } else {
      out.put(calendarDate(day, LAST_DATE_DAY, out));
    }
  }

  static void timestamp(DatumReader value, TextBuffer out) {
    timestamp(value.int64(), "", out);
  }

  static void timestampWithZone(DatumReader value, TextBuffer out) {
    timestamp(value.int64(), "+00", out);
  }

  private static void timestamp(long micros, String zone, TextBuffer out) {
    if (micros == Long.MIN_VALUE || micros == Long.MAX_VALUE) {
      infinity(micros, out);
      return;
    }
    String era = calendarDate(Math.floorDiv(micros, MICROS_PER_DAY), LAST_TIMESTAMP_DAY, out);
    clock(Math.floorMod(micros, MICROS_PER_DAY), out.put(' '));
    out.put(zone).put(era);
  }

  static void time(DatumReader value, TextBuffer out) {
    long micros = value.int64();
    if (micros < 0 || micros > MICROS_PER_DAY) {
      throw malformed("a time is out of range");
    }
    clock(micros, out);
  }

  static void timeWithZone(DatumReader value, TextBuffer out) {
    time(value, out);
    long secondsWest = value.int32();
    long seconds = Math.abs(secondsWest);
    if (seconds >= ZONE_LIMIT_SECONDS) {
      throw malformed("a time zone is out of range");
    }
    out.put(secondsWest > 0 ? '-' : '+').padded(seconds / 3600, 2);
    if (seconds % 3600 != 0) {
      out.put(':').padded(seconds / 60 % 60, 2);
    }
    if (seconds % 60 != 0) {
      out.put(':').padded(seconds % 60, 2);
    }
  }

  static void interval(DatumReader value, TextBuffer out) {
    long micros = value.int64();
    int days = value.int32();
    int months = value.int32();
    boolean lowest = micros == Long.MIN_VALUE && days == Integer.MIN_VALUE && months == days;
    boolean highest = micros == Long.MAX_VALUE && days == Integer.MAX_VALUE && months == days;
    if (lowest || highest) {
      infinity(micros, out);
    } else {
      interval(micros, days, months, out);
    }
  }

  /** For the releases that have no infinite intervals. */
  static void finiteInterval(DatumReader value, TextBuffer out) {
    interval(value.int64(), value.int32(), value.int32(), out);
  }

  private static void interval(long micros, int days, int months, TextBuffer out) {
    int previous = intervalField(0, months / 12, " year", out);
    previous = intervalField(previous, months % 12, " mon", out);
    previous = intervalField(previous, days, " day", out);
    if (micros != 0 || previous == 0) {
      separateField(previous, micros, out);
      clock(micros, out.put(micros < 0 ? "-" : ""));
    }
  }

  /** Takes and returns the last amount that was printed, or zero if there is none yet. */
  private static int intervalField(int previous, int amount, String unit, TextBuffer out) {
    if (amount == 0) {
      return previous;
    }
    separateField(previous, amount, out);
    out.decimal(amount).put(unit).put(amount == 1 ? "" : "s");
    return amount;
  }

  /** A positive field has a sign only directly after a negative one. */
  private static void separateField(int previous, long amount, TextBuffer out) {
    if (previous != 0) {
      out.put(previous < 0 && amount > 0 ? " +" : " ");
    }
  }

  /** Prints the date, and returns the era, which goes at the very end of the value. */
  private static String calendarDate(long day, int lastDay, TextBuffer out) {
    if (day < FIRST_DAY || day > lastDay) {
      throw malformed("a date is out of range");
    }
    LocalDate date = LocalDate.ofEpochDay(EPOCH_DAY + day);
    int year = date.getYear();
    out.padded(year > 0 ? year : 1 - year, 4)
        .pair('-', date.getMonthValue())
        .pair('-', date.getDayOfMonth());
    return year > 0 ? "" : " BC";
  }

  /** Hours, minutes and seconds without a sign. The fraction has no trailing zeros. */
  private static void clock(long micros, TextBuffer out) {
    long seconds = Math.abs(micros / MICROS_PER_SECOND);
    out.padded(seconds / 3600, 2)
        .pair(':', (int) (seconds / 60 % 60))
        .pair(':', (int) (seconds % 60));
    long fraction = Math.abs(micros % MICROS_PER_SECOND);
    if (fraction != 0) {
      int places = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        places--;
      }
      out.put('.').padded(fraction, places);
    }
  }

  private static void infinity(long sign, TextBuffer out) {
    out.put(sign < 0 ? "-infinity" : "infinity");
  }
}
