package tidemark.core.tables;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.apply.Batch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;

/**
 * Decides which large transactions are written while they are open, each on a leader of its own,
 * and when such a leader has to roll back. Any thread may call it.
 *
 * <p>A chunk is written only after a batch has staged it and committed. That batch had all earlier
 * parts of the chunk's channel, and so every earlier change to the chunk's keys. At the commit, the
 * batches stop just before it, and the next one is written on the stream's leader: the remaining
 * chunks, the positions and the consistent LSN.
 *
 * <p>The batches always win. If a rollback undoes what was written, a table changes, or a batch
 * waits for a lock of the stream's, that starts again from its chunks, which stay staged until the
 * commit. After a few tries it waits for the commit. A crash loses only work.
 */
public final class EarlyWrites {
  private static final int MOST_RESTARTS = 3;

  /** An open transaction keeps all dead rows on the replica, and a lost one may never end. */
  private static final long LONGEST_IDLE_NANOS = Duration.ofMinutes(10).toNanos();

  /** A chunk that the open batch stages. */
  private record Uncommitted(OpenStream.Name name, int channel, long number, int bytes) {}

  private final int mostLeaders;
  private final long leastBytes;
  private final Map<OpenStream.Name, OpenStream> streams = new LinkedHashMap<>();
  private final List<Uncommitted> uncommitted = new ArrayList<>();
  private long newestAttempt;

  /** How many batches have committed, which is the number of the open one. */
  private long batch;

  private Optional<SiteSchema> schema = Optional.empty();

  /** The open batch has come to a barrier, so {@link #schema} may be out of date, or ahead. */
  private boolean isSchemaChanging;

  /** {@code leastBytes} of chunks make a transaction worth a leader. */
  public EarlyWrites(int mostLeaders, long leastBytes) {
    this.mostLeaders = mostLeaders;
    this.leastBytes = leastBytes;
  }

  /**
   * No batch is open, and the replica has this schema.
   *
   * @param isAsLeft false if another node may have committed batches meanwhile
   */
  public synchronized void batchesBegin(SiteSchema committed, boolean isAsLeft) {
    uncommitted.clear();
    isSchemaChanging = false;
    for (OpenStream each : List.copyOf(streams.values())) {
      if (!isAsLeft || each.state == OpenStream.State.COMMITTING) {
        forget(each);
      }
    }
    schemaChanged(committed);
  }

  /**
   * Comes before a job is written.
   *
   * @throws StartOverException if its batch relies on rows that have been rolled back since
   */
  public synchronized void writing(Job job) {
    for (Job.Share share : job.shares()) {
      List<StagedChanges.Step> steps = share.changes().steps();
      int first = steps.lastIndexOf(new StagedChanges.Clear(share.channel())) + 1;
      if (share.attempt() > newestAttempt) {
        newestAttempt = share.attempt();
        List.copyOf(streams.values()).forEach(this::forget);
      }
      if (share.attempt() == newestAttempt) {
        steps.subList(first, steps.size()).forEach(this::follow);
      }
    }
    isSchemaChanging |= !job.barriers().isEmpty();
    job.stream().ifPresent(this::requireIntact);
  }

  /** For a stream whose commit is being written. See {@link #writing}. */
  public synchronized void requireIntact(OpenStream stream) {
    if (isOver(stream)) {
      throw new StartOverException("the rows that were written early have been rolled back");
    }
  }

  private void follow(StagedChanges.Step step) {
    if (step instanceof StagedChanges.Put put) {
      OpenStream.Name name = new OpenStream.Name(newestAttempt, put.chunk().stream());
      streams.computeIfAbsent(name, OpenStream::new).on(put.channel());
      uncommitted.add(
          new Uncommitted(name, put.channel(), put.number(), put.chunk().encoded().length));
    } else if (step instanceof StagedChanges.RollBack back) {
      find(newestAttempt, back.stream()).ifPresent(stream -> rollBack(stream, back));
    } else if (step instanceof StagedChanges.Remove applied) {
      find(newestAttempt, applied.stream())
          .filter(stream -> stream.state != OpenStream.State.COMMITTING)
          .ifPresent(this::forget);
    }
  }

