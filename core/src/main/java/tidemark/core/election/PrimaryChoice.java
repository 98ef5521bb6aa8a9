package tidemark.core.election;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides in which order a source's hosts are tried, and when the connections to a silent one are
 * given up without waiting for their timeouts. It vouches for nothing: capture checks the WAL of
 * whichever server it gets.
 */
public final class PrimaryChoice {
  /** Silence alone ends nothing, so this can be short. */
  public static final Duration SILENCE = Duration.ofMillis(1500);

  /** In the order in which they are tried. */
  private enum Rank {
    PRIMARY,
    OTHER,
    SILENT
  }

  private static final class Host {
    long answeredNanos;
    boolean isPrimary;

    /** The last on which it was a primary; zero if it has not been seen as one. */
    long timeline;

    /** It became a primary beside a working one, as in a drill. */
    boolean isBreakaway;

    /** It was given up for a successor, and has not been seen as a standby since. */
    boolean isReplaced;

    boolean isGivenUp;
  }

  private final List<Host> hosts;

  public PrimaryChoice(int count, long nowNanos) {
    hosts = Stream.generate(Host::new).limit(count).toList();
    hosts.forEach(host -> host.answeredNanos = nowNanos);
  }

  public void answeredAsPrimary(int number, long timeline, long nowNanos) {
    Host host = answered(number, nowNanos);
    host.isPrimary = true;
    host.timeline = timeline;
    for (Host other : hosts) {
      other.isBreakaway |= !host.isReplaced && other.isPrimary && other.timeline > timeline;
    }
  }

  public void answeredAsStandby(int number, long nowNanos) {
    Host host = answered(number, nowNanos);
    host.isPrimary = false;
    host.isBreakaway = false;
    host.isReplaced = false;
  }

  /** It has sent an error, as when it is full, and so may be serving its other connections. */
  public void refused(int number, long nowNanos) {
    answered(number, nowNanos);
  }

  /** The hosts whose connections are to be ended now. Each is named once for each silence. */
  public List<Integer> giveUp(long nowNanos) {
    List<Integer> numbers = new ArrayList<>();
    for (Host host : hosts) {
      List<Host> successors =
          hosts.stream()
              .filter(other -> other.isPrimary && !isSilent(other, nowNanos))
              .filter(other -> other.timeline > host.timeline)
              .toList();
      if (isSilent(host, nowNanos) && !host.isGivenUp && !successors.isEmpty()) {
        host.isGivenUp = true;
        host.isReplaced =
            host.timeline > 0 && successors.stream().anyMatch(other -> !other.isBreakaway);
        numbers.add(hosts.indexOf(host));
      }
    }
    return numbers;
  }

  /** All hosts. Equals stay in the order of the URI. */
  public List<Integer> order(long nowNanos) {
    return IntStream.range(0, hosts.size())
        .boxed()
        .sorted(Comparator.comparing(number -> rank(hosts.get(number), nowNanos)))
        .toList();
  }

  private Host answered(int number, long nowNanos) {
    Host host = hosts.get(number);
    host.answeredNanos = nowNanos;
    host.isGivenUp = false;
    return host;
  }

  private static Rank rank(Host host, long nowNanos) {
    if (isSilent(host, nowNanos)) {
      return Rank.SILENT;
    }
    return host.isPrimary && !host.isReplaced ? Rank.PRIMARY : Rank.OTHER;
  }

  private static boolean isSilent(Host host, long nowNanos) {
    return nowNanos - host.answeredNanos > SILENCE.toNanos();
  }
}
