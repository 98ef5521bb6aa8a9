package tidemark.core.controller;

import java.util.List;
import tidemark.core.log.Lsn;

/**
 * What every copy that still depends on the queues has durably finished (rule 3 in
 * ARCHITECTURE.md). Capture may trim those frames, and let the source recycle WAL up to that LSN.
 *
 * @param frames for each channel of a capture partition
 */
public record Retention(Lsn consistent, List<Long> frames, long bytes) {
  /** Nothing may be trimmed, because the gate has yet to hear from some copy. */
  public static final Retention UNKNOWN = new Retention(Lsn.ZERO, List.of(), 0);
}
