package tidemark.node.base.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;

/** How a site stores the source's rows. See {@code docs/starting/layouts.md}. */
public enum Layout {
  /** Real tables, which Tidemark's extension writes. The site is one server. */
  TABLES,
  /** Views over row versions, which need no extension, and can have shards and cut-offs. */
  VERSIONS;

  /** Throws {@link IllegalArgumentException} with a hint. */
  public static Layout parse(String text) {
    return Arrays.stream(values())
        .filter(each -> each.toString().equals(text))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("Write \"tables\" or \"versions\"."));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
