package tidemark.lab;

import tidemark.lab.bench.BenchCommand;
import tidemark.lab.bench.PlotCommand;
import tidemark.lab.demo.DemoCommand;
import tidemark.lab.fuzz.FuzzCommand;
import tidemark.lab.generator.GeneratorCommand;
import tidemark.lab.scenario.ScenarioCommand;
import tidemark.node.command.cli.Tidemark;

/** The {@code tidemark} command with the lab's subcommands added. */
public final class Lab {
  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(
        Tidemark.execute(
            arguments,
            DemoCommand.class,
            BenchCommand.class,
            PlotCommand.class,
            ScenarioCommand.class,
            FuzzCommand.class,
            GeneratorCommand.class));
  }
}
