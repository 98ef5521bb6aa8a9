package tidemark.core.wal.tuple;

/**
 * When and how a value is quoted inside an array, a range or a composite. The server asks the C
 * library what white space is; in UTF-8 on Linux, no byte above 127 is.
 */
final class QuotingRule {
  static final QuotingRule COMPOSITE_FIELD = new QuotingRule("(),", false);
  static final QuotingRule RANGE_BOUND = new QuotingRule("()[],", false);

  private final boolean[] special = new boolean[256];
  private final boolean inArray;

  private QuotingRule(String punctuation, boolean inArray) {
    this.inArray = inArray;
    (punctuation + "\"\\ \t\n\r\f\013").chars().forEach(c -> special[c & 0xFF] = true);
  }

  static QuotingRule ofArrayElement(char delimiter) {
    return new QuotingRule("{}" + delimiter, true);
  }

  /** Quotes the text from {@code start} on, if it needs that. */
  void apply(TextBuffer text, int start) {
    boolean needed = text.size() == start || (inArray && spellsNull(text, start));
    for (int i = start; i < text.size() && !needed; i++) {
      needed = special[text.get(i) & 0xFF];
    }
    if (needed) {
      text.quote(start, !inArray);
    }
  }

  private static boolean spellsNull(TextBuffer text, int start) {
    boolean same = text.size() - start == 4;
    for (int i = 0; i < 4 && same; i++) {
      same = (text.get(start + i) | 0x20) == "null".charAt(i);
    }
    return same;
  }
}
