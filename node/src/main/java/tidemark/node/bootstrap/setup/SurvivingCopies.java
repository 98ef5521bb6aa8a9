package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * Finds the replicator's {@link Setup} when the queues are gone and the first copy is not whole. A
 * start as a new replicator would leave the other copies and the heads behind for good.
 */
record SurvivingCopies(Config config, Source source) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** No node is running yet, so the commands for a running cluster do not apply. */
  private static final String TAKE_IT_OUT =
      "take it out of the configuration and start again. A cluster that has had a reload needs \"tidemark reload --stopped\" in between.";

  /**
   * @param replicator its id, if that is known. Otherwise a copy counts only if the source has its
   *     slot, made for our first copy: any other may be another Tidemark's. If such a slot is idle,
   *     only the operator knows, and this fails.
   */
  Optional<Setup> find(Scope parent, Optional<String> replicator) throws SQLException {
    if (config.copies().size() == 1 || !(config.source() instanceof DatabaseUri)) {
      return Optional.empty();
    }
    try (Scope scope = parent.own(new Scope())) {
      List<SourceObjects.Found> slots =
          replicator.isPresent()
              ? List.of()
              : source.installations(scope).stream()
                  .filter(slot -> !slot.inUse() || slot.isFor(config.replica()))
                  .toList();
      List<String> ids =
          replicator
              .map(List::of)
              .orElse(slots.stream().map(SourceObjects.Found::replicator).toList());
      if (ids.isEmpty()) {
        return Optional.empty();
      }
      List<Setup> whole = new ArrayList<>();
      List<String> silent = new ArrayList<>();
      for (Copy copy : config.copies().subList(1, config.copies().size())) {
        try {
          Setup.on(
                  new Installation(
                      Database.replica(copy.uri())
                          .open(scope, "check")
                          .withNetworkTimeout(TIMEOUT)))
              .filter(setup -> ids.contains(setup.id()))
              .ifPresent(whole::add);
        } catch (SQLException | ProblemException e) {
          silent.add(copy.name());
        }
      }
      List<String> ours =
          replicator
              .map(List::of)
              .orElse(
                  slots.stream()
                      .filter(slot -> slot.isFor(config.replica()))
                      .map(SourceObjects.Found::replicator)
                      .toList());
      Optional<Setup> latest =
          whole.stream()
              .filter(setup -> ours.contains(setup.id()))
              .max(Comparator.comparingInt(setup -> setup.slot().attempt()));
      for (SourceObjects.Found slot : slots) {
        if (latest.isEmpty()
            && whole.stream().anyMatch(setup -> setup.id().equals(slot.replicator()))) {
          throw new ProblemException(
              "another copy belongs to replication slot %s, which was not made for %s"
                  .formatted(slot.name(), config.replica()),
              "A start without that slot's data directory would leave the copy behind for good.",
              "If the first copy was replaced, start once with a new data directory and a fully synced copy as the first of each shard, such as with only the surviving site. Otherwise empty the other copy, or "
                  + TAKE_IT_OUT);
        } else if (slot.inUse() && latest.map(Setup::id).equals(Optional.of(slot.replicator()))) {
          throw new ProblemException(
              "another copy belongs to replication slot %s, which is in use".formatted(slot.name()),
              "The source may not have noticed yet that the slot's reader is gone.",
              "Wait for wal_sender_timeout, or stop the Tidemark that reads the slot.");
        } else if (!slot.inUse() && latest.isEmpty() && !silent.isEmpty()) {
          throw new ProblemException(
              "copy %s does not answer, and may belong to replication slot %s"
                  .formatted(silent.get(0), slot.name()),
              "A start with another slot would leave that copy behind for good.",
              "Bring the copy back, or " + TAKE_IT_OUT);
        }
      }
      return latest;
    }
  }
}
