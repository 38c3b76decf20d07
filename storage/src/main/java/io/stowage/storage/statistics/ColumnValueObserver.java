package io.stowage.storage.statistics;

import io.stowage.columns.vector.Vector;
import io.stowage.storage.format.MinMaxStatistics;

/**
 * Observes a field's values while they are encoded, so that statistics can reuse the encoder's
 * work.
 */
public interface ColumnValueObserver {
  ColumnValueObserver NONE =
      new ColumnValueObserver() {
        @Override
        public void page(Vector present, MinMaxStatistics bounds) {}

        @Override
        public void candidates(Vector values) {}
      };

  /** Receives the values of a page that are not NULL, and their minimum and maximum. */
  void page(Vector present, MinMaxStatistics bounds);

  /**
   * Receives values that may not have been seen before. Each distinct value of the field is passed
   * at least once.
   */
  void candidates(Vector values);
}
