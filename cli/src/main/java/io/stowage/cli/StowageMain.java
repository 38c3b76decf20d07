package io.stowage.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.command.AdviseLayoutsCommand;
import io.stowage.cli.command.CatalogBackupRestoreCommand;
import io.stowage.cli.command.ClusterCopyCommand;
import io.stowage.cli.command.ClusterDownCommand;
import io.stowage.cli.command.ClusterStatusCommand;
import io.stowage.cli.command.ClusterUpCommand;
import io.stowage.cli.command.CordonWorkersCommand;
import io.stowage.cli.command.DrainWorkerCommand;
import io.stowage.cli.command.ExportTableCommand;
import io.stowage.cli.command.ImportTableCommand;
import io.stowage.cli.command.InitSecretsCommand;
import io.stowage.cli.command.RunJobFilesCommand;
import io.stowage.cli.command.ShellCompletionCommand;
import io.stowage.cli.command.SqlShellCommand;
import io.stowage.cli.command.StartNodeCommand;
import io.stowage.cli.command.TlsCertificatesCommand;
import io.stowage.cli.command.UpgradeClusterCommand;
import io.stowage.cli.node.MemorySize;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.Stream;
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
    versionProvider = ReleaseVersionProvider.class,
    description =
        "Distributed batch SQL that reuses the partitioning and order its data already has.",
    footer = {
      "  demo     Runs a night of jobs on a temporary cluster, and shows what was saved.",
      "  bench    Times a workload, and checks every answer against DuckDB."
    })
public final class StowageMain {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterUpCommand.class,
          ClusterStatusCommand.class,
          ClusterDownCommand.class,
          SqlShellCommand.class,
          RunJobFilesCommand.class,
          ImportTableCommand.class,
          ExportTableCommand.class,
          AdviseLayoutsCommand.class,
          InitSecretsCommand.class,
          StartNodeCommand.class,
          ClusterCopyCommand.BackUp.class,
          ClusterCopyCommand.Restore.class,
          CordonWorkersCommand.Cordon.class,
          CordonWorkersCommand.Uncordon.class,
          DrainWorkerCommand.class,
          UpgradeClusterCommand.class,
          CatalogBackupRestoreCommand.class,
          TlsCertificatesCommand.class,
          ShellCompletionCommand.class);

  /** What the JVM puts in the place of an argument's bytes that it cannot decode. */
  private static final int UNDECODED = 0xFFFD;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release's version.")
  boolean version;

  public static void main(String[] args) {
    // The driver gives its session this zone, and no answer may depend on the client's machine.
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    System.exit(execute(args));
  }

  /** Runs one command, and returns its exit code. */
  public static int execute(String... args) {
    PrintWriter out = new PrintWriter(System.out, true, UTF_8);
    PrintWriter err = new PrintWriter(System.err, true, UTF_8);
    if (Stream.of(args).anyMatch(argument -> argument.indexOf(UNDECODED) >= 0)) {
      err.println("stowage: an argument is not text in the locale's encoding; put it in a file");
      return CommandLine.ExitCode.USAGE;
    }
    int exit = commandLine(args, out, err).execute(args);
    if (exit == CommandLine.ExitCode.OK && out.checkError()) {
      err.println("stowage: the command has ended, but its output could not be written");
      return CommandLine.ExitCode.SOFTWARE;
    }
    return exit;
  }

  /** Reading the options of all subcommands takes longer than many a command does. */
  private static List<Class<?>> subcommandsFor(String[] args) {
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(it -> args.length > 0 && it.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    return named.isEmpty() || named.contains(ShellCompletionCommand.class) ? SUBCOMMANDS : named;
  }

  private static CommandLine commandLine(String[] args, PrintWriter out, PrintWriter err) {
    CommandLine stowage = new CommandLine(new StowageMain());
    subcommandsFor(args).forEach(stowage::addSubcommand);
    return stowage
        .setOut(out)
        .setErr(err)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, NodeAddress::parse)
        .registerConverter(MemorySize.class, MemorySize::parse)
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
  }

  private static int report(Exception failure, CommandLine command) throws Exception {
    String line =
        switch (failure) {
          case SQLException refusal -> SqlErrorClassifier.describe(refusal);
          case FileSystemException file ->
              "cannot use %s (%s)".formatted(file.getFile(), file.getClass().getSimpleName());
          case StowageException _, IOException _, UncheckedIOException _ -> failure.getMessage();
          default -> throw failure;
        };
    command.getErr().println("stowage " + command.getCommandName() + ": " + line);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
