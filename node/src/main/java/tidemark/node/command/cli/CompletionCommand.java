package tidemark.node.command.cli;

import java.util.concurrent.Callable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "completion",
    description = "Print a script that completes commands and options, in bash or zsh.",
    footer = {
      "%nExamples:",
      "  source <(tidemark completion)",
      "  tidemark completion > /etc/bash_completion.d/tidemark"
    })
final class CompletionCommand implements Callable<Integer> {
  @Spec private CommandSpec self;

  @Override
  public Integer call() {
    System.out.print(AutoComplete.bash(self.root().name(), self.root().commandLine()));
    return 0;
  }
}
