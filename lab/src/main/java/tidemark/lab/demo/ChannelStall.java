package tidemark.lab.demo;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;

/** Stalls one channel for a part of the demo, by locking a busy account on the replica. */
final class ChannelStall implements AutoCloseable {
  private static final long LONGEST_SECONDS = 30;

  private final Site replica;
  private final long account;
  private final long from;
  private final Duration length;
  private Optional<Instant> since = Optional.empty();
  private List<ReplicaLock> locks = List.of();

  /** It leaves time to open the page before, and to see the replica catch up after. */
  ChannelStall(Site replica, long account, Duration demo) {
    this.replica = replica;
    this.account = account;
    from = Math.max(1, Math.min(LONGEST_SECONDS, demo.toSeconds() / 4));
    length = Duration.ofSeconds(Math.min(LONGEST_SECONDS, demo.toSeconds() / 2));
  }

  boolean isInPlace() {
    return since.isPresent();
  }

  /**
   * Called once a second, or several times at once on a machine that has fallen behind. Every copy
   * is locked, or the head would just read another.
   *
   * @param shown the screen has said that the replica is waiting, which is what this is for
   */
  void at(int second, boolean shown, DemoScreen screen) {
    if (second == from) {
      since = Optional.of(Instant.now());
      locks =
          replica.copies().stream()
              .map(copy -> ReplicaLock.onRow(copy.database(), "accounts", account))
              .toList();
      screen.printAbovePanel(
          "Someone on the replica locks account %d, and its channel stalls.".formatted(account));
    } else if (hasLasted(shown ? length : Duration.ofSeconds(LONGEST_SECONDS))) {
      since = Optional.empty();
      close();
      screen.printAbovePanel("The lock is released.");
    }
  }

  private boolean hasLasted(Duration time) {
    return since.filter(then -> Instant.now().isAfter(then.plus(time))).isPresent();
  }

  @Override
  public void close() {
    locks.forEach(ReplicaLock::close);
  }
}
