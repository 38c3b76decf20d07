package io.stowage.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactionFileSelectorTest {
  private static final List<WorkerId> ALL = Stream.of("w0", "w1", "w2").map(WorkerId::new).toList();

  @Test
  void theFilesOfOneTaskArePurgedTogetherAlthoughTheirHoldersDiffer() {
    DataFile first = withDeletedRows(file(1, 0, 100, ALL), ALL.subList(1, 3));
    DataFile second = file(1, 1, 100, ALL);

    assertThat(select(first, second))
        .containsExactly(
            new CompactionFileSelector.FileMerge(0, ALL.get(1), List.of(first, second)));
  }

  @Test
  void theyAreLeftAloneWhileNoWorkerCanReadThemAll() {
    DataFile first = withDeletedRows(file(1, 0, 100, ALL), ALL.subList(2, 3));

    assertThat(select(first, file(1, 1, 100, ALL.subList(0, 2)))).isEmpty();
  }

  @Test
  void aWorkerThatJobsHaveGivenUpMergesOnlyWhatNoOtherCan() {
    DataFile first = withDeletedRows(file(1, 0, 100, ALL.subList(0, 2)), ALL.subList(0, 2));
    DataFile second = withDeletedRows(file(3, 0, 100, ALL.subList(1, 3)), ALL.subList(1, 3));
    DataFile third = withDeletedRows(file(4, 0, 100, ALL.subList(1, 2)), ALL.subList(1, 2));

    assertThat(select(Set.of(ALL.get(1)), first, second, third))
        .containsExactly(
            new CompactionFileSelector.FileMerge(0, ALL.get(0), List.of(first)),
            new CompactionFileSelector.FileMerge(0, ALL.get(2), List.of(second)),
            new CompactionFileSelector.FileMerge(0, ALL.get(1), List.of(third)));
  }

  private static DataFile file(long attempt, int sequence, long rows, List<WorkerId> holders) {
    return new DataFile(
        new FileId(attempt, 0, sequence), RoutingInterval.ALL, 0, rows, 1000, 0, holders);
  }

  private static DataFile withDeletedRows(DataFile file, List<WorkerId> vectorHolders) {
    return file.withDeletionVector(Optional.of(file(2, 0, 50, vectorHolders)));
  }

  private static List<CompactionFileSelector.FileMerge> select(DataFile... files) {
    return select(Set.of(), files);
  }

  private static List<CompactionFileSelector.FileMerge> select(
      Set<WorkerId> avoided, DataFile... files) {
    SortedMap<WorkerId, RegisteredWorker> up = new TreeMap<>();
    List<WorkerSpec> specs =
        ALL.stream()
            .map(id -> new WorkerSpec(id, NodeAddress.loopback(1), id.name(), "", 1, 1 << 30))
            .toList();
    specs.forEach(
        spec -> up.put(spec.id(), new RegisteredWorker(spec, 0, "", WorkerState.UP, false, 0)));
    Table table =
        new Table(
            "t",
            List.of(new Field("k", DataType.BIGINT)),
            new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
            1,
            1,
            List.of(),
            TableStatistics.empty(1));
    return new CompactionFileSelector(
            CompactionPolicy.MINOR,
            new ClusterTopology(1, up, List.of(), ClusterPlacement.over(specs), 1),
            avoided,
            _ -> false)
        .select(new TableManifest(table, List.of(files)));
  }
}
