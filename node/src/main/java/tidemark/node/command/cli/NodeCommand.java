package tidemark.node.command.cli;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.ReloadedSelection;
import tidemark.node.role.DataDir;
import tidemark.node.role.KnownDirection;
import tidemark.node.role.KnownTopology;
import tidemark.node.role.Node;
import tidemark.node.role.SameReplicatorCheck;

@Command(
    name = "node",
    description = "Run one member of a cluster.",
    footer = {
      "%nExample:",
      "  tidemark node --config cluster.toml --name n1",
      "%nGive every node the same file. They may start in any order."
    })
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = {"-c", "--config"},
      defaultValue = LocationOptions.USUAL_FILE,
      paramLabel = "FILE",
      required = true,
      description = "The cluster file.")
  private Path file;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      required = true,
      description = "Which of its nodes this is.")
  private String name;

  @Mixin private ListenOptions listen;

  @Override
  public Integer call() throws Exception {
    WarmUp.schemaChanges();
    Config config = read();
    NodeConfig self = config.member(name);
    listen.orAsIn(Optional.of(file));
    listen.secureMember(config, self);
    try (DataDir folder = new DataDir(self.dataDir())) {
      KnownDirection direction = new KnownDirection(self.dataDir(), config);
      KnownTopology topology = new KnownTopology(self.dataDir(), this::read);
      SameReplicatorCheck.ofNode(direction.applyTo(topology.applyTo(config)), self);
      Node.run(
          config,
          self,
          direction,
          topology,
          listen.address(),
          new ReloadedSelection(config, this::read, unused -> {}));
    }
    return 0;
  }

  private Config read() {
    return ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
  }
}
