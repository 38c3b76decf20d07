package io.stowage.catalog.job;

import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.View;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The tables that a planned job reads and writes. Begin verifies and pins them.
 *
 * @param assumptions one for each table that it reads; those tables are pinned
 * @param target the table that it writes or drops
 * @param views the version of each view that it reads tables through, by name
 * @param subpartition the value of the only one that it replaces or drops
 * @param unpinned what else it reads: URLs, Iceberg tables, and the audit
 * @param filtersHiddenRows see {@link JobSubmission#filtersHiddenRows}
 */
public record JobReadWriteSet(
    List<TableVersionAssumption> assumptions,
    Optional<String> target,
    JobPurpose purpose,
    Map<String, Long> views,
    Optional<String> subpartition,
    List<String> unpinned,
    boolean filtersHiddenRows) {
  public JobReadWriteSet {
    unpinned = List.copyOf(unpinned);
    assumptions = List.copyOf(assumptions);
    views = Map.copyOf(views);
  }

  public JobReadWriteSet(
      List<TableVersionAssumption> assumptions,
      Optional<String> target,
      JobPurpose purpose,
      Map<String, Long> views,
      Optional<String> subpartition) {
    this(assumptions, target, purpose, views, subpartition, List.of(), false);
  }

  public JobReadWriteSet(
      List<TableVersionAssumption> assumptions,
      Optional<String> target,
      JobPurpose purpose,
      Map<String, Long> views) {
    this(assumptions, target, purpose, views, Optional.empty());
  }

  public JobReadWriteSet(
      List<TableVersionAssumption> assumptions, Optional<String> target, JobPurpose purpose) {
    this(assumptions, target, purpose, Map.of());
  }

  public JobReadWriteSet(List<TableVersionAssumption> assumptions, Optional<String> target) {
    this(assumptions, target, JobPurpose.ORDINARY);
  }

  /** For a job that reads one table, and stores some of its rows again without changing them. */
  public static JobReadWriteSet forMaintenance(TableVersionAssumption table, JobPurpose purpose) {
    return new JobReadWriteSet(List.of(table), Optional.of(table.table()), purpose);
  }

  /** The same, for a plan in which these views were expanded. */
  public JobReadWriteSet through(Collection<View> expanded) {
    return new JobReadWriteSet(
        assumptions,
        target,
        purpose,
        expanded.stream().collect(Collectors.toMap(View::name, View::version)),
        subpartition,
        unpinned,
        filtersHiddenRows);
  }

  public JobReadWriteSet reading(List<String> sources, boolean filtersHidden) {
    return new JobReadWriteSet(
        assumptions, target, purpose, views, subpartition, sources, filtersHidden);
  }

  /** Whether it reads anything of which the audit must know. */
  public boolean readsRows() {
    return !assumptions.isEmpty() || !unpinned.isEmpty();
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
