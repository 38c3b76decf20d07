package io.stowage.catalog.job;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.schema.PastTableName;
import java.util.List;
import java.util.Optional;

/**
 * One attempt to run a job, on one pinned snapshot of its inputs.
 *
 * @param number catalog-wide, rising and never reused; it names the attempt's files
 * @param turn how many earlier attempts the owning coordinator has made at this job
 * @param target by its {@linkplain StorageKeys scoped name}, since a write goes to what that means
 *     when it is committed
 * @param inputs the table versions that it pinned
 */
public record JobAttempt(
    long number,
    CoordinatorId owner,
    int turn,
    long begunAt,
    Optional<String> target,
    List<PinnedInput> inputs,
    JobPurpose purpose,
    Optional<WriterHold> hold) {
  public JobAttempt {
    inputs = List.copyOf(inputs);
  }

  public JobAttempt(
      long number,
      CoordinatorId owner,
      int turn,
      long begunAt,
      Optional<String> target,
      List<PinnedInput> inputs,
      JobPurpose purpose) {
    this(number, owner, turn, begunAt, target, inputs, purpose, Optional.empty());
  }

  public JobAttempt withHold(WriterHold other) {
    return new JobAttempt(
        number, owner, turn, begunAt, target, inputs, purpose, Optional.of(other));
  }

  public boolean holdsCommits(long now) {
    return hold.isPresent() && now < hold.get().commitsUntil();
  }

  public boolean holdsTransactions(long now) {
    return hold.isPresent() && now < hold.get().transactionsUntil();
  }

  public JobAttempt withInputs(List<PinnedInput> others) {
    return new JobAttempt(number, owner, turn, begunAt, target, others, purpose, hold);
  }

  /** Whether it has pinned the table that it writes. */
  public boolean readsTarget() {
    return inputs.stream().anyMatch(input -> target.equals(Optional.of(input.table())));
  }

  /**
   * One version of the table with this id.
   *
   * @param table the scoped name that it had then
   */
  public record PinnedInput(String table, long dataVersion, long id) {
    public String key() {
      return PastTableName.isOne(StorageKeys.nameOf(table))
          ? StorageKeys.ofPast(dataVersion)
          : StorageKeys.of(table, id);
    }

    @Override
    public String toString() {
      return PastTableName.tableOf(StorageKeys.nameOf(table)) + "@" + dataVersion;
    }
  }
}
