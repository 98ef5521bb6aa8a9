package tidemark.node.io.cluster;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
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

  private final AtomicReference<Messages> page = new AtomicReference<>(Messages.BLANK);
  private final Signal changed = new Signal();
  private Optional<Halt> halt = Optional.empty();
  private String ofSource = "";
  private String ofSelection = "";

  public static Messages read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Messages.class).orElse(Messages.BLANK);
  }

  public synchronized void obstacle(String text) {
    page.updateAndGet(
        now ->
            new Messages(
                text,
                now.warning(),
                now.resync(),
                null,
                now.decoding(),
                now.sequences(),
                now.definitions()));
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

  String obstacle() {
    return page.get().obstacle();
  }

  public void copying(SyncProgress progress) {
    page.updateAndGet(
        now ->
            new Messages(
                progress.toString(),
                now.warning(),
                now.resync(),
                progress,
                now.decoding(),
                now.sequences(),
                now.definitions()));
    changed.raise();
  }

  /** Ends what {@link #copying} began, and leaves any other obstacle. */
  public void copied() {
    if (page.get().copying() != null) {
      obstacle("capture is opening the queues");
    }
  }

  public synchronized void warning(String text) {
    ofSource = text;
    joinWarnings();
  }

  /** Why the file's selection of tables is not in force; empty if it is. */
  public synchronized void selection(String text) {
    ofSelection = text;
    joinWarnings();
  }

  private void joinWarnings() {
    String text = (ofSource + "\n" + ofSelection).strip();
    page.updateAndGet(
        now ->
            new Messages(
                now.obstacle(),
                text,
                now.resync(),
                now.copying(),
                now.decoding(),
                now.sequences(),
                now.definitions()));
    changed.raise();
  }

  public void resync(String text) {
    page.updateAndGet(
        now ->
            new Messages(
                now.obstacle(),
                now.warning(),
                text,
                now.copying(),
                now.decoding(),
                now.sequences(),
                now.definitions()));
    changed.raise();
  }

  public void sequences(List<Problem> warnings) {
    List<String> texts = warnings.stream().map(Problem::toString).toList();
    page.updateAndGet(
        now ->
            new Messages(
                now.obstacle(),
                now.warning(),
                now.resync(),
                now.copying(),
                now.decoding(),
                texts,
                now.definitions()));
    changed.raise();
  }

  public void definitions(Optional<Problem> obstacle) {
    String text = obstacle.map(Problem::toString).orElse("");
    page.updateAndGet(
        now ->
            new Messages(
                now.obstacle(),
                now.warning(),
                now.resync(),
                now.copying(),
                now.decoding(),
                now.sequences(),
                text));
    changed.raise();
  }

  public void decoding(DecoderStatus status) {
    page.updateAndGet(
        now ->
            new Messages(
                now.obstacle(),
                now.warning(),
                now.resync(),
                now.copying(),
                status,
                now.sequences(),
                now.definitions()));
    changed.raise();
  }

  /** Only while the term lasts: the successor would never overwrite a late write. */
  public void keepWriting(Leadership leadership) throws Exception {
    for (Optional<Messages> written = Optional.empty(); ; changed.await(Long.MAX_VALUE / 2)) {
      Messages now = page.get();
      if (!written.equals(Optional.of(now))) {
        leadership.write(PATH, now);
        written = Optional.of(now);
        Thread.sleep(200);
      }
    }
  }
}
