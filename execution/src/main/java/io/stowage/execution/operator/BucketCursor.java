package io.stowage.execution.operator;

/** Tells where the buckets of an operator end: see {@link BatchOperator#inBuckets}. */
public interface BucketCursor {
  /** For rows that are all in one bucket. */
  BucketCursor SINGLE = () -> 0;

  /** The bucket of the batch that was returned last. A bucket that has been left never returns. */
  long bucket();

  /** No bucket has more rows than this. Like the next, it is asked before the first batch. */
  default long mostRows() {
    return Long.MAX_VALUE;
  }

  /** No bucket takes more memory than about this as vectors. */
  default long mostBytes() {
    return Long.MAX_VALUE;
  }

  /** The same buckets, for an operator that may make their rows more or wider. */
  @SuppressWarnings("UnnecessaryMethodReference") // The new object has none of the bounds.
  default BucketCursor unbounded() {
    return this::bucket;
  }
}
