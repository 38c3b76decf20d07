package io.stowage.columns.compare;

/** Orders a row of one batch against a row of another, or of the same. */
@FunctionalInterface
public interface RowComparator {
  int compare(int left, int right);

  /** The same comparison, with the batches on the other sides. */
  default RowComparator swapped() {
    return (i, j) -> compare(j, i);
  }
}
