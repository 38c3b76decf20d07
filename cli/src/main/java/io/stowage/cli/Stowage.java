package io.stowage.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.cli.client.Errors;
import io.stowage.cli.command.Catalog;
import io.stowage.cli.command.Down;
import io.stowage.cli.command.Drain;
import io.stowage.cli.command.Export;
import io.stowage.cli.command.Import;
import io.stowage.cli.command.Init;
import io.stowage.cli.command.Node;
import io.stowage.cli.command.Run;
import io.stowage.cli.command.Sql;
import io.stowage.cli.command.Status;
import io.stowage.cli.command.Tls;
import io.stowage.cli.command.Up;
import io.stowage.cli.command.Upgrade;
import io.stowage.cli.node.Size;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * The entry point of the {@code stowage} command. It exits with 0 on success, 1 on failure and 2 on
 * a usage error.
 */
@Command(
    name = "stowage",
    description =
        "Distributed batch SQL that reuses the partitioning and order its data already has.",
    subcommands = {
      Up.class,
      Status.class,
      Down.class,
      Sql.class,
      Run.class,
      Import.class,
      Export.class,
      Init.class,
      Node.class,
      Drain.class,
      Upgrade.class,
      Catalog.class,
      Tls.class
    },
    footer = {
      "  demo     Runs a night of jobs on a temporary cluster, and shows what was saved.",
      "  bench    Times a workload, and checks every answer against DuckDB."
    })
public final class Stowage {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(execute(args));
  }

  /** Runs one command, and returns its exit code. */
  public static int execute(String... args) {
    return new CommandLine(new Stowage())
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, Address::parse)
        .registerConverter(Size.class, Size::parse)
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command))
        .execute(args);
  }

  private static int report(Exception failure, CommandLine command) throws Exception {
    String line =
        switch (failure) {
          case SQLException refusal -> Errors.describe(refusal);
          case FileSystemException file ->
              "cannot use %s (%s)".formatted(file.getFile(), file.getClass().getSimpleName());
          case StowageException _, IOException _, UncheckedIOException _ -> failure.getMessage();
          default -> throw failure;
        };
    command.getErr().println("stowage " + command.getCommandName() + ": " + line);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