  private void rollBack(OpenStream stream, StagedChanges.RollBack back) {
    OpenStream.OnChannel own = stream.on(back.channel());
    boolean wasWritten = own.newestSavepoint >= back.savepoint();
    own.undo(back.savepoint(), batch);
    own.isBlocked = false;
    if (back.savepoint() == 0) {
      stream.channels.remove(back.channel());
      uncommitted.removeIf(it -> it.name().equals(stream.name) && it.channel() == back.channel());
    }
    if (stream.channels.isEmpty()) {
      forget(stream);
    } else if (wasWritten) {
      restart(stream);
    }
  }

  /** The open batch has made schema changes. */
  public synchronized void schemaChanged(SiteSchema now) {
    for (OpenStream each : List.copyOf(streams.values())) {
      if (each.state == OpenStream.State.WRITING
          && !each.tables.stream().allMatch(id -> now.keeps(id, schema.orElseThrow()))) {
        restart(each);
      }
    }
    schema = Optional.of(now);
  }

  /** The batch that ends with this job has committed. Returns the streams that get a leader now. */
  public synchronized List<OpenStream> committed(Job last, long nowNanos) {
    last.stream().ifPresent(this::forget);
    batch++;
    isSchemaChanging = false;
    for (Uncommitted chunk : uncommitted) {
      OpenStream stream = streams.get(chunk.name());
      if (stream != null) {
        stream.on(chunk.channel()).staged = chunk.number();
        stream.stagedBytes += chunk.bytes();
        stream.stagedNanos = nowNanos;
      }
    }
    uncommitted.clear();
    return streams.isEmpty() ? List.of() : review(nowNanos);
  }

  private List<OpenStream> review(long nowNanos) {
    List<OpenStream> starting = new ArrayList<>();
    long leaders =
        streams.values().stream().filter(it -> it.state == OpenStream.State.WRITING).count();
    for (OpenStream each : List.copyOf(streams.values())) {
      if (nowNanos - each.stagedNanos > LONGEST_IDLE_NANOS) {
        forget(each);
      } else if (each.state == OpenStream.State.WAITING) {
        each.channels.values().forEach(own -> own.seen(batch));
        if (each.restarts <= MOST_RESTARTS
            && each.commit.equals(Lsn.MAX)
            && each.stagedBytes >= leastBytes
            && leaders + starting.size() < mostLeaders) {
          each.state = OpenStream.State.WRITING;
          starting.add(each);
        }
      }
    }
    return starting;
  }

  /** The stream's leader has failed, or a batch waits for one of its locks. */
  public synchronized void restart(OpenStream stream) {
    if (!isOver(stream)) {
      stream.state = OpenStream.State.OVER;
      streams.put(stream.name, stream.again());
    }
  }

  private void forget(OpenStream stream) {
    stream.state = OpenStream.State.OVER;
    streams.remove(stream.name);
  }

  /** Whether its leader has to roll back, unless it has committed. */
  public synchronized boolean isOver(OpenStream stream) {
    return stream.state == OpenStream.State.OVER;
  }

  private Optional<OpenStream> find(long attempt, long stream) {
    return Optional.ofNullable(streams.get(new OpenStream.Name(attempt, stream)));
  }

  /**
   * A channel has come to a stream's commit. Returns whether the batch may go on there. If not,
   * that commit needs a batch of its own.
   *
   * @param canIsolate false while a closed table keeps the batch from ending
   */
  synchronized boolean reachCommit(OpenStream.Name name, Lsn commit, boolean canIsolate) {
    OpenStream stream = streams.get(name);
    if (stream == null || stream.state == OpenStream.State.COMMITTING) {
      return true;
    } else if (canIsolate && stream.hasTakenAny()) {
      stream.commit = commit;
      return false;
    }
    // It stays on record, so that the jobs before this one do not make it start again.
    restart(stream);
    streams.get(name).commit = commit;
    return true;
  }

