package tidemark.core.capture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tidemark.core.Problem;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.source.WalEvent;

/** One attempt at reading the source's log into the queues: events in, frames out. */
public final class Capture {
  /**
   * How capture behaves. Every buffer has its bound here.
   *
   * @param heldBytes what open transactions may hold before the largest is sent ahead in chunks
   * @param cutBytes what the senders may hold before a cut is made without waiting to be asked
   * @param unacknowledgedBytes what may wait in memory for the queues' answer before reading stops
   * @param queueCapBytes what the queues may hold unapplied before reading stops
   * @param manifests whether manifests vouch for idle channels; otherwise each needs heartbeats
   */
  public record Settings(
      long heldBytes,
      long cutBytes,
      long unacknowledgedBytes,
      long queueCapBytes,
      boolean manifests) {}

  /**
   * What is read, and how it is split.
   *
   * @param catalog as it was where this attempt begins to read
   * @param archive makes each new catalog durable, by its commit LSN, for the attempts to come
   */
  public record Subject(
      Catalog catalog, RoutingPlan plan, SourceMessage.Codec notices, CatalogArchive archive) {}

  /** Takes each new catalog, with the revisions that lead to it from the one before. */
  @FunctionalInterface
  public interface CatalogArchive {
    void add(Lsn commit, Catalog catalog, List<SchemaChange> revisions);
  }

  /**
   * What the queues held when this attempt took them over.
   *
   * @param ends the end of each of the share's queues, in its order
   */
  public record Recovered(long attempt, List<QueueOffset> ends, ChannelWatermarks marks) {}

  /** Why reading has to pause (P5). */
  public enum Throttle {
    QUEUES_NOT_ANSWERING,
    QUEUES_FULL
  }

  /** How many channels show at a time that their way is open, however many there are. */
  private static final int HEARTBEATS = 40;

  private final Settings settings;
  private final CapturePartition partition;
  private final Consumer<Frame> queues;
  private final ChannelWatermarks watermarks;
  private final FrameSenders senders;
  private final CapturedSchema schema;
  private final SchemaMessageHandler notices;
  private final OpenTransactions open;

  /** The log has been read, and split, up to here. Always a place where reading can resume. */
  private TimedLsn read;

  /** The highest mark that an earlier attempt left in a channel's queue. */
  private TimedLsn readBefore = TimedLsn.ZERO;

  private int nextHeartbeat;
  private long unacknowledgedBytes;
  private long framesSent;
  private long parkedBytes;
  private long queuedBytes;
  private long appliedBytes;
  private Optional<Problem> obstacle = Optional.empty();

  /** {@code queues} takes each frame, and must later have it {@link #acknowledged}. */
  public Capture(Settings settings, Subject subject, Recovered recovered, Consumer<Frame> queues) {
    this.settings = settings;
    this.queues =
        frame -> {
          unacknowledgedBytes += frame.sizeBytes();
          framesSent++;
          queues.accept(frame);
        };
    watermarks = recovered.marks();
    partition = watermarks.share();
    read = watermarks.lowest();
    senders = new FrameSenders(partition, recovered.attempt(), recovered.ends(), read);
    schema = new CapturedSchema(subject);
    notices = new SchemaMessageHandler(subject, schema);
    open = new OpenTransactions(new ChangeSplitter(schema, notices), senders, settings.heldBytes());
    for (int channel : partition.channels()) {
      FrameSender sender = senders.of(channel);
      queuedBytes += sender.durable().bytes();
      readBefore = readBefore.max(sender.durable().mark());
      if (sender.durable().frames() > 0) {
        // Tells the worker at once to drop what the last attempt left unfinished.
        sender.cut(read, this.queues);
      }
    }
  }

  public void accept(WalEvent event) {
    if (obstacle.isPresent()) {
      return;
    }
    if (event instanceof WalEvent.Content content) {
      open.add(content);
    } else if (event instanceof WalEvent.Commit commit) {
      commit(commit);
    } else if (event instanceof WalEvent.Abort abort) {
      open.abort(abort.context());
    } else if (event instanceof WalEvent.Keepalive keepalive) {
      read = read.max(new TimedLsn(keepalive.lsn(), read.micros()));
    }
    if (senders.openBytes() >= settings.cutBytes()) {
      cut(false);
    }
  }

