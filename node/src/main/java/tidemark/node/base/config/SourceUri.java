package tidemark.node.base.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where the WAL comes from. {@code toString} never shows a password. */
public sealed interface SourceUri permits DatabaseUri, SourceUri.Generator {
  /** A generator of synthetic WAL; see {@code docs/internals/generator-protocol.md}. */
  record Generator(String host, int port) implements SourceUri {
    @Override
    public String toString() {
      return "generator://" + host + ":" + port;
    }
  }

  /** Throws {@link IllegalArgumentException} with the reason, which does not repeat the text. */
  static SourceUri parse(String text) {
    Matcher generator = Pattern.compile("generator://([^:/]+):(\\d{1,5})/?").matcher(text);
    return generator.matches()
        ? new Generator(generator.group(1), Integer.parseInt(generator.group(2)))
        : DatabaseUri.parseWithHosts(text, System.getenv());
  }
}
