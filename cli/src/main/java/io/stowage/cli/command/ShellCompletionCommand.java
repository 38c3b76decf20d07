package io.stowage.cli.command;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** {@code stowage completion}, which prints a script that completes commands and options. */
@Command(
    name = "completion",
    description = {
      "Prints a script that lets bash or zsh complete commands and options.",
      "Use it with: source <(stowage completion)"
    })
public final class ShellCompletionCommand extends CliSubcommand {
  @Override
  public Integer call() {
    out().println(AutoComplete.bash(spec.root().name(), spec.root().commandLine()));
    return OK;
  }
}
