package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.TableChangeApplier;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.storage.read.DataFileScanFactory;
import io.stowage.storage.read.DataFileScanner;
import io.stowage.storage.read.PreparedScan;
import io.stowage.storage.write.FileWritePolicy;
import io.stowage.worker.local.InProcessEngine;
import io.stowage.worker.replica.ComputedCopyMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Real workers in this process, with a map of manifests in place of the catalog. */
public final class FuzzClusterTestbed implements AutoCloseable {
  /** Keeps the testbed's own attempts apart from those that a real catalog numbers. */
  private static final long ABOVE_CATALOG_NUMBERS = 1 << 20;

  private final Path folder;
  private final InProcessEngine engine;
  private final Map<String, TableManifest> manifests = new LinkedHashMap<>();
  private final SortedMap<WorkerId, RegisteredWorker> workers = new TreeMap<>();
  private final CodingLevel level;
  private ClusterPlacement placement;
  private long counter;

  /** Starts workers that each have so many slices and bytes of memory. */
  public FuzzClusterTestbed(Path folder, int workerCount, int slicesEach, long memory) {
    this(folder, workerCount, slicesEach, memory, ComputedCopyMode.AUTO);
  }

  public FuzzClusterTestbed(
      Path folder, int workerCount, int slicesEach, long memory, ComputedCopyMode computedCopies) {
    this.folder = folder;
    // Clusters of random sizes thus reach every level.
    this.level = CodingLevel.ALL.get((workerCount + slicesEach) % CodingLevel.ALL.size());
    this.engine = new InProcessEngine(folder, workerCount, 2, memory, computedCopies);
    endFilesAt(Long.MAX_VALUE);
    for (WorkerId id : engine.workers()) {
      WorkerSpec spec =
          new WorkerSpec(id, NodeAddress.loopback(1), id.name(), "", slicesEach, memory);
      workers.put(id, new RegisteredWorker(spec, next(), "", WorkerState.UP, false, 0));
    }
    placement =
        ClusterPlacement.over(workers.values().stream().map(RegisteredWorker::spec).toList());
  }

  /** Has every worker end its files at so many rows. */
  public void endFilesAt(long rows) {
    for (WorkerId id : workers()) {
      engine.link(id).setWritePolicy(new FixedWritePolicy(level, rows));
    }
  }

  private record FixedWritePolicy(CodingLevel level, long mostRows) implements FileWritePolicy {}

  /** Returns a fresh number for an attempt, a version or an incarnation. */
  long next() {
    return ++counter;
  }

  /**
   * Starts a real catalog and coordinator on the same workers, and adopts the catalog's placement.
   */
  InProcessCoordinator startCoordinator() {
    List<WorkerSpec> specs = workers.values().stream().map(RegisteredWorker::spec).toList();
    InProcessCoordinator coordinator =
        new InProcessCoordinator(engine, specs, folder.resolve("coordinator"));
    placement = coordinator.read(new CatalogQuery.ReadTopology(0)).orElseThrow().placement();
    counter = ABOVE_CATALOG_NUMBERS;
    return coordinator;
  }

  InProcessEngine engine() {
    return engine;
  }

  public List<WorkerId> workers() {
    return engine.workers();
  }

  /** The bytes of the copies that the workers have computed since each last started. */
  public long computedCopyBytes() {
    return workers().stream().mapToLong(id -> engine.link(id).computedCopies().bytes()).sum();
  }

  ClusterTopology topology() {
    return new ClusterTopology(counter, workers, List.of(), placement, 1);
  }

  /** As when a cluster gains cores: tables written from now on are cut finer than older ones. */
  public void doubleSlices() {
    placement =
        new ClusterPlacement(placement.firstSlices(), 2 * placement.slices(), placement.homes());
  }

  public ClusterShape cluster(long workerMemory) {
    return new ClusterShape(workers.size(), placement.sliceBounds(), workerMemory);
  }

  public Map<String, TableManifest> manifests() {
    return new LinkedHashMap<>(manifests);
  }

  public TableManifest manifest(String table) {
    return Objects.requireNonNull(manifests.get(table));
  }

  /**
   * Returns the manifest that a change would produce, by the catalog's rules, without publishing
   * it.
   */
  public TableManifest after(String table, TableChange change) {
    return TableChangeApplier.next(
            table, () -> manifest(table), () -> manifest(table), change, next())
        .orElseThrow();
  }

  public void publish(TableManifest manifest) {
    manifests.put(manifest.table().name(), manifest);
  }

  /** Kills a worker. The topology shows it as dead only if the death is {@code announced}. */
  void kill(WorkerId id, boolean announced) {
    engine.kill(id);
    if (announced) {
      workers.computeIfPresent(id, (_, worker) -> worker.in(WorkerState.DEAD, next()));
    }
  }

  void restart(WorkerId id) {
    engine.restart(id);
    workers.computeIfPresent(
        id,
        (_, worker) -> new RegisteredWorker(worker.spec(), next(), "", WorkerState.UP, false, 0));
  }

  /** All rows of one holder's copy of a file. */
  public List<List<Value>> read(Table table, DataFile file, WorkerId holder) {
    List<Field> fields = table.fields();
    List<Integer> positions = IntStream.range(0, fields.size()).boxed().toList();
    List<Column> columns =
        positions.stream()
            .map(i -> new Column(i, fields.get(i).name(), fields.get(i).type()))
            .toList();
    PreparedScan spec =
        new PreparedScan(
            new Stage.FieldsAndLayout(fields, table.layout()),
            new Scan(table.name(), columns, positions, Literal.TRUE));
    List<List<Value>> rows = new ArrayList<>();
    try (DataFileScanner scan =
        new DataFileScanFactory(engine.link(holder).store()).open(spec, file)) {
      for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
        rows.addAll(batch.toRows(fields.stream().map(Field::type).toList()));
      }
    }
    return rows;
  }

  /** The memory and the spill files that workers still hold. */
  List<String> leftovers() {
    List<String> leftovers = new ArrayList<>();
    for (WorkerId id : workers()) {
      long used = engine.link(id).memory().used();
      if (used != 0) {
        leftovers.add("%d bytes of memory on %s".formatted(used, id));
      }
      String[] files = folder.resolve(id.name()).resolve("scratch").toFile().list();
      if (files != null && files.length > 0) {
        leftovers.add("the spill files %s on %s".formatted(List.of(files), id));
      }
    }
    return leftovers;
  }

  @Override
  public void close() {
    engine.close();
  }
}