  /** The stream on whose leader the batch of exactly this commit is to be written, if any. */
  synchronized Optional<OpenStream> takeOver(Lsn commit) {
    Optional<OpenStream> due =
        streams.values().stream()
            .filter(each -> each.state == OpenStream.State.WRITING && each.commit.equals(commit))
            .findAny();
    due.ifPresent(OpenStream::beginCommit);
    return due;
  }

  /**
   * The next rows for the stream's leader: about {@code channelBytes} of each channel's chunks.
   * Empty if there are none before the next batch commits. Only one thread may ask for each stream.
   *
   * @param stage reads what batches have committed
   */
  public Optional<Job> nextJob(OpenStream stream, BatchPlanner.Stage stage, long channelBytes) {
    List<Job.Share> shares = new ArrayList<>();
    for (int channel : channelsWithWork(stream)) {
      Optional<Batch> changes = Optional.empty();
      for (long bytes = 0; bytes < channelBytes; ) {
        Optional<Reading> reading = beginReading(stream, channel);
        Optional<StagedChanges.Staged> chunk =
            reading.flatMap(it -> stage.nextChunk(channel, stream.name.stream(), it.own().taken));
        List<Change> rows = chunk.map(StagedChanges.Staged::changes).orElse(List.of());
        if (chunk.isEmpty()
            || !take(
                stream,
                reading.get(),
                chunk.get().number(),
                Contents.of(rows, reading.get().schema()))) {
          break;
        }
        changes = changes.or(() -> Optional.of(reading.get().schema().newBatch()));
        for (Change row : rows) {
          changes.orElseThrow().add(row, Lsn.MAX);
        }
        bytes += chunk.get().encoded().length;
      }
      changes.ifPresent(it -> shares.add(new Job.Share(channel, stream.name.attempt(), it)));
    }
    return shares.isEmpty()
        ? Optional.empty()
        : Optional.of(new Job(shares, List.of(), Optional.empty(), Optional.empty()));
  }

  /** What a read of a channel's next chunk began with. */
  private record Reading(int channel, OpenStream.OnChannel own, SiteSchema schema) {}

  /** What a chunk would write. Unless it {@code isPlain}, it has to wait for the commit. */
  private record Contents(boolean isPlain, int newestSavepoint, Set<Integer> tables) {
    static Contents of(List<Change> changes, SiteSchema schema) {
      boolean isPlain = true;
      int newest = -1;
      Set<Integer> tables = new HashSet<>();
      for (Change change : changes) {
        isPlain = isPlain && schema.mayWriteEarly(change);
        newest = Math.max(newest, change.savepoint());
        tables.add(change.table());
      }
      return new Contents(isPlain, newest, tables);
    }
  }

  private synchronized List<Integer> channelsWithWork(OpenStream stream) {
    stream.channels.values().forEach(own -> own.seen(batch));
    return stream.channels.keySet().stream().filter(id -> stream.on(id).hasWork()).toList();
  }

  private synchronized Optional<Reading> beginReading(OpenStream stream, int channel) {
    return Optional.ofNullable(stream.channels.get(channel))
        .filter(own -> mayWrite(stream) && own.hasWork())
        .map(own -> new Reading(channel, own, schema.orElseThrow()));
  }

  private boolean mayWrite(OpenStream stream) {
    return stream.state == OpenStream.State.WRITING && !isSchemaChanging;
  }

  /** Counts the chunk as written, unless a batch has done something meanwhile that it may miss. */
  private synchronized boolean take(
      OpenStream stream, Reading reading, long number, Contents contents) {
    OpenStream.OnChannel own = reading.own();
    if (!mayWrite(stream)
        || !own.equals(stream.channels.get(reading.channel()))
        || !schema.equals(Optional.of(reading.schema()))
        || number > own.staged
        || own.mayHaveUndone(contents.newestSavepoint())) {
      return false;
    } else if (!contents.isPlain()) {
      own.isBlocked = true;
      return false;
    }
    own.taken = number;
    own.newestSavepoint = Math.max(own.newestSavepoint, contents.newestSavepoint());
    stream.tables.addAll(contents.tables());
    return true;
  }
}
