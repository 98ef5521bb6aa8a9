package tidemark.core.controller;

import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

/** From the work on a {@link RebuildAction}. */
public sealed interface RebuildEvent extends Event {
  String copy();

  /** By channel, for those of the copy and any others that were read. */
  record FirstFramesRead(String copy, Map<Integer, Long> firstFrames) implements RebuildEvent {}

  record PlaceholdersCreated(String copy) implements RebuildEvent {}

  /**
   * During a rebuild from the source: the copies will read the queues from here on, or from a later
   * start.
   *
   * @param gate as it was before the offsets were chosen
   * @param offsets for each of the copies' channels, a place that its queue has already reached
   */
  record StartChosen(String copy, TimedLsn gate, Map<Integer, QueueOffset> offsets)
      implements RebuildEvent {}

  /**
   * During a rebuild from the source: it waits for the gate to reach this LSN. Answered by {@link
   * RebuildAction.CaptureState}.
   */
  record AwaitsCapture(String copy, Lsn lsn) implements RebuildEvent {}

  /**
   * A server that is being filled has got nowhere with its statements for {@code apply.give-up}.
   * Repeated while that lasts. See {@link Controller#whyRebuildMustEnd}.
   */
  record Hangs(String copy) implements RebuildEvent {}

  /** The peer has yet to apply what the copy has published. {@link Failed} follows. */
  record PeerIsBehind(String copy) implements RebuildEvent {}

  record Finished(String copy) implements RebuildEvent {}

  /** A rebuild from a peer was ended because it held up a schema change there. */
  record GaveWay(String copy) implements RebuildEvent {}

  record Failed(String copy, String reason) implements RebuildEvent {}
}
