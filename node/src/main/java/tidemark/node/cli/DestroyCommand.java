package tidemark.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.core.ProblemException;
import tidemark.node.Json;
import tidemark.node.config.Config;
import tidemark.node.config.DatabaseUri;
import tidemark.node.config.Member;
import tidemark.node.monitor.StatusClient;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.replica.Installation;
import tidemark.node.source.Footprint;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;

@Command(
    name = "destroy",
    description = "Remove Tidemark from the source, and its queues. The replica is left as it is.")
final class DestroyCommand implements Callable<Integer> {
  private record Removed(List<String> fromSource, List<String> folders) {}

  @Mixin private Locator locator;

  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  @Override
  public Integer call() throws Exception {
    Config config = locator.config();
    if (StatusClient.ask(config).isPresent()) {
      throw new ProblemException("Tidemark is running", "", "Stop it first.");
    }
    try (Scope scope = new Scope()) {
      List<DataDir> folders = new ArrayList<>();
      List<Path> paths =
          config.members().stream().map(Member::dataDir).filter(Files::isDirectory).toList();
      paths.forEach(path -> folders.add(scope.own(new DataDir(path))));
      Optional<Session> source = openSource(scope, config);
      List<String> names =
          source.isEmpty()
              ? List.of()
              : Footprint.find(source.get(), replicatorId(scope, config), config.replica());
      names.forEach(
          name ->
              System.err.println(
                  "On the source: the slot, publication, schema and event triggers " + name));
      paths.forEach(path -> System.err.println("On this machine: the queues and state in " + path));
      if (!confirmed()) {
        throw new ProblemException("nothing was removed", "", "Answer \"yes\", or give --yes.");
      }
      for (String name : names) {
        Footprint.remove(source.orElseThrow(), name);
      }
      for (DataDir folder : folders) {
        folder.clear();
      }
      Removed removed = new Removed(names, paths.stream().map(Path::toString).toList());
      System.out.println(locator.json ? Json.write(removed) : "Removed.");
      return 0;
    } catch (SQLException e) {
      throw new ProblemException(List.of(Source.of(config).cannotUse(e)));
    }
  }

  private static Optional<Session> openSource(Scope scope, Config config) throws SQLException {
    return config.source() instanceof DatabaseUri uri
        ? Optional.of(new Database("source", uri).open(scope, "destroy"))
        : Optional.empty();
  }

  private static Optional<String> replicatorId(Scope scope, Config config) {
    try {
      Session replica = new Database("replica", config.replica()).open(scope, "destroy");
      return new Installation(replica).stored().map(Installation.Stored::id);
    } catch (SQLException e) {
      return Optional.empty(); // A replica that is gone is a common reason to be here.
    }
  }

  private boolean confirmed() throws IOException {
    if (yes) {
      return true;
    }
    System.err.print("Remove these? The replica cannot be resumed afterwards. (yes/no) ");
    return "yes".equals(new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine());
  }
}
