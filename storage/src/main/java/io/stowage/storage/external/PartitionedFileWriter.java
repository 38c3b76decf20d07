package io.stowage.storage.external;

import io.stowage.columns.route.PartitionRouter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * Writes one task's rows as external files that each lie in one Iceberg partition.
 *
 * <p>A task has the rows of one bucket, sorted by their other partition values, so a partition's
 * rows mostly come together. But NULL keys are routed with bucket 0 and have a partition of their
 * own. So two files stay open, and the one that was written longest ago is finished to make room.
 * Rows in any other order would give more files, and still the right ones.
 */
public final class PartitionedFileWriter implements ExternalRowWriter {
  private static final int MOST_OPEN = 2;

  private static final long NULL_BUCKET = -1;

  private record OpenPartition(ExternalFileWriter writer, List<Value> samples) {}

  private final ExternalOutput output;
  private final int[] partitionColumns;
  private final List<DataType> sampleTypes;
  private final Optional<PartitionRouter> buckets;
  private final SequencedMap<List<Value>, OpenPartition> open = new LinkedHashMap<>();
  private final List<WrittenObject> finished = new ArrayList<>();
  private int started;

  /** The layout and the types are those of the rows, which have more columns than the files. */
  public PartitionedFileWriter(ExternalOutput output, Layout layout, List<DataType> types) {
    this.output = output;
    this.partitionColumns =
        output.partitionColumns().stream().mapToInt(Integer::intValue).toArray();
    this.sampleTypes = output.partitionColumns().stream().map(types::get).toList();
    this.buckets =
        layout.partitioning() instanceof TablePartitioning.Partitioned spread
            ? Optional.of(PartitionRouter.of(spread.scheme()))
            : Optional.empty();
  }

  @Override
  public void write(Batch batch) {
    Batch samples = batch.project(partitionColumns);
    Batch stored = batch.project(IntStream.range(0, output.target().columns().size()).toArray());
    List<Vector> keys = new ArrayList<>(samples.columns());
    List<DataType> keyTypes = new ArrayList<>(sampleTypes);
    for (int i = 0; i < partitionColumns.length; i++) {
      if (partitionColumns[i] < stored.width()) {
        keys.set(i, bucketsOf(keys.get(i)));
        keyTypes.set(i, DataType.BIGINT);
      }
    }
    rowsByKey(Batch.of(batch.rows(), keys), keyTypes)
        .forEach(
            (key, builder) -> {
              int[] rows = builder.build().toArray();
              partition(key, samples.row(rows[0], sampleTypes))
                  .writer()
                  .write(rows.length == stored.rows() ? stored : stored.select(rows, rows.length));
            });
  }

  @Override
  public long retainedBytes() {
    return MOST_OPEN * ExternalFileWriter.RETAINED_BYTES;
  }

  @Override
  public List<WrittenObject> finish() {
    while (!open.isEmpty()) {
      finishOldest();
    }
    return List.copyOf(finished);
  }

  private Vector bucketsOf(Vector key) {
    int[] partitions = buckets.orElseThrow().partitions(Batch.of(key.size(), key));
    return LongVector.generate(key.size(), row -> key.isNull(row) ? NULL_BUCKET : partitions[row]);
  }

  private static Map<List<Value>, IntStream.Builder> rowsByKey(Batch keys, List<DataType> types) {
    Map<List<Value>, IntStream.Builder> rows = new LinkedHashMap<>();
    boolean[] changes = keys.mayChange(keys.rows());
    IntStream.Builder current = null;
    for (int row = 0; row < keys.rows(); row++) {
      if (current == null || changes[row]) {
        current = rows.computeIfAbsent(keys.row(row, types), _ -> IntStream.builder());
      }
      current.add(row);
    }
    return rows;
  }

  private OpenPartition partition(List<Value> key, List<Value> samples) {
    OpenPartition partition = open.get(key);
    if (partition == null) {
      if (open.size() == MOST_OPEN) {
        finishOldest();
      }
      partition =
          new OpenPartition(
              new ExternalFileWriter(
                  output.ofPartition(started++), ExternalFileWriter.CsvEncoder.NONE),
              samples);
    }
    open.putLast(key, partition);
    return partition;
  }

  private void finishOldest() {
    OpenPartition oldest = open.pollFirstEntry().getValue();
    try (ExternalFileWriter writer = oldest.writer()) {
      writer.finish().forEach(file -> finished.add(file.inPartitionOf(oldest.samples())));
    }
  }

  @Override
  public void close() {
    open.values().forEach(partition -> partition.writer().close());
  }
}
