package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/** Prints IP and MAC addresses. */
final class NetworkPrinters {
  private static final int IPV4 = 2;
  private static final int IPV6 = 3;
  private static final int IPV6_GROUPS = 8;

  private NetworkPrinters() {}

  static void inet(DatumReader value, TextBuffer out) {
    address(value, false, out);
  }

  static void cidr(DatumReader value, TextBuffer out) {
    address(value, true, out);
  }

  static void macAddress(DatumReader value, TextBuffer out) {
    out.hex(value.uint8());
    while (value.remaining() > 0) {
      out.put(':').hex(value.uint8());
    }
  }

  private static void address(DatumReader value, boolean alwaysWithPrefix, TextBuffer out) {
    int family = value.uint8();
    int prefix = value.uint8();
    int bits = family == IPV4 ? 32 : 128;
    if ((family != IPV4 && family != IPV6) || prefix > bits) {
      throw malformed("a network address has an unknown family or too long a prefix");
    } else if (family == IPV4) {
      ipv4(value, out);
    } else {
      ipv6(value.take(16), out);
    }
    if (alwaysWithPrefix || prefix < bits) {
      out.put('/').decimal(prefix);
    }
  }

  private static void ipv4(DatumReader address, TextBuffer out) {
    out.decimal(address.uint8());
    for (int i = 1; i < 4; i++) {
      out.put('.').decimal(address.uint8());
    }
  }

  /** The first of the longest runs of two or more zero groups is left out. */
  private static void ipv6(DatumReader address, TextBuffer out) {
    int gapEnd = 0;
    int gapLength = 0;
    for (int i = 0, run = 0; i < IPV6_GROUPS; i++) {
      run = group(address, i) == 0 ? run + 1 : 0;
      if (run >= 2 && run > gapLength) {
        gapLength = run;
        gapEnd = i + 1;
      }
    }
    int gapStart = gapEnd - gapLength;
    boolean mapped = gapEnd == 5 && group(address, 5) == 0xFFFF;
    if (gapStart == 0 && (gapEnd == 6 || mapped)) {
      address.skip(12);
      ipv4(address, out.put(mapped ? "::ffff:" : "::"));
    } else {
      groups(address, 0, gapStart, out);
      groups(address, gapEnd, IPV6_GROUPS, out.put(gapLength > 0 ? "::" : ""));
    }
  }

  private static void groups(DatumReader address, int from, int to, TextBuffer out) {
    for (int i = from; i < to; i++) {
      out.put(i == from ? "" : ":").put(Integer.toHexString(group(address, i)));
    }
  }

  private static int group(DatumReader address, int index) {
    return address.peek(2 * index) << 8 | address.peek(2 * index + 1);
  }
}
