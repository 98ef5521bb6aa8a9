package tidemark.lab.fuzz;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;

/** Clients that read the replica all the time. Their reads are kept until they can be verified. */
final class BackgroundReaders implements AutoCloseable {
  private static final int READERS = 2;
  private static final Duration GAP = Duration.ofMillis(15);

  private final BlockingQueue<ReplicaRead> reads = new ArrayBlockingQueue<>(500);
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(READERS);

  void start(List<Database> heads) {
    for (int i = 0; i < READERS; i++) {
      ReplicaReader reader = new ReplicaReader(heads, i);
      threads.execute(() -> keepReading(reader));
    }
  }

  private void keepReading(ReplicaReader reader) {
    try (reader) {
      while (!threads.isShutdown()) {
        for (ReplicaRead read : reader.readAnything().stream().toList()) {
          reads.put(read);
        }
        Wait.sleep(GAP);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  /** Verifies the reads so far. No commit may be under way on the source. */
  void checkAgainst(SourceHistory history) {
    for (ReplicaRead read = reads.poll(); read != null; read = reads.poll()) {
      history.check(read);
    }
    if (failure.get() != null) {
      throw failure.get();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
