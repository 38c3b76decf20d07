package io.stowage.coordinator.statement;

import io.stowage.catalog.job.SubpartitionDependency;
import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.statement.SqlStatement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Works out the subpartitions of its target on which a statement's change depends. */
record TargetDependencies(PlanningSnapshot snapshot, Table target) {
  /** They go into the catalog's log. */
  private static final int MOST_VALUES = 20_000;

  /** All but those that the target has and the statement's selection leaves out. */
  Optional<SubpartitionDependency> ofSelected(PinnedInputs.Selector files, AttemptContext context) {
    Optional<List<Value>> all = context.pinnedInputs().subpartitionsOf(target.name());
    return all.filter(values -> values.size() <= MOST_VALUES)
        .flatMap(
            _ -> files.select(context.pinnedInputs().table(target.name()), all).subpartitions())
        .map(
            selected ->
                SubpartitionDependency.allBut(
                    all.orElseThrow().stream()
                        .filter(value -> !selected.contains(value))
                        .toList()));
  }

  /** Those that an INSERT has written, if it {@link #readsOnlyOwnSubpartitions}. */
  Optional<SubpartitionDependency> ofWritten(List<DataFile> files, AttemptContext context) {
    Set<Value> written =
        files.stream()
            .flatMap(file -> file.subpartition().stream())
            .collect(Collectors.toCollection(LinkedHashSet::new));
    return context
        .pinnedInputs()
        .subpartitionsOf(target.name())
        .filter(all -> !target.layout().subpartitioning().orElseThrow().mayBeStale(all.stream()))
        .filter(_ -> written.size() <= MOST_VALUES)
        .map(_ -> SubpartitionDependency.only(written));
  }

  /**
   * Whether an INSERT reads its target at most to check keys, and rows with equal keys are always
   * in the same subpartition.
   */
  boolean readsOnlyOwnSubpartitions(SqlStatement.Insert insert) {
    Optional<Subpartitioning> by = target.layout().subpartitioning();
    return by.isPresent()
        && !insert.reads().contains(target.name())
        && snapshot.views().stream()
            .flatMap(view -> view.inputs().stream())
            .noneMatch(input -> input.relation().equals(target.name()))
        && target.declaredKeys().stream().allMatch(key -> decides(key, by.get()));
  }

  private boolean decides(TableConstraint key, Subpartitioning by) {
    List<Integer> compared =
        key.keys().stream().flatMap(term -> key.fieldOf(term).stream()).toList();
    return by.fields().stream()
        .allMatch(
            field -> compared.contains(field) && hasOneSpelling(target.fields().get(field).type()));
  }

  /** Whether values of a type that compare as equal are the same. */
  private static boolean hasOneSpelling(DataType type) {
    return type.isInteger() || type.isDateOrTime() || type.equals(DataType.TEXT);
  }
}
