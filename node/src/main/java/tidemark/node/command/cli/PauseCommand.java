package tidemark.node.command.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Site;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.PauseClient;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

@Command(
    name = "pause",
    description = {
      "Hold the replica at one LSN, until \"tidemark resume\".",
      "The replica stays readable. The pause survives restarts and failovers."
    },
    footer = {
      "%nExample:",
      "  tidemark pause && psql -f month-end.sql replica; tidemark resume",
      "%nWhat has passed the gate is applied first, and this fails if a site needs over 30 s."
    })
final class PauseCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** For a site whose turn comes when another has used up the time. */
  private static final Duration LAST_LOOK = Duration.ofSeconds(2);

  /** {@code reached} is whether every site has applied up to that LSN and stopped. */
  private record Result(boolean paused, String lsn, boolean reached) {}

  @Mixin private ReplicatorOptions replicator;

  @Override
  public Integer call() throws Exception {
    Config config = replicator.config();
    SameReplicatorCheck.ofAll(config);
    Lsn at = PauseClient.pause(config);
    List<Problem> moving = awaitSites(config, at);
    boolean reached = moving.isEmpty();
    if (replicator.json) {
      System.out.println(Json.write(new Result(true, at.toString(), reached)));
    } else {
      System.out.println(
          reached
              ? "Paused at " + at + "."
              : "Pausing at " + at + ", which the replica has yet to reach.");
      System.err.println(
          config.areFramesRedundant()
              ? "Changes pile up in the queues, and once those are full, in the source's WAL."
              : "The source retains all its WAL from here on, so do not stay paused for long.");
    }
    if (!reached) {
      throw new ProblemException(moving);
    }
    return 0;
  }

  /**
   * Returns the sites that may still move. One that has been promoted is no longer ours to hold.
   */
  private static List<Problem> awaitSites(Config config, Lsn at) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    Optional<Status> status = StatusClient.ask(config);
    List<Problem> moving = new ArrayList<>();
    for (Site site : config.sites()) {
      if (status
          .flatMap(known -> known.site(site.name()))
          .filter(known -> known.state() == Status.State.PROMOTED)
          .isPresent()) {
        continue;
      }
      LsnWaiter waiter = LsnWaiter.at(site, () -> Optional.of(config));
      Duration left = Duration.ofNanos(Math.max(deadline - System.nanoTime(), LAST_LOOK.toNanos()));
      if (waiter.await(at, Optional.of(left)).isEmpty()) {
        moving.add(
            new Problem(
                "site %s has not reached %s, and may still move".formatted(site.name(), at),
                waiter.explain(at),
                "The pause stays in force. Repeat this command to wait again, or run \"tidemark resume\"."));
      }
    }
    return moving;
  }
}
