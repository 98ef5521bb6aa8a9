package tidemark.node.source;

import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.config.ConfigException;

/** The ways in which a source can stop being the one that we were reading. */
final class SlotProblems {
  private static final String START_OVER =
      "Run \"tidemark destroy\" and start again with an empty replica.";

  private SlotProblems() {}

  static void checkSystem(Source.Slot slot, String system) {
    if (!slot.system().equals(system)) {
      throw new ConfigException(
          "the source is not the one that the replica was copied from",
          "It identifies itself as %s, not %s.".formatted(system, slot.system()),
          "Check the source's URI.");
    }
  }

  static void checkNotAhead(Lsn released, Lsn needed) {
    if (!needed.covers(released)) {
      throw new ProblemException(
          "the source has released log that is in neither the queues nor the replica's reach",
          "It starts at %s, but %s is needed.".formatted(released, needed),
          "If the data directory is an old copy, remove it: the queues are then rebuilt from the"
              + " replica's position. If that fails too: "
              + START_OVER);
    }
  }

  static ProblemException lost(String what) {
    return new ProblemException(
        what + " is gone from the source", "Changes may have been missed since.", START_OVER);
  }
}
