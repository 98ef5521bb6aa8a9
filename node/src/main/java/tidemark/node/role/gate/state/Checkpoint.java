package tidemark.node.role.gate.state;

import java.util.List;
import tidemark.core.log.TimedLsn;

/** The consistent LSN, and how many frames and bytes each channel has durably finished. */
public record Checkpoint(TimedLsn consistent, List<Long> frames, List<Long> bytes) {
  public long totalBytes() {
    return bytes.stream().mapToLong(Long::longValue).sum();
  }
}
