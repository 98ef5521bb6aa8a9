package tidemark.node.command.promote;

import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.node.io.sequence.SequenceReading;

/**
 * What was learnt from the source and the queues before the servers were fenced. It is stored in
 * the transaction that fences them, so that a repeated promotion needs neither source nor queues.
 *
 * @param gate how far the queues were applied; zero if there were none
 * @param definitions read from a source that had stopped writing; otherwise empty
 * @param sequences likewise
 */
public record PromotionInputs(
    Lsn gate, String definitions, SequenceReading sequences, List<String> notes, double seconds) {
  /** For a promotion with neither the source nor the queues. */
  public static PromotionInputs withoutQueues() {
    return ofLostSource(
        Lsn.ZERO,
        List.of("No queues were read. What they held beyond the final LSN is left out."),
        0);
  }

  static PromotionInputs ofLostSource(Lsn gate, List<String> notes, double seconds) {
    return new PromotionInputs(gate, "", SequenceReading.NONE, notes, seconds);
  }

  boolean planned() {
    return !definitions.isEmpty();
  }
}
