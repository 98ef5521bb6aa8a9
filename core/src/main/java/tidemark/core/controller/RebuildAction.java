package tidemark.core.controller;

import java.util.List;
import java.util.Map;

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
   *
   * @param needed by channel, the first frame that some copy of its shard has yet to finish
   * @param others the channels of its site's other shards
   */
  record ReadFirstFrames(String copy, Map<Integer, Long> needed, List<Integer> others)
      implements RebuildAction {
    /**
     * Which channels to read besides. Whether a shard that lacks frames is rebuilt alone depends on
     * whether the others have theirs.
     */
    public List<Integer> alsoToRead(Map<Integer, Long> first) {
      return needed.keySet().stream().anyMatch(channel -> needed.get(channel) < first.get(channel))
          ? others
          : List.of();
    }
  }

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
