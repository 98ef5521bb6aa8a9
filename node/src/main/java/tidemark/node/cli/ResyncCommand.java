package tidemark.node.cli;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.revision.Revision;
import tidemark.node.Json;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.replica.Installation;
import tidemark.node.replica.Revisions;
import tidemark.node.setup.Setup;
import tidemark.node.source.Recopying;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;

@Command(
    name = "resync",
    description = {
      "Copy tables from the source again.",
      "Meanwhile they raise SQLSTATE 40001 on the replica, and all other tables go on."
    })
final class ResyncCommand implements Callable<Integer> {
  private static final long LOOK_MILLIS = 200;

  @Mixin private Locator locator;

  @Parameters(
      arity = "1..*",
      paramLabel = "TABLE",
      description = "As schema.table. A partitioned table stands for all its partitions.")
  private List<String> names;

  @Option(names = "--no-wait", description = "Return as soon as it has been asked for.")
  private boolean noWait;

  record Result(List<String> tables, String requestedAt, boolean done) {}

  @Override
  public Integer call() throws InterruptedException {
    Config config = locator.config();
    Database replica = new Database("replica", config.replica());
    try (Scope scope = new Scope()) {
      Session session = replica.open(scope, "resync");
      List<Integer> tables = new ArrayList<>();
      Lsn asked = ask(scope, config, setupOf(session), tables);
      if (!locator.json) {
        System.out.println("Asked for a new copy of " + String.join(", ", names) + ".");
      }
      while (!noWait && !isDone(session, asked, tables)) {
        Thread.sleep(LOOK_MILLIS);
      }
      if (locator.json) {
        System.out.println(Json.write(new Result(names, asked.toString(), !noWait)));
      } else {
        System.out.println(noWait ? "\"tidemark status\" shows how far it is." : "Done.");
      }
      return 0;
    } catch (SQLException e) {
      throw new ProblemException(List.of(replica.cannotUse(e)));
    }
  }

  private static Setup setupOf(Session replica) throws SQLException {
    return new Installation(replica)
        .stored()
        .flatMap(Installation.Stored::setup)
        .map(text -> Json.read(text, Setup.class))
        .orElseThrow(
            () ->
                new ProblemException(
                    "the replica has no whole copy yet",
                    "",
                    "Wait for the first copy; see \"tidemark status\"."));
  }

  private Lsn ask(Scope scope, Config config, Setup setup, List<Integer> tables) {
    Source source = Source.of(config);
    try {
      Recopying recopying =
          source
              .recopying(scope, setup.slot())
              .orElseThrow(
                  () ->
                      new ConfigException("only a PostgreSQL source can be copied again", "", ""));
      for (String name : names) {
        List<Integer> found = recopying.tablesUnder(name);
        if (found.isEmpty()) {
          throw new ConfigException(
              "no replicated table is named " + name,
              "",
              "Write it as schema.table, with the name that it has on the source now.");
        }
        tables.addAll(found);
      }
      return recopying.announce(new Revision.Close(tables));
    } catch (SQLException e) {
      throw new ProblemException(List.of(source.cannotUse(e)));
    }
  }

  private static boolean isDone(Session replica, Lsn asked, List<Integer> tables)
      throws SQLException {
    Lsn consistent = new Installation(replica).consistent().orElse(Lsn.ZERO);
    return consistent.covers(asked)
        && tables.stream().noneMatch(new Revisions(replica).at(consistent).catalog()::isClosed);
  }
}
