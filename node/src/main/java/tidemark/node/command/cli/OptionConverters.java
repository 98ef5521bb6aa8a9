package tidemark.node.command.cli;

import java.time.Duration;
import picocli.CommandLine.TypeConversionException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Quantity;

/** The kinds of value that options have, beyond those that the parser knows. */
final class OptionConverters {
  private OptionConverters() {}

  static Lsn lsn(String text) {
    if (!text.matches("([0-7]?\\p{XDigit}{1,7})/\\p{XDigit}{1,8}")) {
      throw new TypeConversionException("write it like 16/B374D848");
    }
    return Lsn.parse(text);
  }

  /** A bare number is seconds, as for {@code pg_ctl}. */
  static Duration duration(String text) {
    try {
      return Quantity.duration(text.matches("\\d+") ? text + "s" : text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("write it like 500ms, 10s or 5min");
    }
  }

  /** Not left to the parser, whose errors quote the text. */
  static DatabaseUri replica(String text) {
    try {
      return DatabaseUri.parse(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("the replica URI is not valid", e.getMessage(), "");
    }
  }
}
