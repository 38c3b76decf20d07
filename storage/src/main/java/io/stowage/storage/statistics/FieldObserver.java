package io.stowage.storage.statistics;

import io.stowage.columns.vector.Vector;
import io.stowage.storage.format.Bounds;

/**
 * Observes a field's values while they are encoded, so that statistics can reuse the encoder's
 * work.
 */
public interface FieldObserver {
  FieldObserver NONE =
      new FieldObserver() {
        @Override
        public void page(Vector present, Bounds bounds) {}

        @Override
        public void candidates(Vector values) {}
      };

  /** Receives the values of a page that are not NULL, and their minimum and maximum. */
  void page(Vector present, Bounds bounds);

  /**
   * Receives values that may not have been seen before. Each distinct value of the field is passed
   * at least once.
   */
  void candidates(Vector values);
}
