package tidemark.node.embedded;

import java.io.IOException;
import java.util.Optional;
import tidemark.node.base.task.Retry;

/** Lets writes through until one fails, and none after that. */
public final class WriteFailureLatch {
  public interface Write {
    void run() throws IOException;
  }

  private volatile Optional<Throwable> failure = Optional.empty();

  /** The caller keeps writes that could harm each other from running at the same time. */
  public void guard(Write write) throws IOException {
    check();
    try {
      write.run();
    } catch (IOException | RuntimeException | Error e) {
      trip(e);
      throw e;
    }
  }

  /** Lets no write through from now on. */
  public void trip(Throwable cause) {
    failure = Optional.of(failure.orElse(cause));
  }

  public void check() throws IOException {
    if (failure.isPresent()) {
      throw new IOException("a write has failed: " + Retry.reason(failure.get()), failure.get());
    }
  }
}
