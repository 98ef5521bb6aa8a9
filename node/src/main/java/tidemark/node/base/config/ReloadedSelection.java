package tidemark.node.base.config;

import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;

/** {@code include} and {@code exclude} as the configuration file has them now. */
public final class ReloadedSelection implements Supplier<TableSelection> {
  private final RateLimitedLog problemLog = new RateLimitedLog(LoggerFactory.getLogger(getClass()));
  private final Supplier<Config> reader;
  private TableSelection last;

  /** {@code reader} reads the configuration again, as it was read for {@code first}. */
  public ReloadedSelection(Config first, Supplier<Config> reader) {
    this.reader = reader;
    last = first.selection();
  }

  @Override
  public synchronized TableSelection get() {
    try {
      last = reader.get().selection();
    } catch (ConfigException e) {
      problemLog.warn(
          "the configuration has an error now, so the selection of tables stays as it is: "
              + e.problems().get(0).message());
    }
    return last;
  }
}
