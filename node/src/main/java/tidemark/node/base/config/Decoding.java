package tidemark.node.base.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;

/** Who decodes the source's WAL. */
public enum Decoding {
  /**
   * Physical if the source lets Tidemark's role in as a standby, and all its types can be printed.
   */
  AUTO,
  /** The source's walsender, with {@code pgoutput}. */
  LOGICAL,
  /** Capture, from the physical WAL, with the walsender as the fallback. */
  PHYSICAL;

  /** Throws {@link IllegalArgumentException} with a hint. */
  public static Decoding parse(String text) {
    return Arrays.stream(values())
        .filter(each -> each.toString().equals(text))
        .findAny()
        .orElseThrow(
            () -> new IllegalArgumentException("Write \"auto\", \"logical\" or \"physical\"."));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
