package tidemark.lab;

import tidemark.lab.generator.GeneratorCommand;
import tidemark.node.cli.Tidemark;

/** The {@code tidemark} command with the lab's subcommands added. */
public final class Lab {
  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(Tidemark.execute(arguments, new GeneratorCommand()));
  }
}
