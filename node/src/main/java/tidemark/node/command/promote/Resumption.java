package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.promotion.PromotionPhase;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.PromotedCheck;
import tidemark.node.io.source.objects.SourceStop;

/** Finds what an earlier attempt stored when it fenced the site, and whether that still holds. */
record Resumption(PromotionRequest request, ReachableServers reachable) {
  /**
   * Empty if no server is fenced. If the source of a planned promotion has been opened again before
   * the site was, it may have commits that the fenced site will never get.
   */
  Optional<PromotionInputs> inputs(PromotionHooks hooks) throws SQLException {
    Optional<PromotionInputs> begun =
        reachable.stored("basis", PromotionInputs.class).stream().findFirst();
    if (begun.isEmpty()
        || begun.get().sourceLost()
        || hooks.guardsSource()
        || reachable.phases().contains(PromotionPhase.OPEN)) {
      return begun;
    }
    Optional<String> stop = request.source().flatMap(Resumption::versionOfStop);
    if (stop.isEmpty()) {
      return store(begun.get().withoutWitness());
    } else if (stop.get().equals(begun.get().stop())) {
      return begun;
    } else if (!request.sourceLost()) {
      throw new ProblemException(
          "the source has been opened to its clients, or altered, since this promotion stopped it",
          "The replica is fenced, and cannot get what the source has committed since.",
          "To promote it without those commits, add --source-lost.");
    }
    return store(
        PromotionInputs.ofLostSource(
            begun.get().gate(), List.of("The source was opened again during the promotion."), 0));
  }

  private Optional<PromotionInputs> store(PromotionInputs inputs) throws SQLException {
    for (SiteServer server : reachable.servers()) {
      if (PromotedCheck.isPromoted(server.session())) {
        server.session().call("UPDATE tidemark.promotion SET basis = ?", Json.write(inputs));
      }
    }
    return Optional.of(inputs);
  }

  private static Optional<String> versionOfStop(DatabaseUri source) {
    try (Scope asking = new Scope()) {
      return Optional.of(SourceStop.connect(asking, source, "promote").version());
    } catch (SQLException | ProblemException e) {
      return Optional.empty(); // A promotion that has begun needs no source.
    }
  }
}
