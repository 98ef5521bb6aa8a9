package tidemark.node.base.config;

import java.io.IOException;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;

/** {@code include} and {@code exclude} as the configuration file has them now. */
public final class ReloadedSelection implements Supplier<TableSelection> {
  /** Keeps a new selection for the commands that do not read the file. */
  @FunctionalInterface
  public interface Recorder {
    void record(TableSelection selection) throws IOException;
  }

  private final RateLimitedLog problemLog = new RateLimitedLog(LoggerFactory.getLogger(getClass()));
  private final Supplier<Config> reader;
  private final Recorder recorder;
  private TableSelection last;

  /** {@code reader} reads the configuration again, as it was read for {@code first}. */
  public ReloadedSelection(Config first, Supplier<Config> reader, Recorder recorder) {
    this.reader = reader;
    this.recorder = recorder;
    last = first.selection();
  }

  /** A new selection is given out only once it has been recorded. */
  @Override
  public synchronized TableSelection get() {
    try {
      TableSelection now = reader.get().selection();
      if (!now.equals(last)) {
        recorder.record(now);
        last = now;
      }
    } catch (IOException e) {
      problemLog.warn("cannot record the new selection of tables, so it stays as it is: " + e);
    } catch (ConfigException e) {
      problemLog.warn(
          "the configuration has an error now, so the selection of tables stays as it is: "
              + e.problems().get(0).message());
    }
    return last;
  }
}
