package io.stowage.storage.statistics;

import io.stowage.columns.vector.Vector;
import io.stowage.model.stage.Bytes;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.FieldSummary;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.Bounds;
import java.util.List;
import java.util.stream.IntStream;

/** Collects one field's statistics over all the files that a task writes. */
public final class FieldCollector implements FieldObserver {
  /**
   * Fields beyond this number get no sample and report no sketch. For each, every task would hold
   * 20 KB and send 1 KB.
   */
  private static final int DETAILED_FIELDS = 128;

  private final DataType type;
  private final DistinctValues distinct = new DistinctValues();
  private final ValueSample sample;
  private final boolean detailed;
  private Bounds all = Bounds.EMPTY;
  private long bytes;
  private boolean tied;

  /** The collectors of a table's fields. */
  public static List<FieldCollector> of(List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(field -> new FieldCollector(types.get(field), field < DETAILED_FIELDS))
        .toList();
  }

  private FieldCollector(DataType type, boolean detailed) {
    this.detailed = detailed;
    this.type = type;
    this.sample = new ValueSample(type);
  }

  @Override
  public void page(Vector present, Bounds bounds) {
    all = all.plus(bounds);
    bytes += present.weight(type);
    if (detailed) {
      sample.add(present);
    }
  }

  @Override
  public void candidates(Vector values) {
    distinct.add(values);
  }

  /** Records that two rows were equal up to this sort field: see {@link FieldSummary#tied}. */
  public void tied() {
    tied = true;
  }

  public FieldSummary summary() {
    DistinctSketch sketch = distinct.sketch();
    long estimate = Math.min(sketch.estimate(), all.values());
    return new FieldSummary(
        new FieldStatistics(
            all.nulls(), bytes, estimate, all.min(), all.max(), sample.heavy(all.values())),
        detailed ? sketch.ranks() : Bytes.adopt(new byte[0]),
        tied);
  }
}
