package io.stowage.storage.statistics;

import io.stowage.columns.vector.Vector;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.FieldSummary;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.Bounds;

/** Sums up one field over all the files that a task writes. */
public final class FieldCollector implements FieldObserver {
  private final DataType type;
  private final DistinctValues distinct = new DistinctValues();
  private final ValueSample sample;
  private Bounds all = Bounds.EMPTY;
  private long bytes;
  private boolean tied;

  public FieldCollector(DataType type) {
    this.type = type;
    this.sample = new ValueSample(type);
  }

  @Override
  public void page(Vector present, Bounds bounds) {
    all = all.plus(bounds);
    bytes += present.weight(type);
    sample.add(present);
  }

  @Override
  public void candidates(Vector values) {
    distinct.add(values);
  }

  /** Takes note of what {@link FieldSummary#tied} tells. */
  public void tied() {
    tied = true;
  }

  public FieldSummary summary() {
    DistinctSketch sketch = distinct.sketch();
    long estimate = Math.min(sketch.estimate(), all.values());
    return new FieldSummary(
        new FieldStatistics(
            all.nulls(), bytes, estimate, all.min(), all.max(), sample.heavy(all.values())),
        sketch.ranks(),
        tied);
  }
}
