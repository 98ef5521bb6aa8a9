package tidemark.node.gate;

import java.util.List;
import tidemark.core.log.Moment;

/** The consistent LSN, and how many frames and bytes each channel has durably finished. */
public record Checkpoint(Moment consistent, List<Long> frames, List<Long> bytes) {
  public long totalBytes() {
    return bytes.stream().mapToLong(Long::longValue).sum();
  }
}
