package tidemark.node.cli;

import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidemark.node.Json;
import tidemark.node.config.Config;
import tidemark.node.monitor.Status;
import tidemark.node.monitor.StatusClient;
import tidemark.node.monitor.StatusText;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.replica.Installation;
import tidemark.node.replica.Promoted;
import tidemark.node.task.Scope;

@Command(name = "status", description = "Show the consistent LSN, and what it is waiting for.")
final class StatusCommand implements Callable<Integer> {
  @Mixin private Locator locator;

  @Override
  public Integer call() throws InterruptedException {
    Config config = locator.config();
    Optional<Status> answer = StatusClient.ask(config);
    Status status = answer.orElseGet(() -> fromReplica(config));
    System.out.print(locator.json ? Json.write(status) + "\n" : StatusText.of(status));
    return answer.isPresent() ? 0 : 1;
  }

  private static Status fromReplica(Config config) {
    try (Scope scope = new Scope()) {
      Session session = new Database("replica", config.replica()).open(scope, "status");
      if (Promoted.isSo(session)) {
        return Status.idle(Optional.empty(), "the replica has been promoted");
      }
      return Status.idle(new Installation(session).consistent(), "Tidemark is not running");
    } catch (SQLException e) {
      return Status.idle(
          Optional.empty(), "Tidemark is not running, and the replica does not answer");
    }
  }
}
