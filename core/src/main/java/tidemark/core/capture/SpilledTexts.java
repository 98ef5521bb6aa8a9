package tidemark.core.capture;

/** Texts that are kept outside the heap for as long as a capture attempt needs them. */
public interface SpilledTexts {
  /** For a capture that is given no schema change. */
  SpilledTexts NONE =
      new SpilledTexts() {
        @Override
        public long add(String text) {
          throw new IllegalStateException("there is no place to spill to");
        }

        @Override
        public String get(long number) {
          throw new IllegalStateException("nothing was spilled");
        }

        @Override
        public void remove(long number) {}
      };

  /** Returns a number by which the text can be asked for. */
  long add(String text);

  String get(long number);

  void remove(long number);
}
