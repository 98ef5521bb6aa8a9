package tidemark.core.controller;

import java.util.List;

/**
 * How many frames, and bytes of them, a copy has durably applied or staged, for each of its
 * channels.
 */
public record QueueCursors(List<Long> frames, List<Long> bytes) {
  long totalBytes() {
    long total = 0;
    for (long each : bytes) {
      total += each;
    }
    return total;
  }
}
