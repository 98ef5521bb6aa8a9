package tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogSetupTest {
  private static final String TIME = "\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d\\.\\d{3}";

  private final Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

  @Test
  void aLineGoesToStandardErrorWithItsTimeAndLevel() {
    assertThat(stderr().getTarget()).isEqualTo("System.err");
    assertThat(print(null)).matches(TIME + " WARN: lost 2 nodes\\R");
  }

  @Test
  void aStackTraceFollowsItsLine() {
    assertThat(print(new IOException("outer", new IllegalStateException("inner"))))
        .containsPattern("nodes\\Rjava.io.IOException: outer\\R\tat tidemark")
        .contains("Caused by: java.lang.IllegalStateException: inner")
        .endsWith(System.lineSeparator());
  }

  private String print(Throwable cause) {
    LoggingEvent event =
        new LoggingEvent("", root, Level.WARN, "lost {} nodes", cause, new Object[] {2});
    return new String(stderr().getEncoder().encode(event), StandardCharsets.UTF_8);
  }

  private ConsoleAppender<ILoggingEvent> stderr() {
    return (ConsoleAppender<ILoggingEvent>) root.iteratorForAppenders().next();
  }
}
