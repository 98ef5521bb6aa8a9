package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * A restored backup of a replica names the original's slot. A Tidemark on it must neither take nor
 * drop that slot while the original's is reading it.
 */
public record ClonedReplicaCheck(Config config, Source source) {
  /**
   * For a command. A replica that is being fed is the original, even if it has moved. One that is
   * being built may be.
   */
  public void checkUnlessFed(Installation first) {
    try {
      if (first.stored().flatMap(Installation.Stored::setup).isPresent() && !first.isBeingFed()) {
        check(first);
      }
    } catch (SQLException e) {
      // The command's other checks explain it, and a node checks again before it takes the slot.
    }
  }

  /** For a node that has no queues, so that the slot's reader is none of its own. */
  void check(Installation first) throws SQLException {
    Optional<String> id = first.stored().map(Installation.Stored::id);
    if (id.isEmpty()) {
      return;
    }
    try (Scope scope = new Scope()) {
      for (SourceObjects.Found slot : source.installations(scope)) {
        if (slot.replicator().equals(id.get())
            && slot.inUse()
            && !slot.replica().isEmpty()
            && config.copies().stream().noneMatch(copy -> slot.isFor(copy.uri()))) {
          throw new ProblemException(
              "another Tidemark is reading replication slot " + slot.name(),
              "The slot was made for %s, and %s may be a restored backup of that replica."
                  .formatted(slot.replica(), config.replica()),
              "Give a second Tidemark an empty database. If the replica has moved, stop the slot's reader, or wait for wal_sender_timeout if that is gone.");
        }
      }
    }
  }
}
