package io.stowage.cli.command;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** What all subcommands have: somewhere to print, and a way to refuse their options. */
abstract class Subcommand implements Callable<Integer> {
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
