package io.stowage.columns.compare;

/** Compares a row of one batch with a row of another batch, or of the same one. */
@FunctionalInterface
public interface RowComparator {
  int compare(int left, int right);

  /** The same comparison, with the batches on the other sides. */
  default RowComparator swapped() {
    return (i, j) -> compare(j, i);
  }
}
