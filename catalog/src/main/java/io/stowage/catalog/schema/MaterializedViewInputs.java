package io.stowage.catalog.schema;

import com.google.common.collect.Streams;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;

/** Keeps a materialized view from coming to depend on a table that it has not read. */
public record MaterializedViewInputs(Namespace names) {
  /** Whether an input of a view that this change defines was swapped or altered while it ran. */
  public boolean haveChanged(JobAttempt attempt, TableChange change) {
    if (!applies() || change.definition().isEmpty() || change.isRefresh()) {
      return false;
    }
    return attempt.inputs().stream()
            .anyMatch(
                input ->
                    input.id() != ObjectIds.NONE
                        && (names.idOf(StorageKeys.nameOf(input.table())) != input.id()
                            || hasOtherFieldIds(attempt, input)))
        || change.definition().get().inputs().stream()
            .anyMatch(input -> hasOtherColumns(input) || isOtherView(input));
  }

  private boolean hasOtherFieldIds(JobAttempt attempt, JobAttempt.PinnedInput input) {
    Table read =
        names.objects().tables().versionsOf(input.key()).pinnedBy(attempt.number()).table();
    return names
        .objects()
        .tables()
        .table(input.key())
        .filter(now -> !fieldIds(now).equals(fieldIds(read)))
        .isPresent();
  }

  private static List<Long> fieldIds(Table table) {
    return Streams.mapWithIndex(
            table.fields().stream(), (field, at) -> field.identityAt((int) at).id())
        .toList();
  }

  private boolean isOtherView(View.Input input) {
    return input.viewVersion() != 0
        && names
            .view(input.relation())
            .filter(now -> now.version() == input.viewVersion())
            .isEmpty();
  }

  /**
   * What UNDROP brings back. A view that has lost an input for good, or to a namesake, becomes a
   * plain table.
   */
  ObjectDefinition restorable(ObjectDefinition dropped) {
    List<View.Input> inputs = dropped.view().map(View::inputs).orElse(List.of());
    boolean lostInput =
        applies()
            && Streams.zip(inputs.stream(), dropped.inputIds().stream(), this::isLost)
                .anyMatch(lost -> lost);
    return lostInput
        ? new ObjectDefinition(
            dropped.key(),
            Optional.empty(),
            dropped.comments(),
            List.of(),
            dropped.columnIds(),
            0,
            dropped.history())
        : dropped;
  }

  private boolean isLost(View.Input input, ObjectDefinition.InputIds ids) {
    return ids.object() != ObjectIds.NONE
        && names.nameOfId(ids.object()).isEmpty()
        && (names.has(input.relation())
            || names.objects().history().index().dropped(ids.object()).isEmpty());
  }

  private boolean hasOtherColumns(View.Input input) {
    List<Field> bound = input.columns().stream().map(View.InputColumn::field).toList();
    return names
        .view(input.relation())
        .map(View::fields)
        .or(() -> names.objects().tables().table(names.keyOf(input.relation())).map(Table::fields))
        .filter(now -> !namesAndTypes(now).equals(namesAndTypes(bound)))
        .isPresent();
  }

  private static List<Field> namesAndTypes(List<Field> fields) {
    return fields.stream().map(field -> new Field(field.name(), field.type())).toList();
  }

  private boolean applies() {
    return names.objects().clusterVersion().getAsInt() >= SoftwareRelease.EXACT_VIEW_INPUTS_VERSION;
  }
}