  private void commit(WalEvent.Commit event) {
    Optional<Transaction> transaction = open.remove(event.xid());
    if (read.covers(event.commit())) {
      // A source that resumes too early repeats what every queue has.
      transaction.ifPresent(repeated -> repeated.rollBack(0));
      return;
    }
    obstacle = transaction.flatMap(Transaction::obstacle);
    if (obstacle.isEmpty()) {
      transaction.ifPresent(committed -> notices.complete(committed, event.commit()));
      transaction.ifPresent(committed -> schema.commit(committed, event.commit().lsn()));
      // Commit times can step back; a skew in time needs them in the log's order.
      read = new TimedLsn(event.commit().lsn(), Math.max(read.micros(), event.commit().micros()));
      transaction.ifPresent(committed -> committed.commit(read, event.xid()));
    }
  }

  /**
   * Frames all that has been read. Cuts go on while throttled: the marks that they carry are what
   * lets the queues drain.
   *
   * @param heartbeats send some also where a manifest would do, to see that the way is open. The
   *     channels take turns, so that a thousand quiet ones cost no more than a few.
   */
  public void cut(boolean heartbeats) {
    boolean vouching = settings.manifests() && !senders.of(partition.manifests()).isCongested();
    senders.cut(
        read,
        channel ->
            (heartbeats && isNextToBeat(channel))
                || !vouching
                || watermarks.owesBeyond(channel, senders.of(channel).sent().mark()),
        queues);
    if (vouching) {
      senders.cutManifest(read, queues);
    }
    if (heartbeats) {
      nextHeartbeat = (nextHeartbeat + HEARTBEATS) % partition.size();
    }
  }

  private boolean isNextToBeat(int channel) {
    return Math.floorMod(partition.indexOf(channel) - nextHeartbeat, partition.size()) < HEARTBEATS;
  }

  /** The frame is durable. Each queue's frames must be acknowledged in order. */
  public void acknowledged(Frame frame) {
    senders.of(frame.queue()).acknowledged(frame);
    watermarks.durable(frame);
    unacknowledgedBytes -= frame.sizeBytes();
    if (frame.queue() != partition.manifests()) {
      queuedBytes += frame.sizeBytes();
    }
  }

  /** The replica has durably taken this many bytes out of the share's channels since they began. */
  public void applied(long bytes) {
    appliedBytes = bytes;
  }

  /** So much of what is unacknowledged is now kept outside memory. It still counts for the cap. */
  public void parked(long bytes) {
    parkedBytes = bytes;
  }

  public Optional<Throttle> throttle() {
    if (unacknowledgedBytes - parkedBytes > settings.unacknowledgedBytes()) {
      return Optional.of(Throttle.QUEUES_NOT_ANSWERING);
    }
    // What an earlier attempt queued above the gate drains only once the other channels have their
    // parts too. If it fills the cap, stopping short of it would be for ever.
    boolean full = unappliedBytes() + unacknowledgedBytes > settings.queueCapBytes();
    return full && read.covers(readBefore) ? Optional.of(Throttle.QUEUES_FULL) : Optional.empty();
  }

  public boolean areQueuesHalfFull() {
    return unappliedBytes() + unacknowledgedBytes > settings.queueCapBytes() / 2;
  }

  public long framesSent() {
    return framesSent;
  }

  public long unacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  public long unappliedBytes() {
    return queuedBytes - appliedBytes;
  }

  /** A committed transaction that cannot be replicated. Reading ends just before it. */
  public Optional<Problem> obstacle() {
    return obstacle;
  }

  /** The catalog at {@link #read}. */
  public Catalog catalog() {
    return schema.catalog();
  }

  /** The rows that are to travel with each piece's notice. They are taken out when it is read. */
  public Map<SourceMessage.Piece, ResyncPiece> offered() {
    return schema.offered();
  }

  /** Whether changes wait for the next cut. */
  public boolean hasItems() {
    return senders.openBytes() > 0;
  }

  /** Where the source's stream starts for a new attempt, and how far it has come later. */
  public TimedLsn read() {
    return read;
  }

  public TimedLsn lowestMark() {
    return watermarks.lowest();
  }

  public CapturePartition share() {
    return partition;
  }

  /** See {@link ChannelWatermarks#vouched}. */
  public TimedLsn vouched() {
    return watermarks.vouched();
  }

  public DurableWatermark tail(int channel) {
    QueueOffset end = senders.of(channel).durable();
    return new DurableWatermark(end.frames(), end.bytes(), watermarks.of(channel));
  }
}
