package tidemark.node.base.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The settings that concern only the process that reads them, and no other node. */
public record LocalSettings(Optional<Path> dataDir, Optional<InetSocketAddress> listen) {
  private static final Pattern ADDRESS = Pattern.compile("(.*):(\\d{1,5})");

  static LocalSettings read(TomlSection root, Path folder) {
    if (root.has("data-dir") && root.has("nodes")) {
      root.reportProblem(
          "data-dir", "\"data-dir\" is not for a cluster", "Give each node its own.");
    }
    return new LocalSettings(
        root.get("data-dir", TomlSection::text).map(folder::resolve),
        // An address serves the status page, metrics and probes; there is no gain to measure. It is
        // off since only the operator knows a port that may be opened. Set it for monitoring or a
        // load balancer. See journal/why-it-waits.md.
        root.get("listen", value -> address(TomlSection.text(value))));
  }

  /** Throws {@link IllegalArgumentException} with a hint. */
  public static InetSocketAddress address(String text) {
    Matcher form = ADDRESS.matcher(text);
    if (!form.matches() || Integer.parseInt(form.group(2)) > 65535) {
      throw new IllegalArgumentException("Write it as 127.0.0.1:8080.");
    }
    String host = form.group(1).isEmpty() ? "127.0.0.1" : form.group(1);
    return new InetSocketAddress(host, Integer.parseInt(form.group(2)));
  }
}
