package tidemark.core;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tidemark.core.capture.SpilledTexts;

/** Stands in for the file to which capture spills schema changes. */
public final class TextsInMemory implements SpilledTexts {
  private final Map<Long, String> texts = new HashMap<>();
  private long last;

  @Override
  public long add(String text) {
    texts.put(++last, text);
    return last;
  }

  @Override
  public String get(long number) {
    return Objects.requireNonNull(texts.get(number));
  }

  @Override
  public void remove(long number) {
    Objects.requireNonNull(texts.remove(number));
  }

  public int size() {
    return texts.size();
  }
}
