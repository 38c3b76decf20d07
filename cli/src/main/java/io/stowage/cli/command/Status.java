package io.stowage.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.cli.local.Census;
import io.stowage.cli.local.ClusterFolder;
import io.stowage.cli.node.NodeSpec;
import io.stowage.cli.shell.Grid;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stowage status}, which lists a local cluster's URLs and nodes. */
@Command(name = "status", description = "Shows a local cluster's URLs and nodes.")
public final class Status extends Subcommand {
  @Mixin Folder folder;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  record Report(List<URI> urls, URI console, List<Row> nodes) {}

  record Row(
      String name,
      String role,
      String machine,
      String address,
      @Nullable Long pid,
      String dir,
      String state) {
    static Row of(Census.Entry entry) {
      NodeSpec node = entry.node();
      return new Row(
          node.name(),
          node.role().toString(),
          node.machine(),
          node.advertise().toString(),
          entry.pid().orElse(null),
          node.data().toString(),
          entry.state().toString());
    }

    List<String> cells() {
      return List.of(name, role, machine, Objects.toString(pid, ""), state);
    }
  }

  @Override
  public Integer call() throws IOException {
    ClusterFolder cluster = ClusterFolder.existing(folder.path());
    Report report =
        new Report(
            cluster.urls(),
            cluster.console(),
            Census.of(cluster).nodes().stream().map(Row::of).toList());
    if (json) {
      out().println(new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report));
    } else {
      List<Grid.Heading> headings =
          Stream.of("name", "role", "machine", "pid", "state")
              .map(title -> new Grid.Heading(title, title.equals("pid")))
              .toList();
      new Grid(headings, out()).print(report.nodes().stream().map(Row::cells).toList());
      out().println();
      report.urls().forEach(out()::println);
    }
    return OK;
  }
}
