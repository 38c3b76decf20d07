package io.stowage.catalog.job;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.node.CoordinatorId;
import java.util.List;
import java.util.Optional;

/**
 * One attempt to run a job, on one pinned snapshot of its inputs.
 *
 * @param number catalog-wide, rising and never reused; it names the attempt's files
 * @param turn how many earlier attempts the owning coordinator has made at this job
 * @param target by its {@linkplain StorageKeys key}, as are the inputs
 * @param inputs the table versions that it pinned
 */
public record JobAttempt(
    long number,
    CoordinatorId owner,
    int turn,
    long begunAt,
    Optional<String> target,
    List<PinnedInput> inputs,
    JobPurpose purpose) {
  public JobAttempt {
    inputs = List.copyOf(inputs);
  }

  /** Whether it has pinned the table that it writes. */
  public boolean readsTarget() {
    return inputs.stream().anyMatch(input -> target.equals(Optional.of(input.table())));
  }

  /** One version of a table. */
  public record PinnedInput(String table, long dataVersion) {
    @Override
    public String toString() {
      return StorageKeys.nameOf(table) + "@" + dataVersion;
    }
  }
}
