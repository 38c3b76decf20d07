package io.stowage.catalog.job;

import io.stowage.model.table.TableVersionAssumption;
import java.util.List;
import java.util.Optional;

/**
 * The tables that a planned job reads and writes. Begin verifies and pins them.
 *
 * @param assumptions one for each table that it reads; those tables are pinned
 * @param target the table that it writes or drops
 */
public record JobReadWriteSet(
    List<TableVersionAssumption> assumptions, Optional<String> target, JobPurpose purpose) {
  public JobReadWriteSet {
    assumptions = List.copyOf(assumptions);
  }

  public JobReadWriteSet(List<TableVersionAssumption> assumptions, Optional<String> target) {
    this(assumptions, target, JobPurpose.ORDINARY);
  }

  /** For a job that reads one table, and stores some of its rows again without changing them. */
  public static JobReadWriteSet forMaintenance(TableVersionAssumption table, JobPurpose purpose) {
    return new JobReadWriteSet(List.of(table), Optional.of(table.table()), purpose);
  }

  /** Whether the job reads a part of this second layout. */
  public boolean readsLayout(String table, String layout) {
    return assumptions.stream()
        .anyMatch(read -> read.table().equals(table) && read.secondLayouts().containsKey(layout));
  }

  public boolean readsAnySecondLayout() {
    return assumptions.stream().anyMatch(read -> !read.secondLayouts().isEmpty());
  }
}
