package io.stowage.coordinator.advice;

/**
 * A row of {@code system.advice}. Bytes are in the measure of {@code shuffled_bytes}. They predict
 * one more run of all the recorded jobs, once the statements of the earlier rows have been run.
 *
 * @param savedBytes how much less the jobs that it helps would shuffle
 * @param addedBytes how much more the jobs that it hurts would shuffle
 * @param costBytes what the statement itself would send, including replicas
 * @param storedBytes how much more disk one copy of the table would take
 */
public record LayoutAdvice(
    String table,
    String statement,
    long savedBytes,
    long addedBytes,
    long costBytes,
    long storedBytes,
    long jobsHelped,
    long jobsHurt) {
  public long netBytes() {
    return savedBytes - addedBytes - costBytes;
  }
}
