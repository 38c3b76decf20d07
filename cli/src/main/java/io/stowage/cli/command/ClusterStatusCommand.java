package io.stowage.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.local.LocalClusterStatus;
import io.stowage.cli.local.WorkerHealthReader;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.cli.shell.ResultTablePrinter;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stowage status}, which lists a local cluster's URLs and nodes. */
@Command(
    name = "status",
    description = "Shows a local cluster's URLs and nodes, and its workers' health.")
public final class ClusterStatusCommand extends CliSubcommand {
  @Mixin ClusterFolderOption folder;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  record StatusReport(
      List<URI> urls, List<String> socketUrls, URI console, List<NodeStatusRow> nodes) {}

  record NodeStatusRow(
      String name,
      String role,
      String machine,
      String address,
      @Nullable Long pid,
      String dir,
      String state,
      @Nullable String health,
      @Nullable String healthCause) {
    static NodeStatusRow of(
        LocalClusterStatus.NodeStatus entry, Map<String, WorkerHealthReader.Health> workers) {
      NodeLaunchSpec node = entry.node();
      var health = Optional.ofNullable(workers.get(node.name()));
      return new NodeStatusRow(
          node.name(),
          node.role().toString(),
          node.machine(),
          node.advertise().toString(),
          entry.pid().orElse(null),
          node.data().toString(),
          entry.state().toString(),
          health.map(WorkerHealthReader.Health::label).orElse(null),
          health.flatMap(WorkerHealthReader.Health::cause).orElse(null));
    }

    List<String> cells() {
      String condition =
          Objects.toString(health, "") + (healthCause == null ? "" : ": " + healthCause);
      return List.of(name, role, machine, Objects.toString(pid, ""), state, condition);
    }
  }

  @Override
  public Integer call() throws IOException {
    LocalClusterFolder cluster = LocalClusterFolder.existing(folder.path());
    LocalClusterStatus status = LocalClusterStatus.of(cluster);
    var workers = WorkerHealthReader.read(status);
    StatusReport report =
        new StatusReport(
            cluster.urls(),
            cluster.socketUrls(),
            cluster.console(),
            status.nodes().stream().map(node -> NodeStatusRow.of(node, workers)).toList());
    if (json) {
      out().println(new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report));
    } else {
      List<ResultTablePrinter.Heading> headings =
          Stream.of("name", "role", "machine", "pid", "state", "health")
              .map(title -> new ResultTablePrinter.Heading(title, title.equals("pid")))
              .toList();
      new ResultTablePrinter(headings, out())
          .print(report.nodes().stream().map(NodeStatusRow::cells).toList());
      out().println();
      report.socketUrls().forEach(out()::println);
      report.urls().forEach(out()::println);
    }
    return OK;
  }
}
