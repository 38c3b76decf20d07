package io.stowage.cli.command;

import io.stowage.cli.progress.ProgressLine;
import java.io.Console;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The option that turns a command's progress bar on or off. */
final class ProgressOption {
  @Option(
      names = "--progress",
      negatable = true,
      description = "Draw a progress bar on standard error. Default: only in a terminal.")
  @Nullable Boolean wanted;

  ProgressLine line(CommandSpec command) {
    return new ProgressLine(command.commandLine().getErr(), wanted == null ? isTerminal() : wanted);
  }

  static boolean isTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }
}
