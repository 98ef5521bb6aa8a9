package tidemark.core.controller;

import java.util.List;

/**
 * One step towards rebuilding a copy. The next comes only after its answer. Any may be answered by
 * {@link RebuildEvent.Failed}, after which the next should begin only after a pause.
 */
public sealed interface RebuildAction extends Action {
  String copy();

  /**
   * Read which frame is the first in the queue of each of the copy's channels, and then confirm
   * that this term still lasts: a deposed gate knows only old queue positions, and would give up
   * copies that lack nothing. Answered by {@link RebuildEvent.FirstFramesRead}.
   */
  record ReadFirstFrames(String copy) implements RebuildAction {}

  /**
   * If the database is empty, give it the tables' names, so that readers get SQLSTATE 40001 and not
   * "does not exist". Answered by {@link RebuildEvent.PlaceholdersCreated}.
   */
  record CreatePlaceholders(String copy) implements RebuildAction {}

  /**
   * Take a snapshot of the peer, confirm that this term still lasts, and replace all that the copy
   * holds with the peer's rows, consistent LSN and queue positions. The queues keep what the peer
   * has yet to apply. Answered by {@link RebuildEvent.Finished} or {@link RebuildEvent.GaveWay}.
   */
  record FromPeer(String copy, String peer) implements RebuildAction {}

  /**
   * Fill these copies, all of different shards, from one snapshot of the source. The queues keep
   * every frame for them until {@link RebuildEvent.StartChosen}; the snapshot must be taken after
   * the last of those, and the term confirmed before a copy is emptied. Answered by {@link
   * RebuildEvent.Finished}.
   *
   * @param copy the first of the {@code copies}, which names this rebuild in its events
   */
  record FromSource(String copy, List<String> copies) implements RebuildAction {}

  /**
   * Answers {@link RebuildEvent.AwaitsCapture} at once, within a {@link FromSource}. It has no
   * answer itself.
   */
  record CaptureState(String copy, Outcome outcome) implements RebuildAction {
    public enum Outcome {
      REACHED,

      /** Ask again shortly. */
      ADVANCING,

      /** The rebuild must fail, which releases the queues: they may be full because of it. */
      STALLED
    }
  }
}
