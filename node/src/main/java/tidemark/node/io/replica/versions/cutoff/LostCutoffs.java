package tidemark.node.io.replica.versions.cutoff;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** The cut-offs that copies have lost before their expiry, for the status. */
public final class LostCutoffs {
  private static final int MOST_NAMED = 40;

  private final Map<String, List<String>> byCopy = new ConcurrentSkipListMap<>();

  /** Returns whether that is news. */
  public boolean report(String copy, List<CutoffTable.Named> lost) {
    List<String> names =
        lost.stream().map(each -> "%s (%s)".formatted(each.name(), each.loss())).toList();
    return !names.equals(Objects.requireNonNullElse(byCopy.put(copy, names), List.of()));
  }

  public List<String> warnings() {
    return byCopy.entrySet().stream()
        .filter(each -> !each.getValue().isEmpty())
        .map(
            each ->
                "copy %s has lost %d of its cut-offs (see \"tidemark cutoff list\"): %s"
                    .formatted(
                        each.getKey(),
                        each.getValue().size(),
                        each.getValue().stream()
                            .limit(MOST_NAMED)
                            .collect(Collectors.joining(", "))))
        .toList();
  }
}
