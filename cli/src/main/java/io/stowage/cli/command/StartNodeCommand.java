package io.stowage.cli.command;

import io.stowage.cli.node.MachineResources;
import io.stowage.cli.node.MemorySize;
import io.stowage.cli.node.NodeJvmCommandLine;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.cli.node.NodeMemoryBudget;
import io.stowage.cli.node.NodeRole;
import io.stowage.coordinator.lifecycle.JobServiceOptions;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.coordinator.repair.RepairSettings;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code stowage node}, which runs one node. It writes the node's command line to a file, and the
 * launcher script then replaces its own process with that command.
 */
@Command(
    name = "node",
    sortOptions = false,
    preprocessor = NodeConfigurationFile.class,
    description = "Runs one node in the foreground.")
public final class StartNodeCommand extends CliSubcommand {
  private static final int SQL_PORT = 5432;

  /** {@link NodeConfigurationFile} has read it before the other options are parsed. */
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Options from a file such as deploy/stowage.conf. Those on the command line win.")
  @Nullable Path config;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "catalog, coordinator or worker.")
  NodeRole role;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "[HOST:]PORT",
      description = "For the other nodes. Without a host, on loopback.")
  NodeAddress listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where they reach this node. Default: as --listen.")
  @Nullable NodeAddress advertise;

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "All the members of the catalog.")
  List<NodeAddress> seeds;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER[,...]",
      description = "This node's own folder. A worker may have several, one for each disk.")
  String data;

  @Option(
      names = "--secrets",
      required = true,
      paramLabel = "FILE",
      description = "The file that init made.")
  Path secrets;

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description =
          "Workers of one machine count as one copy. Default: the host's name, or that of another worker on the same kernel.")
  @Nullable String machine;

  @Option(names = "--rack", paramLabel = "NAME", description = "Copies are spread over racks.")
  String rack = "";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The same at every start. Default: the role and the advertised address.")
  @Nullable String name;

  @Option(
      names = "--sql",
      paramLabel = "[HOST:]PORT",
      description =
          "For a coordinator's clients. Default: the host of --listen, port " + SQL_PORT + ".")
  @Nullable NodeAddress sql;

  @Option(
      names = "--sql-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "More names for a coordinator's certificate, such as a load balancer's.")
  List<String> sqlHosts = new ArrayList<>();

  @Option(
      names = "--sql-certificate",
      paramLabel = "FILE",
      description =
          "Your own key and chain for clients, as PEM. Default: one from the cluster's authority.")
  @Nullable Path sqlCertificate;

  // On, it admits remote clients that cannot use TLS; what that saves was not measured. It is off
  // because their statements and rows, and the passwords of HTTP logins, would cross the network in
  // clear text. Turn it on only for such a client, on a network that you trust. No journal entry
  // covers this switch; journal/tls.md describes TLS.
  @Option(names = "--sql-tls-optional", description = "Also take clients that do not use TLS.")
  boolean sqlTlsOptional;

  @Option(
      names = "--ldap",
      paramLabel = "FILE",
      description = "The settings of a directory whose users may log in at a coordinator.")
  @Nullable Path ldap;

  // A port gives health checks, metrics, the console and the job API; neither gain nor cost was
  // measured. There is none by default because it tells anyone the node's health and metrics, and
  // is a second place to log in. Give one wherever the cluster is monitored, as deploy/stowage.conf
  // does. See journal/console.md.
  @Option(
      names = "--http",
      paramLabel = "[HOST:]PORT",
      description =
          "For /health and /metrics, and a coordinator's console and job API. Default: none.")
  @Nullable NodeAddress http;

  @Option(names = "--cores", paramLabel = "N", description = "Default: all.")
  @Nullable Integer cores;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "For the whole process, as 2g. Default: half the machine's.")
  @Nullable MemorySize memory;

  @Option(
      names = "--max-queued",
      paramLabel = "N",
      description = "Jobs that may wait at a coordinator. Default: ${DEFAULT-VALUE}.")
  int maxQueued = JobServiceOptions.DEFAULT_MAX_QUEUED;

  @Option(
      names = "--copy-deadline",
      paramLabel = "SECONDS",
      description =
          "How long a coordinator lets third copies wait for a full network. Default: ${DEFAULT-VALUE}.")
  int copyDeadlineSeconds = RepairSettings.DEFAULT_COPY_DEADLINE_SECONDS;

  @Option(
      names = "--layout-budget",
      paramLabel = "PERCENT",
      description =
          "Disk that automatic second layouts may use, as a share of the tables'. 0 turns them off. Give all coordinators the same. Default: ${DEFAULT-VALUE}.")
  int layoutBudgetPercent = SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT;

  @Override
  public Integer call() throws IOException {
    NodeAddress reachedAt = Objects.requireNonNullElse(advertise, listen);
    require(
        !Set.of("0.0.0.0", "::", "[::]").contains(reachedAt.host()) && reachedAt.port() != 0,
        "Say with --advertise where the other nodes reach this one.");
    require(
        (cores == null || cores > 0)
            && maxQueued >= 0
            && copyDeadlineSeconds >= 0
            && layoutBudgetPercent >= 0,
        "Counts must be positive.");
    MachineResources hardware = MachineResources.here();
    NodeAddress clients = Objects.requireNonNullElse(sql, new NodeAddress(listen.host(), SQL_PORT));
    NodeLaunchSpec node =
        new NodeLaunchSpec(
            role,
            Objects.requireNonNullElse(
                name, "%s-%s-%d".formatted(role, reachedAt.host(), reachedAt.port())),
            listen,
            reachedAt,
            seeds,
            role == NodeRole.COORDINATOR ? Optional.of(clients) : Optional.empty(),
            new NodeLaunchSpec.SqlTls(
                sqlHosts,
                Optional.ofNullable(sqlCertificate).map(Path::toAbsolutePath),
                sqlTlsOptional,
                Optional.ofNullable(ldap).map(Path::toAbsolutePath)),
            Optional.ofNullable(http),
            Optional.empty(),
            Optional.empty(),
            machine == null ? InetAddress.getLocalHost().getHostName() : machine,
            machine == null ? MachineResources.kernelId() : "",
            rack,
            dataFolders(),
            secrets.toAbsolutePath(),
            Objects.requireNonNullElse(cores, hardware.cores()),
            Objects.requireNonNullElse(
                memory, hardware.share(0.5, 1, NodeMemoryBudget.LEAST.megabytes(), Long.MAX_VALUE)),
            maxQueued,
            copyDeadlineSeconds,
            layoutBudgetPercent);
    Files.write(
        Path.of(System.getProperty("stowage.handover")),
        NodeJvmCommandLine.current().command(node));
    return OK;
  }

  /** A folder that exists is taken as it is, whatever commas its name has. */
  private List<Path> dataFolders() throws IOException {
    if (!data.contains(",") || Files.isDirectory(Path.of(data))) {
      return List.of(Files.createDirectories(Path.of(data)).toRealPath());
    }
    require(role == NodeRole.WORKER, "Only a worker takes several folders in --data.");
    List<String> names = Stream.of(data.split(",", -1)).map(String::strip).toList();
    List<Path> folders =
        names.stream().map(it -> Path.of(it).toAbsolutePath().normalize()).toList();
    require(
        !names.contains("")
            && folders.stream()
                .allMatch(one -> folders.stream().filter(one::startsWith).count() == 1),
        "Give --data different folders, none of them inside another.");
    return folders;
  }
}
