package io.stowage.cli.night;

import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether a job that has altered a table can run again, although the table is only emptied
 * and keeps the alteration. The rows that are loaded before it then meet the altered table:
 *
 * <pre>
 * TRUNCATE t; INSERT ...; SET NOT NULL                 the same rows pass or fail either way
 * TRUNCATE t; INSERT ...; DELETE ...; SET NOT NULL     the INSERT may now fail
 * TRUNCATE t; INSERT ...; SET DEFAULT 2                the INSERT may now store other values
 * </pre>
 */
record AlterationRule(RecordedNight night, int job, String name) {
  boolean isRepeatable() {
    List<SqlStatement> alterations =
        night.footprint(job).statements.stream()
            .filter(
                it ->
                    (it.changes().contains(name) || StatementEffect.changesIndex(it))
                        && StatementExtents.of(it) == WriteExtent.DEFINITION)
            .toList();
    return !alterations.isEmpty()
        && alterations.stream()
            .allMatch(
                it ->
                    it instanceof SqlStatement.AlterColumns alter
                        ? alter.actions().stream()
                            .allMatch(action -> isRepeatable(action, alter.createsIndex()))
                        : indexesDroppedBy(it).findAny().isPresent() && isOnlyLoadedBefore());
  }

  /** The jobs up to this one that drop the indexes and constraints which it adds. */
  Stream<Integer> undoers() {
    return actionsOf(job).flatMap(action -> undoerOf(action).stream());
  }

  /** A named index is sent again with IF NOT EXISTS. */
  private boolean isRepeatable(ColumnAction action, boolean isIndex) {
    return switch (action) {
      case ColumnAction.DropNotNull _, ColumnAction.TuneColumn _ -> true;
      case ColumnAction.DropConstraint drop -> drop.ifExists() && isOnlyLoadedBefore();
      case ColumnAction.SetNotNull _ -> isOnlyLoadedBefore();
      case ColumnAction.AddColumn add -> add.ifNotExists() && isOnlyLoadedBefore();
      case ColumnAction.AddConstraint add ->
          isDroppedBeforeLoads(add)
              || ((undoerOf(add).isPresent() || (isIndex && add.name().isPresent()))
                  && isOnlyLoadedBefore());
      default -> false;
    };
  }

  private boolean isDroppedBeforeLoads(ColumnAction.AddConstraint add) {
    Optional<Integer> undoer = undoerOf(add);
    if (undoer.isEmpty()) {
      return false;
    }
    String constraint = add.name().orElseThrow().value();
    return Stream.concat(
            IntStream.range(0, undoer.get())
                .boxed()
                .flatMap(earlier -> night.footprint(earlier).statements.stream()),
            night.footprint(undoer.get()).statements.stream()
                .takeWhile(it -> constraintsDroppedBy(it).noneMatch(constraint::equals)))
        .filter(it -> it.changes().contains(name))
        .noneMatch(
            it -> StatementEffect.addsRows(it) || StatementExtents.of(it) == WriteExtent.EDIT);
  }

  /** A night may empty the table several times, and each of its loads may run again. */
  private boolean isOnlyLoadedBefore() {
    int start =
        night.makerOf(job, name).isEmpty()
            ? 0
            : night
                .writersBefore(job, name)
                .filter(writer -> night.footprint(writer).effectOn(name).discards())
                .reduce(job, Math::min);
    return night
        .usersAfter(start - 1, name)
        .filter(user -> user <= job)
        .map(night::footprint)
        .noneMatch(
            it ->
                it.effectOn(name).has(WriteExtent.EDIT)
                    || it.reads.contains(name)
                    || it.templates.contains(name));
  }

  private Optional<Integer> undoerOf(ColumnAction action) {
    if (!(action instanceof ColumnAction.AddConstraint add) || add.name().isEmpty()) {
      return Optional.empty();
    }
    return IntStream.iterate(job, earlier -> earlier >= 0, earlier -> earlier - 1)
        .boxed()
        .filter(earlier -> constraintsDroppedBy(earlier).anyMatch(add.name().get().value()::equals))
        .findFirst();
  }

  private Stream<String> constraintsDroppedBy(int other) {
    return night.footprint(other).statements.stream().flatMap(this::constraintsDroppedBy);
  }

  private Stream<String> constraintsDroppedBy(SqlStatement statement) {
    return Stream.concat(
        actionsOf(statement)
            .filter(ColumnAction.DropConstraint.class::isInstance)
            .map(drop -> drop.column().value()),
        indexesDroppedBy(statement));
  }

  private static Stream<String> indexesDroppedBy(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Several several ->
          several.parts().stream().flatMap(AlterationRule::indexesDroppedBy);
      case SqlStatement.ChangeIndex index when index.newName().isEmpty() ->
          Stream.of(index.written().getLast().value());
      default -> Stream.empty();
    };
  }

  /** The later jobs that create the indexes which a job drops. */
  static Stream<Integer> recreatorsAfter(RecordedNight night, int job) {
    List<String> dropped =
        night.footprint(job).statements.stream().flatMap(AlterationRule::indexesDroppedBy).toList();
    return IntStream.range(job + 1, dropped.isEmpty() ? 0 : night.size())
        .boxed()
        .filter(
            later ->
                night.footprint(later).statements.stream()
                    .flatMap(it -> StatementEffect.indexNamedBy(it).stream())
                    .anyMatch(dropped::contains));
  }

  private Stream<ColumnAction> actionsOf(int other) {
    return night.footprint(other).statements.stream().flatMap(this::actionsOf);
  }

  private Stream<ColumnAction> actionsOf(SqlStatement statement) {
    return statement instanceof SqlStatement.AlterColumns alter && alter.table().equals(name)
        ? alter.actions().stream()
        : Stream.empty();
  }
}
