package tidemark.node;

import ch.qos.logback.classic.ClassicConstants;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.status.NopStatusListener;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * Sends the log to standard error. Every start waits for this, and a {@code logback.xml} with a
 * pattern takes several times as long (journal/start-and-drain.md). Logback finds it as a service.
 */
public final class LogSetup extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    if (System.getProperty(ClassicConstants.CONFIG_FILE_PROPERTY) != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    loggers.getStatusManager().add(new NopStatusListener());
    Line line = new Line();
    line.setContext(loggers);
    line.start();
    ConsoleAppender<ILoggingEvent> stderr = new ConsoleAppender<>();
    stderr.setContext(loggers);
    stderr.setTarget("System.err");
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(loggers);
    encoder.setLayout(line);
    encoder.start();
    stderr.setEncoder(encoder);
    stderr.start();

    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(stderr);
    // BookKeeper and ZooKeeper log each failed request, so their log is off and Tidemark reports
    // their faults itself. Turn it on to see why one of them has stopped. Its cost was not
    // measured, and no journal entry is about it.
    root.setLevel(level("TIDEMARK_LOG_LIBRARIES", "OFF"));
    loggers.getLogger("tidemark").setLevel(level("TIDEMARK_LOG", "INFO"));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static Level level(String variable, String usual) {
    return Level.toLevel(
        System.getProperty(variable, System.getenv().getOrDefault(variable, usual)));
  }

  /** The local time, the level and the message; then any stack trace. */
  static final class Line extends LayoutBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME =
        DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS", Locale.ROOT)
            .withZone(ZoneId.systemDefault());

    @Override
    public String doLayout(ILoggingEvent event) {
      return TIME.format(event.getInstant())
          + " "
          + event.getLevel()
          + ": "
          + event.getFormattedMessage()
          + System.lineSeparator()
          + ThrowableProxyUtil.asString(event.getThrowableProxy());
    }
  }
}
