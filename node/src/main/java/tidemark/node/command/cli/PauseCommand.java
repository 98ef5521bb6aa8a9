package tidemark.node.command.cli;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.LsnWaiter;
import tidemark.node.status.PauseClient;

@Command(
    name = "pause",
    description = {
      "Hold the replica at one LSN, until \"tidemark resume\".",
      "The replica stays readable. The pause survives restarts and failovers."
    },
    footer = {
      "%nExample:",
      "  tidemark pause && psql -f month-end.sql replica; tidemark resume",
      "%nWhat has passed the gate is applied first, and this waits up to 30 s for that."
    })
final class PauseCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** {@code reached} is whether the first site has applied up to that LSN and stopped. */
  private record Result(boolean paused, String lsn, boolean reached) {}

  @Mixin private ReplicatorOptions replicator;

  @Override
  public Integer call() throws Exception {
    Config config = replicator.config();
    SameReplicatorCheck.ofAll(config);
    Lsn at = PauseClient.pause(config);
    boolean reached =
        LsnWaiter.at(config.sites().get(0), () -> Optional.of(config))
            .await(at, Optional.of(TIMEOUT))
            .isPresent();
    if (replicator.json) {
      System.out.println(Json.write(new Result(true, at.toString(), reached)));
    } else {
      System.out.println(
          reached
              ? "Paused at " + at + "."
              : "Pausing at " + at + ", which the replica has yet to reach.");
      System.err.println(
          config.queue().replicationFactor() > 1
              ? "Changes pile up in the queues, and once those are full, in the source's WAL."
              : "The source retains all its WAL from here on, so do not stay paused for long.");
    }
    return 0;
  }
}
