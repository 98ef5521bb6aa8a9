package tidemark.node.monitor;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import tidemark.core.log.Lsn;
import tidemark.node.config.Quantity;

/** A status for a person: the answer first, then the channels, worst first. */
public final class StatusText {
  private static final int CHANNELS_SHOWN = 10;
  private static final String ROW = "%7s  %-14s %-14s %9s  %-10s %s%n";

  private StatusText() {}

  public static String of(Status status) {
    StringBuilder text = new StringBuilder();
    text.append(
        status.consistentLsn() == null
            ? "No consistent state yet"
            : "Consistent at " + status.consistentLsn());
    text.append(status.lagMs() == null ? ".\n" : ", " + status.lagMs() + " ms behind.\n");
    Status.Wait wait = status.waitingFor();
    if (wait != null && wait.channel() != null) {
      text.append(
          "Waiting for channel %d (%s): %s%n"
              .formatted(wait.channel(), String.join(", ", wait.tables()), wait.reason()));
    } else if (wait != null) {
      text.append("Waiting: ").append(wait.reason()).append('\n');
    }
    if (status.throttled() != null) {
      text.append("Capture is throttled: ").append(status.throttled()).append(".\n");
    }
    status.warnings().forEach(warning -> text.append("WARNING: ").append(warning).append('\n'));
    if (status.copies().size() > 1) {
      appendSites(status, text.append('\n'));
    }
    if (!status.channels().isEmpty()) {
      appendChannels(status.channels(), text.append('\n'));
    }
    return text.toString();
  }

  private static void appendSites(Status status, StringBuilder text) {
    for (Status.Site site : status.sites()) {
      text.append(
          "Site %s is at %s%s%n"
              .formatted(
                  site.name(),
                  site.consistentLsn(),
                  site.head() == null ? "" : "; read it at " + site.head()));
    }
    for (Status.Copy copy : status.copies()) {
      text.append(
          "  %-14s %-10s %-14s %s%n"
              .formatted(
                  copy.name(),
                  copy.state(),
                  copy.consistentLsn(),
                  Objects.toString(copy.trouble(), copy.read() ? "being read" : "")));
    }
  }

  private static void appendChannels(List<Status.Channel> channels, StringBuilder text) {
    text.append(ROW.formatted("channel", "mark", "reach", "queued", "node", "tables"));
    channels.stream()
        .sorted(
            Comparator.comparing((Status.Channel channel) -> channel.trouble() == null)
                .thenComparing(channel -> Lsn.parse(channel.reach())))
        .limit(CHANNELS_SHOWN)
        .forEach(
            channel ->
                text.append(
                    ROW.formatted(
                        channel.channel(),
                        channel.mark(),
                        channel.reach(),
                        Quantity.showBytes(channel.queuedBytes()),
                        Objects.toString(channel.node(), "-"),
                        String.join(", ", channel.tables())
                            + (channel.trouble() == null ? "" : ": " + channel.trouble()))));
    if (channels.size() > CHANNELS_SHOWN) {
      text.append("(and %d more; --json has all)%n".formatted(channels.size() - CHANNELS_SHOWN));
    }
  }
}
