package tidemark.lab.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;

/**
 * Answers for any LSN, and quickly when asked in rising order. A question that comes too late for
 * the leading model goes to a second one behind it, which at worst starts from the log's beginning.
 */
final class Oracle {
  private final WorkloadLayout layout;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** The leading one first. */
  private final List<DataModel> models = new ArrayList<>();

  Oracle(WorkloadLayout layout) {
    this.layout = layout;
  }

  /** Questions about the same state are answered in parallel. */
  <T> T at(long lsn, Function<DataModel, T> question) {
    Lock reading = lock.readLock();
    while (true) {
      reading.lock();
      try {
        Optional<DataModel> ready =
            models.stream().filter(model -> model.standsAt(lsn)).findFirst();
        if (ready.isPresent()) {
          return question.apply(ready.get());
        }
      } finally {
        reading.unlock();
      }
      moveTo(lsn);
    }
  }

  private void moveTo(long lsn) {
    lock.writeLock().lock();
    try {
      if (models.stream().noneMatch(model -> model.canReach(lsn))) {
        if (models.size() == 2) {
          models.remove(1);
        }
        models.add(new DataModel(layout));
      }
      models.stream().filter(model -> model.canReach(lsn)).findFirst().orElseThrow().advanceTo(lsn);
    } finally {
      lock.writeLock().unlock();
    }
  }
}
