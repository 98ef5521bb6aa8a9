package tidemark.node.io.cluster;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.handover.DecoderStatus;
import tidemark.core.log.Lsn;
import tidemark.node.base.task.Signal;

/**
 * What capture wants an operator to know, even when it has no link to the gate. Setting a message
 * never blocks: a separate thread writes the latest ones to ZooKeeper.
 */
public final class CaptureWarnings {
  private static final String PATH = Znodes.CAPTURE_WARNINGS;

  /**
   * The current messages. Each is empty if there is nothing to report.
   *
   * @param obstacle why capture is not following the WAL
   * @param resync the progress of the tables that are being resynced
   * @param copying present while the obstacle is the initial sync
   * @param decoding which decoder is at work; the next leader reads it for a failed audit
   * @param sequences the warnings of sequences that a promotion could not set
   * @param definitions why the source's grants, views and routines cannot be read
   */
  public record Messages(
      String obstacle,
      String warning,
      String resync,
      SyncProgress copying,
      DecoderStatus decoding,
      List<String> sequences,
      String definitions) {
    public static final Messages BLANK =
        new Messages("", "", "", null, DecoderStatus.NOT_ENABLED, List.of(), "");

    public Messages {
      decoding = decoding == null ? DecoderStatus.NOT_ENABLED : decoding;
      sequences = sequences == null ? List.of() : sequences;
      definitions = definitions == null ? "" : definitions;
    }

    public List<String> warnings() {
      return Stream.concat(Stream.of(mismatchWarning(), warning, resync), sequences.stream())
          .filter(text -> !text.isEmpty())
          .toList();
    }

    private String mismatchWarning() {
      return decoding.mismatch().isEmpty()
          ? ""
          : new Problem(
                  "physical decoding has been turned off, because its audit found a difference",
                  decoding.mismatch() + " Those tables are resynced, but others may be wrong too.",
                  "Run \"tidemark verify\", resync what differs, and report the bug."
                      + " Starting with decoding = \"logical\" clears this warning.")
              .toString();
    }
  }

  private record Halt(String slot, Lsn read, String text) {}

  private final Signal changed = new Signal();
  private Optional<Halt> halt = Optional.empty();
  private String ofSource = "";
  private String ofSelection = "";
  private String obstacle = "";
  private String resync = "";
  private SyncProgress copying;
  private DecoderStatus decoding = DecoderStatus.NOT_ENABLED;
  private List<String> sequences = List.of();
  private String definitions = "";

  public static Messages read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Messages.class).orElse(Messages.BLANK);
  }

  public synchronized void obstacle(String text) {
    obstacle = text;
    copying = null;
    changed.raise();
  }

  /** A stream has failed after {@code read}, and the next will probably fail there too. */
  public synchronized void halted(String slot, Lsn read, String text) {
    halt = Optional.of(new Halt(slot, read, text));
  }

  /** A new stream ends every obstacle, except one that it has yet to get past. */
  public synchronized void connected(String slot, Lsn read) {
    hasRead(slot, read);
    obstacle(halt.map(Halt::text).orElse(""));
  }

  public synchronized void hasRead(String slot, Lsn read) {
    halt.filter(it -> !it.slot().equals(slot) || !it.read().covers(read))
        .ifPresent(
            passed -> {
              halt = Optional.empty();
              if (obstacle().equals(passed.text())) {
                obstacle("");
              }
            });
  }

  synchronized String obstacle() {
    return obstacle;
  }

  public synchronized void copying(SyncProgress progress) {
    obstacle = progress.toString();
    copying = progress;
    changed.raise();
  }

  /** Ends what {@link #copying} began, and leaves any other obstacle. */
  public synchronized void copied() {
    if (copying != null) {
      obstacle("capture is opening the queues");
    }
  }

  public synchronized void warning(String text) {
    ofSource = text;
    changed.raise();
  }

  /** Why the file's selection of tables is not in force; empty if it is. */
  public synchronized void selection(String text) {
    ofSelection = text;
    changed.raise();
  }

  public synchronized void resync(String text) {
    resync = text;
    changed.raise();
  }

  public synchronized void sequences(List<Problem> warnings) {
    sequences = warnings.stream().map(Problem::toString).toList();
    changed.raise();
  }

  public synchronized void definitions(Optional<Problem> problem) {
    definitions = problem.map(Problem::toString).orElse("");
    changed.raise();
  }

  public synchronized void decoding(DecoderStatus status) {
    decoding = status;
    changed.raise();
  }

  private synchronized Messages messages() {
    String warning = (ofSource + "\n" + ofSelection).strip();
    return new Messages(obstacle, warning, resync, copying, decoding, sequences, definitions);
  }

  /** Only while the term lasts: the successor would never overwrite a late write. */
  public void keepWriting(Leadership leadership) throws Exception {
    for (Optional<Messages> written = Optional.empty(); ; changed.await(Long.MAX_VALUE / 2)) {
      Messages now = messages();
      if (!written.equals(Optional.of(now))) {
        leadership.write(PATH, now);
        written = Optional.of(now);
        Thread.sleep(200);
      }
    }
  }
}
