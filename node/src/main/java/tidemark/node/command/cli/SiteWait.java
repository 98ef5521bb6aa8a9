package tidemark.node.command.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Site;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/** Waits until the readers of every site see a resync, for as long as that site makes progress. */
final class SiteWait {
  private static final Duration LOOK = Duration.ofSeconds(3);
  private static final int LOOKS_WITHOUT_PROGRESS = 3;
  private static final Set<Status.State> MOVING =
      Set.of(Status.State.FOLLOWING, Status.State.DEGRADED, Status.State.BEHIND);

  private SiteWait() {}

  /** Returns the sites that stand still below the LSN, other than those that have been promoted. */
  static List<String> pending(List<Site> sites, Supplier<Optional<Config>> replicator, Lsn lsn)
      throws Exception {
    List<String> pending = new ArrayList<>();
    for (Site site : sites) {
      LsnWaiter waiter = LsnWaiter.at(site, replicator);
      for (int still = 0; waiter.await(lsn, Optional.of(LOOK)).isEmpty(); ) {
        Status.State state = stateOf(site, replicator.get());
        still = MOVING.contains(state) ? 0 : still + 1;
        if (state == Status.State.PROMOTED) {
          break;
        } else if (still == LOOKS_WITHOUT_PROGRESS) {
          pending.add(site.name());
          break;
        }
      }
    }
    return pending;
  }

  /** What follows "Done". */
  static String exception(List<String> pending) {
    return pending.isEmpty()
        ? "."
        : ", except at site %s; see \"tidemark status\".".formatted(String.join(", ", pending));
  }

  private static Status.State stateOf(Site site, Optional<Config> config)
      throws InterruptedException {
    Optional<Status> status = config.isEmpty() ? Optional.empty() : StatusClient.ask(config.get());
    return status
        .flatMap(all -> all.site(site.name()))
        .map(Status.Site::state)
        .orElse(Status.State.DOWN);
  }
}
