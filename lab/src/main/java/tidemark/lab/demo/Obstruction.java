package tidemark.lab.demo;

import java.time.Duration;
import java.util.List;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;

/** Stalls one channel for a part of the demo, by locking a busy account on the replica. */
final class Obstruction implements AutoCloseable {
  private static final long LONGEST_SECONDS = 30;

  private final Site replica;
  private final long account;
  private final long from;
  private final long until;
  private List<ReplicaLock> locks = List.of();

  /** It leaves time to open the page before, and to see the replica catch up after. */
  Obstruction(Site replica, long account, Duration demo) {
    this.replica = replica;
    this.account = account;
    from = Math.max(1, Math.min(LONGEST_SECONDS, demo.toSeconds() / 4));
    until = from + Math.min(LONGEST_SECONDS, demo.toSeconds() / 2);
  }

  /** Called once a second. Every copy is locked, or the head would just read another. */
  void at(int second, Screen screen) {
    if (second == from) {
      locks =
          replica.copies().stream()
              .map(copy -> ReplicaLock.onRow(copy.database(), "accounts", account))
              .toList();
      screen.interject(
          "Someone on the replica locks account %d, and its channel stalls.".formatted(account));
    } else if (second == until) {
      close();
      screen.interject("The lock is released.");
    }
  }

  @Override
  public void close() {
    locks.forEach(ReplicaLock::close);
  }
}
