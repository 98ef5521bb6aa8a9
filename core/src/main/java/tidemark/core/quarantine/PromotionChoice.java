package tidemark.core.quarantine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import tidemark.core.ProblemException;
import tidemark.core.log.TimedLsn;

/**
 * What the operator has said that a promotion may give up, if tables are missing. One way loses the
 * last commits and the other loses tables, so Tidemark takes neither by itself.
 *
 * @param atLastWhole whether to end before the tables were closed
 * @param without the tables that may be missing, by name
 */
public record PromotionChoice(boolean atLastWhole, Set<String> without) {
  public static final PromotionChoice NONE = new PromotionChoice(false, Set.of());

  /** A state that a site could be promoted to, with the reason for each table that it lacks. */
  public record Ending(TimedLsn lsn, SortedMap<String, String> missing) {}

  /**
   * The ending that the operator has chosen, or the only one if nothing is missing. Otherwise it
   * fails, and shows the choice.
   *
   * @param received the last commit that the site has
   * @param lastWhole the last LSN up to there at which no table held the site, if it has that state
   */
  public Ending among(Ending received, Optional<Ending> lastWhole) {
    return (atLastWhole && !received.missing().isEmpty() ? lastWhole : Optional.of(received))
        .filter(ending -> without.containsAll(ending.missing().keySet()))
        .orElseThrow(() -> refusal(received, lastWhole));
  }

  private static ProblemException refusal(Ending received, Optional<Ending> lastWhole) {
    List<String> choices = new ArrayList<>();
    lastWhole
        .filter(whole -> !whole.lsn().covers(received.lsn()))
        .ifPresent(
            whole ->
                choices.add(
                    "To end at %s, with every%s table whole and without the later commits%s, add: --at-last-whole%s"
                        .formatted(
                            whole.lsn().lsn(),
                            whole.missing().isEmpty() ? "" : " other",
                            span(whole.lsn(), received.lsn()),
                            options(whole))));
    if (choices.isEmpty()) {
      choices.add("The site has no state in which they are whole. Another site may have one.");
    }
    choices.add(
        "To keep every commit up to %s, without these tables, add:%s"
            .formatted(received.lsn().lsn(), options(received)));
    choices.add("The last whole rows of a table that is left out are kept under another name.");
    return new ProblemException(
        "tables are missing at %s, the last commit that the site has"
            .formatted(received.lsn().lsn()),
        received.missing().entrySet().stream()
            .map(each -> each.getKey() + ": " + each.getValue())
            .collect(Collectors.joining("\n")),
        String.join("\n", choices));
  }

  private static String span(TimedLsn from, TimedLsn to) {
    return from.micros() == 0 || to.micros() < from.micros()
        ? ""
        : " (%d s of them)".formatted((to.micros() - from.micros() + 999_999) / 1_000_000);
  }

  private static String options(Ending ending) {
    return ending.missing().keySet().stream()
        .map(table -> " " + option(table))
        .collect(Collectors.joining());
  }

  /** The option that gives this table up, quoted for a shell. */
  public static String option(String table) {
    return "--without-table "
        + (table.matches("\\w[\\w.]*") ? table : "'" + table.replace("'", "'\\''") + "'");
  }
}
