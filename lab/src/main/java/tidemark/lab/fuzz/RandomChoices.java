package tidemark.lab.fuzz;

import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded choices. */
final class RandomChoices {
  /** A kind of statement, and how often it is drawn in comparison with the others. */
  record Option(int weight, Supplier<String> statement) {}

  private final SplittableRandom random;
  private final int percentFavoured;

  RandomChoices(long seed) {
    random = new SplittableRandom(seed);
    percentFavoured = 20 * below(4);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  /** The text with that chance in percent, and otherwise nothing. */
  String maybe(int chance, String text) {
    return percent(chance) ? text : "";
  }

  String oneOf(String... texts) {
    return pick(List.of(texts));
  }

  /** Throws {@link NoSuchElementException} if there are none, upon which callers draw again. */
  <T> T pick(List<T> candidates) {
    if (candidates.isEmpty()) {
      throw new NoSuchElementException();
    }
    return candidates.get(below(candidates.size()));
  }

  /** In most rounds this favours the first two, so that many statements meet on the same table. */
  <T> T pickFavouringFirst(List<T> candidates) {
    return pick(percent(percentFavoured) ? candidates.stream().limit(2).toList() : candidates);
  }

  /** Two to four draws of the supplier, with the separator between them. */
  String several(String separator, Supplier<String> part) {
    return String.join(separator, Stream.generate(part).limit(2L + below(3)).toList());
  }

  /** Draws options until one finds the objects that its statement needs. Empty if none does. */
  Optional<String> draw(List<Option> options) {
    int total = options.stream().mapToInt(Option::weight).sum();
    for (int attempt = 0; attempt < 50 && total > 0; attempt++) {
      int index = 0;
      for (int rest = below(total); rest >= options.get(index).weight(); index++) {
        rest -= options.get(index).weight();
      }
      try {
        return Optional.of(options.get(index).statement().get());
      } catch (NoSuchElementException nothingToPick) {
        // Another kind of statement may fit the schema.
      }
    }
    return Optional.empty();
  }
}
