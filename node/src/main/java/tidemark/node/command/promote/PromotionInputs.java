package tidemark.node.command.promote;

import java.util.List;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.node.command.promote.contents.SourceContents;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.objects.SourceStop;

/**
 * What was learnt from the source and the queues before the servers were fenced. It is stored in
 * the transaction that fences them, so that a repeated promotion needs neither source nor queues.
 *
 * @param gate how far the queues were applied; zero if there were none
 * @param definitions read from a source that had stopped writing; otherwise empty
 * @param sequences likewise
 * @param stop the {@link SourceStop#version} of the source that has stopped; empty if it is not
 *     known to have stayed so
 * @param contents what has been staged from that source, and what could not be; otherwise null
 */
public record PromotionInputs(
    Lsn gate,
    String definitions,
    SequenceReading sequences,
    String stop,
    List<String> notes,
    double seconds,
    SourceContents contents) {
  /** For a promotion with neither the source nor the queues. */
  public static PromotionInputs withoutQueues() {
    return ofLostSource(
        Lsn.ZERO,
        List.of("No queues were read. What they held beyond the final LSN is left out."),
        0);
  }

  static PromotionInputs ofLostSource(Lsn gate, List<String> notes, double seconds) {
    return new PromotionInputs(gate, "", SequenceReading.NONE, "", notes, seconds, null);
  }

  /** The same, when there is no telling whether the source has stayed stopped. */
  PromotionInputs withoutWitness() {
    String note =
        "The promotion was resumed without the source, which may have been opened again meanwhile.";
    return new PromotionInputs(
        gate,
        definitions,
        sequences,
        "",
        Stream.concat(notes.stream(), Stream.of(note)).toList(),
        seconds,
        contents);
  }

  PromotionInputs withNotes(List<String> more) {
    return new PromotionInputs(
        gate,
        definitions,
        sequences,
        stop,
        Stream.concat(notes.stream(), more.stream()).toList(),
        seconds,
        contents);
  }

  PromotionInputs withStop(String version) {
    return new PromotionInputs(gate, definitions, sequences, version, notes, seconds, contents);
  }

  PromotionInputs withContents(SourceContents staged) {
    return new PromotionInputs(gate, definitions, sequences, stop, notes, seconds, staged);
  }

  boolean sourceLost() {
    return stop.isEmpty();
  }

  boolean planned() {
    return !definitions.isEmpty();
  }
}
