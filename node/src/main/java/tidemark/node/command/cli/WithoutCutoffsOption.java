package tidemark.node.command.cli;

import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.io.replica.versions.cutoff.KeptCutoffs;

/** For a command that ends the cut-offs: the operator has to name them. */
final class WithoutCutoffsOption {
  private static final String ALL = "*";

  // Lets the command go on; there is no gain to measure. It is off since a cut-off may be all that
  // is left of the closed books. Use it after exporting those. See journal/closed-books.md.
  @Option(
      names = "--without-cutoff",
      paramLabel = "NAME",
      description =
          "Go on although that ends this cut-off. Repeat it for each, or give '*' for all.")
  private List<String> named = List.of();

  /** Present if some of them were not named. {@code action} is the subject of a sentence. */
  Optional<Problem> obstacle(KeptCutoffs kept, String action) {
    List<String> others =
        kept.names().stream()
            .filter(name -> !named.contains(name) && !named.contains(ALL))
            .toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "%s would end these cut-offs: %s".formatted(action, String.join(", ", others)),
                "Nothing was changed.",
                "Save those that you need with \"tidemark export --as-of\". Then name each with --without-cutoff."));
  }

  void require(KeptCutoffs kept, String action) {
    Optional<Problem> obstacle = obstacle(kept, action);
    if (obstacle.isPresent()) {
      throw new ProblemException(List.of(obstacle.get()));
    }
  }
}
