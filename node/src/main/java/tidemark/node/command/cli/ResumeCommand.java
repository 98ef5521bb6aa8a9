package tidemark.node.command.cli;

import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.role.SameReplicatorCheck;
import tidemark.node.status.PauseClient;

@Command(
    name = "resume",
    description = "End a pause.",
    footer = {"%nExample:", "  tidemark resume && tidemark wait"})
final class ResumeCommand implements Callable<Integer> {
  /** {@code lsn} is where it was paused; null if it was not. */
  private record Result(boolean paused, String lsn) {}

  @Mixin private ReplicatorOptions replicator;

  @Override
  public Integer call() throws InterruptedException {
    Config config = replicator.config();
    SameReplicatorCheck.ofAll(config);
    Optional<String> from = PauseClient.resume(config).map(Lsn::toString);
    System.out.println(
        replicator.json
            ? Json.write(new Result(false, from.orElse(null)))
            : from.map(lsn -> "Resumed from " + lsn + ".").orElse("Replication was not paused."));
    return 0;
  }
}
