package io.stowage.coordinator.system;

import static io.stowage.coordinator.system.SystemTable.bigint;
import static io.stowage.coordinator.system.SystemTable.nullableText;
import static io.stowage.coordinator.system.SystemTable.text;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.Query;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;
import io.stowage.sql.bind.LayoutText;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code system.tables}, {@code system.partitions} and {@code system.nodes}. */
final class ClusterTables {
  record Listed(TableSummary summary, boolean showsBounds) {
    Table table() {
      return summary.table();
    }

    String layout() {
      return showsBounds
          ? LayoutText.of(table().layout(), table().fields())
          : LayoutText.withoutBounds(table().layout(), table().fields());
    }
  }

  record Partition(String table, PartitionSummary summary) {}

  record Node(
      String name,
      String role,
      String machine,
      String rack,
      Address address,
      String state,
      long incarnation,
      long cores,
      long memory,
      Optional<Release> release,
      int clusterVersion) {}

  static final SystemTable<Listed> TABLES =
      new SystemTable<>(
          "system.tables",
          List.of(
              text("name", listed -> listed.table().name()),
              text("layout", Listed::layout),
              bigint("layout_version", listed -> listed.table().layoutVersion()),
              bigint("partitions", listed -> listed.table().layout().spread().partitions()),
              bigint("row_count", listed -> listed.table().statistics().rows()),
              bigint("bytes", listed -> listed.summary().bytes()),
              bigint("min_copies", listed -> listed.summary().minCopies()),
              bigint("data_version", listed -> listed.table().dataVersion()),
              bigint("files", listed -> listed.table().statistics().files()),
              text("owner", listed -> listed.summary().owner()),
              bigint("pending_copy_bytes", listed -> listed.summary().pendingCopyBytes())),
          ClusterTables::tables);

  static final SystemTable<Partition> PARTITIONS =
      new SystemTable<>(
          "system.partitions",
          List.of(
              text("table_name", Partition::table),
              bigint("partition_index", partition -> partition.summary().index()),
              bigint("row_count", partition -> partition.summary().rows()),
              bigint("bytes", partition -> partition.summary().bytes()),
              text("machines", partition -> String.join(",", partition.summary().machines()))),
          ClusterTables::partitions);

  static final SystemTable<Node> NODES =
      new SystemTable<>(
          "system.nodes",
          List.of(
              text("name", Node::name),
              text("role", Node::role),
              text("machine", Node::machine),
              text("rack", Node::rack),
              text("address", Node::address),
              text("state", Node::state),
              bigint("incarnation", Node::incarnation),
              bigint("cores", Node::cores),
              bigint("memory_bytes", Node::memory),
              nullableText("build", node -> node.release().map(Release::build)),
              bigint(
                  "oldest_version", node -> node.release().map(Release::oldestVersion).orElse(0)),
              bigint(
                  "newest_version", node -> node.release().map(Release::newestVersion).orElse(0)),
              bigint("cluster_version", Node::clusterVersion)),
          (catalog, _) -> nodes(catalog));

  private ClusterTables() {}

  private static Stream<Listed> tables(Catalog catalog, Sought sought) {
    return sought
        .values("name", Value.Text.class)
        .map(names -> names.map(Value.Text::value).flatMap(name -> summary(catalog, name)))
        .orElseGet(catalog::allTables)
        .filter(summary -> sought.sight().takesIn(summary.table().name()))
        .map(summary -> new Listed(summary, sought.sight().seesBoundsOf(summary.table().name())));
  }

  /** Lists one table, from just before its name. */
  private static Stream<TableSummary> summary(Catalog catalog, String name) {
    int last = name.length() - 1;
    String before =
        last < 0
            ? ""
            : name.substring(0, last) + (char) (name.charAt(last) - 1) + Character.MAX_VALUE;
    return catalog.call(new Query.ListTables(before, 1)).stream()
        .filter(summary -> summary.table().name().equals(name));
  }

  private static Stream<Partition> partitions(Catalog catalog, Sought sought) {
    return sought
        .values("table_name", Value.Text.class)
        .map(names -> names.map(Value.Text::value))
        .orElseGet(() -> catalog.allTables().map(summary -> summary.table().name()))
        .filter(sought.sight()::takesIn)
        .flatMap(
            table ->
                withEmptyOnes(catalog.call(new Query.ListPartitions(table)))
                    .map(summary -> new Partition(table, summary)));
  }

  /** The catalog leaves out partitions without files, but for the last. There may be a million. */
  private static Stream<PartitionSummary> withEmptyOnes(List<PartitionSummary> listed) {
    Map<Integer, PartitionSummary> byIndex =
        listed.stream().collect(Collectors.toMap(PartitionSummary::index, summary -> summary));
    return IntStream.rangeClosed(0, listed.isEmpty() ? -1 : listed.getLast().index())
        .mapToObj(
            index -> byIndex.getOrDefault(index, new PartitionSummary(index, 0, 0, List.of())));
  }

  private static Stream<Node> nodes(Catalog catalog) {
    Topology topology = catalog.topology();
    int version = topology.clusterVersion();
    return Stream.of(
            catalog.members().stream().map(each -> node(each, version)),
            topology.coordinators().stream().map(each -> node(each, version)),
            topology.workers().values().stream().map(each -> node(each, version)))
        .flatMap(nodes -> nodes);
  }

  private static Node node(CatalogMember member, int clusterVersion) {
    String state = member.state().name().toLowerCase(Locale.ROOT);
    return new Node(
        member.name(),
        "catalog",
        member.machine(),
        "",
        member.address(),
        state,
        0,
        0,
        0,
        member.release(),
        clusterVersion);
  }

  private static Node node(Coordinator node, int clusterVersion) {
    return new Node(
        node.id().name(),
        "coordinator",
        node.machine(),
        "",
        node.address(),
        node.alive() ? "up" : "down",
        node.id().incarnation(),
        0,
        0,
        Optional.of(node.release()),
        clusterVersion);
  }

  private static Node node(Worker worker, int clusterVersion) {
    WorkerSpec spec = worker.spec();
    String state =
        worker.state() == WorkerState.DEAD
            ? "down"
            : worker.state().name().toLowerCase(Locale.ROOT);
    return new Node(
        spec.id().name(),
        "worker",
        spec.machine(),
        spec.rack(),
        spec.address(),
        state,
        worker.incarnation(),
        spec.cores(),
        spec.memory(),
        Optional.of(spec.release()),
        clusterVersion);
  }
}
