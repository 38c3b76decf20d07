package io.stowage.execution.operator;

/** Tells where the buckets of an operator end: see {@link BatchOperator#inBuckets}. */
public interface BucketCursor {
  /** For rows that are all in one bucket. */
  BucketCursor SINGLE = () -> 0;

  /** The bucket of the batch that was returned last. A bucket that has been left never returns. */
  long bucket();
}
