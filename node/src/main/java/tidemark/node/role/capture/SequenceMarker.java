package tidemark.node.role.capture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.capture.SequenceLeaps;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SchemaChange.SequencesMoved;
import tidemark.core.log.Lsn;
import tidemark.core.schema.SequenceMark;
import tidemark.node.io.sequence.SequenceLook;

/**
 * Puts what {@link SequenceLeaps} finds into the stream, ahead of the commits that wait for the
 * look. It goes the way of an early closure.
 */
final class SequenceMarker {
  /** Records changes for an early commit. Returns false if an earlier attempt has taken that. */
  interface EarlyCommit {
    boolean add(Lsn commit, List<SchemaChange> changes) throws Exception;
  }

  private static final SequencesMoved NOTHING = new SequencesMoved(Map.of(), List.of());

  private final CaptureLoop captureLoop;
  private final SequenceLeaps leaps = new SequenceLeaps();

  /**
   * What has been added at {@link #lastCommit}. The catalog has it once capture has passed that.
   */
  private SequencesMoved last = NOTHING;

  private Lsn lastCommit = Lsn.ZERO;
  private Map<Integer, SequenceMark> marks = Map.of();

  SequenceMarker(CaptureLoop captureLoop) {
    this.captureLoop = captureLoop;
  }

  /**
   * Whether the sequences of these OIDs need no mark at these values. Not for use during a look.
   */
  boolean allows(Map<Integer, Long> values) {
    for (Map.Entry<Integer, Long> each : values.entrySet()) {
      if (!leaps.allows(
          each.getKey(), each.getValue(), marks.get(each.getKey()), System.nanoTime())) {
        return false;
      }
    }
    return true;
  }

  /** For a look while commits go on, when no mark can be made. Returns whether it needs none. */
  boolean accepts(SequenceLook.Result look) {
    Lsn commit = captureLoop.earlyClosureCommit();
    boolean isCalm =
        leaps.judge(look.sequences(), look.flushed(), commit, marks, System.nanoTime()).isEmpty();
    if (isCalm) {
      leaps.accept();
    }
    return isCalm;
  }

  /** Returns the LSN up to which the look may vouch. */
  Lsn mark(SequenceLook.Result look, EarlyCommit early) throws Exception {
    Lsn commit = captureLoop.earlyClosureCommit();
    SequencesMoved pending = commit.equals(lastCommit) ? last : NOTHING;
    marks = pending.applyTo(captureLoop.catalog().source().sequences());
    Optional<SequencesMoved> moved =
        leaps.judge(look.sequences(), look.flushed(), commit, marks, System.nanoTime());
    if (moved.isPresent()) {
      SequencesMoved all = pending.and(moved.get());
      if (!early.add(commit, List.of(all))) {
        // That attempt was about to pass the event that waits, and had looked at the sequences.
        return captureLoop.heldCommit().map(held -> held.commit().lsn()).orElse(look.flushed());
      }
      marks = all.applyTo(marks);
      last = all;
      lastCommit = commit;
    }
    leaps.accept();
    return look.flushed();
  }
}
