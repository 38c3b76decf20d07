package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.nullableText;
import static io.stowage.coordinator.systemtables.SystemTable.text;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.membership.WorkerCondition;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.sql.bind.LayoutClauseFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code system.tables}, {@code system.partitions} and {@code system.nodes}. */
final class ClusterSystemTables {
  record TableRow(TableSummary summary, boolean showsBounds) {
    Table table() {
      return summary.table();
    }

    String layout() {
      return showsBounds
          ? LayoutClauseFormatter.of(table().layout(), table().fields())
          : LayoutClauseFormatter.withoutBounds(table().layout(), table().fields());
    }
  }

  record PartitionRow(String table, PartitionSummary summary) {}

  record NodeRow(
      String name,
      String role,
      String machine,
      String rack,
      NodeAddress address,
      String state,
      long incarnation,
      long cores,
      long memory,
      Optional<SoftwareRelease> release,
      int clusterVersion,
      Optional<WorkerCondition> condition) {}

  static final SystemTable<TableRow> TABLES =
      new SystemTable<>(
          "system.tables",
          List.of(
              text("name", listed -> listed.table().name()),
              text("layout", TableRow::layout),
              bigint("layout_version", listed -> listed.table().layoutVersion()),
              bigint("partitions", listed -> listed.table().layout().partitioning().partitions()),
              bigint("row_count", listed -> listed.table().statistics().rows()),
              bigint("bytes", listed -> listed.summary().bytes()),
              bigint("min_copies", listed -> listed.summary().minCopies()),
              bigint("data_version", listed -> listed.table().dataVersion()),
              bigint("files", listed -> listed.table().statistics().files()),
              text("owner", listed -> listed.summary().owner()),
              bigint("pending_copy_bytes", listed -> listed.summary().pendingCopyBytes()),
              nullableText(
                  "colocation_group",
                  listed -> listed.table().layout().slices().map(slices -> slices.group().name()))),
          ClusterSystemTables::tables);

  static final SystemTable<PartitionRow> PARTITIONS =
      new SystemTable<>(
          "system.partitions",
          List.of(
              text("table_name", PartitionRow::table),
              bigint("partition_index", partition -> partition.summary().index()),
              bigint("row_count", partition -> partition.summary().rows()),
              bigint("bytes", partition -> partition.summary().bytes()),
              text("machines", partition -> String.join(",", partition.summary().machines()))),
          ClusterSystemTables::partitions);

  static final SystemTable<NodeRow> NODES =
      new SystemTable<>(
          "system.nodes",
          List.of(
              text("name", NodeRow::name),
              text("role", NodeRow::role),
              text("machine", NodeRow::machine),
              text("rack", NodeRow::rack),
              text("address", NodeRow::address),
              text("state", NodeRow::state),
              bigint("incarnation", NodeRow::incarnation),
              bigint("cores", NodeRow::cores),
              bigint("memory_bytes", NodeRow::memory),
              nullableText("build", node -> node.release().map(SoftwareRelease::build)),
              bigint(
                  "oldest_version",
                  node -> node.release().map(SoftwareRelease::oldestVersion).orElse(0)),
              bigint(
                  "newest_version",
                  node -> node.release().map(SoftwareRelease::newestVersion).orElse(0)),
              bigint("cluster_version", NodeRow::clusterVersion),
              nullableText("health", node -> node.condition().map(WorkerCondition::label)),
              nullableText(
                  "health_cause", node -> node.condition().flatMap(WorkerCondition::cause))),
          (sources, _) -> nodes(sources.catalog(), sources.activity().workerLoad()));

  private ClusterSystemTables() {}

  private static Stream<TableRow> tables(SystemTableSources sources, SystemTablePushdown pushdown) {
    Catalog catalog = sources.catalog();
    return pushdown
        .values("name", Value.Text.class)
        .map(names -> names.map(Value.Text::value).flatMap(name -> summary(catalog, name)))
        .orElseGet(catalog::allTables)
        .filter(
            summary -> pushdown.visibility().includes(summary.table().name(), summary.minCopies()))
        .map(
            summary ->
                new TableRow(summary, pushdown.visibility().seesBoundsOf(summary.table().name())));
  }

  /** Lists one table, from just before its name. */
  static Stream<TableSummary> summary(Catalog catalog, String name) {
    int last = name.length() - 1;
    String before =
        last < 0
            ? ""
            : name.substring(0, last) + (char) (name.charAt(last) - 1) + Character.MAX_VALUE;
    return catalog.call(new CatalogQuery.ListTables(before, 1)).stream()
        .filter(summary -> summary.table().name().equals(name));
  }

  private static Stream<PartitionRow> partitions(
      SystemTableSources sources, SystemTablePushdown pushdown) {
    Catalog catalog = sources.catalog();
    return pushdown
        .values("table_name", Value.Text.class)
        .map(names -> names.map(Value.Text::value))
        .orElseGet(() -> catalog.allTables().map(summary -> summary.table().name()))
        .filter(pushdown.visibility()::includes)
        .flatMap(
            table ->
                withEmptyOnes(catalog.call(new CatalogQuery.ListPartitions(table)))
                    .map(summary -> new PartitionRow(table, summary)));
  }

  /** The catalog leaves out partitions without files, but for the last. There may be a million. */
  private static Stream<PartitionSummary> withEmptyOnes(List<PartitionSummary> listed) {
    Map<Integer, PartitionSummary> byIndex =
        listed.stream().collect(Collectors.toMap(PartitionSummary::index, summary -> summary));
    return IntStream.rangeClosed(0, listed.isEmpty() ? -1 : listed.getLast().index())
        .mapToObj(
            index -> byIndex.getOrDefault(index, new PartitionSummary(index, 0, 0, List.of())));
  }

  private static Stream<NodeRow> nodes(Catalog catalog, WorkerLoadMonitor load) {
    ClusterTopology topology = catalog.topology();
    int version = topology.clusterVersion();
    return Stream.of(
            catalog.members().stream().map(each -> node(each, version)),
            topology.coordinators().stream().map(each -> node(each, version)),
            topology.workers().values().stream()
                .map(each -> node(each, version, load.condition(each))))
        .flatMap(nodes -> nodes);
  }

  private static NodeRow node(CatalogMember member, int clusterVersion) {
    String state = member.state().name().toLowerCase(Locale.ROOT);
    return new NodeRow(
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
        clusterVersion,
        Optional.empty());
  }

  private static NodeRow node(RegisteredCoordinator node, int clusterVersion) {
    return new NodeRow(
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
        clusterVersion,
        Optional.empty());
  }

  private static NodeRow node(
      RegisteredWorker worker, int clusterVersion, WorkerCondition condition) {
    WorkerSpec spec = worker.spec();
    String state =
        worker.state() == WorkerState.DEAD
            ? "down"
            : worker.state().name().toLowerCase(Locale.ROOT);
    return new NodeRow(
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
        clusterVersion,
        Optional.of(condition));
  }
}
