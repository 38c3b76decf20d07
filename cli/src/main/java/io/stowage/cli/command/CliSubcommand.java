package io.stowage.cli.command;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * The base class of subcommands. It provides the output stream, and a way to reject invalid
 * options.
 */
abstract class CliSubcommand implements Callable<Integer> {
  static final int OK = CommandLine.ExitCode.OK;

  @Spec CommandSpec spec;

  final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  final void require(boolean condition, String rule) {
    if (!condition) {
      throw new CommandLine.ParameterException(spec.commandLine(), rule);
    }
  }
}
