package tidemark.node.embedded.bookkeeper;

import java.io.IOException;
import java.util.Optional;
import tidemark.node.base.task.Retry;

/** Lets writes through until one fails, and none after that. */
final class WriteFailureLatch {
  interface Write {
    void run() throws IOException;
  }

  private volatile Optional<Throwable> failure = Optional.empty();

  /** The caller keeps writes that could harm each other from running at the same time. */
  void guard(Write write) throws IOException {
    check();
    try {
      write.run();
    } catch (IOException | RuntimeException | Error e) {
      failure = Optional.of(failure.orElse(e));
      throw e;
    }
  }

  void check() throws IOException {
    if (failure.isPresent()) {
      throw new IOException("a write has failed: " + Retry.reason(failure.get()), failure.get());
    }
  }
}
