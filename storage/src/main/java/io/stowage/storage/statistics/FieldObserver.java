package io.stowage.storage.statistics;

import io.stowage.columns.vector.Vector;
import io.stowage.storage.format.Bounds;

/** Is shown a field's values as they are encoded, when most of the work on them is already done. */
public interface FieldObserver {
  FieldObserver NONE =
      new FieldObserver() {
        @Override
        public void page(Vector present, Bounds bounds) {}

        @Override
        public void candidates(Vector values) {}
      };

  /** The rows of a page that are not NULL. */
  void page(Vector present, Bounds bounds);

  /** Values that may be new. Each of the field's values is shown here at least once. */
  void candidates(Vector values);
}
