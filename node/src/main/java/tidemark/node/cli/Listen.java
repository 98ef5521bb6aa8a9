package tidemark.node.cli;

import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;
import tidemark.node.config.ConfigException;

/** The {@code --listen} option. */
final class Listen {
  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Serve the status over HTTP.")
  private Optional<String> listen = Optional.empty();

  Optional<InetSocketAddress> address() {
    return listen.map(
        text -> {
          Matcher form = Pattern.compile("(.*):(\\d{1,5})").matcher(text);
          if (!form.matches() || Integer.parseInt(form.group(2)) > 65535) {
            throw new ConfigException("--listen is not valid", "", "Write it as 127.0.0.1:8080.");
          }
          String host = form.group(1).isEmpty() ? Ports.LOOPBACK : form.group(1);
          return new InetSocketAddress(host, Integer.parseInt(form.group(2)));
        });
  }
}
