package io.stowage.cli.night;

import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The statements by which later files create or replace a table. To empty a table and fill it again
 * is to replace it, and so is to give its name to another. A file's writes count as a whole, so no
 * other file's reader sees a half-loaded table.
 *
 * @param start the statement after which the old rows are gone
 * @param end the one after which the table is complete
 * @param creates whether the load begins by creating the table
 */
record TableLoad(StatementUse start, StatementUse end, boolean creates) {
  /** What a table holds at some point of the night. */
  enum Contents {
    OLD,
    /** Its old rows, as the night has changed them. */
    EDITED,
    NOTHING,
    LOADED;

    Contents after(ObjectChange change) {
      return switch (change) {
        case DESCRIBES, DECLARES, ALTERS -> this;
        case CREATES_EMPTY, EMPTIES, REMOVES -> NOTHING;
        case MAKES -> LOADED;
        case APPENDS, MERGES -> this == OLD || this == EDITED ? EDITED : LOADED;
        case EDITS -> this == OLD ? EDITED : this;
      };
    }
  }

  /**
   * Empty if the statements only edit the table, or leave nothing of it.
   *
   * @param changes those that come after the reader, in the order given
   * @param mayCreate false for a CREATE that makes another object, or that finds this one
   */
  static Optional<TableLoad> among(
      String object,
      List<StatementUse> changes,
      Contents found,
      Predicate<StatementUse> mayCreate) {
    Optional<StatementUse> creation =
        changes.stream()
            .filter(it -> !onlyDropsIfExists(it.statement()))
            .findFirst()
            .filter(it -> StatementEffect.of(it.statement()).creates() && mayCreate.test(it));
    Contents contents = found;
    Optional<StatementUse> start = Optional.empty();
    Optional<StatementUse> end = Optional.empty();
    for (List<StatementUse> file :
        changes.stream()
            .filter(it -> !StatementEffect.of(it.statement()).creates() || mayCreate.test(it))
            .collect(
                Collectors.groupingBy(StatementUse::file, LinkedHashMap::new, Collectors.toList()))
            .values()) {
      List<StatementUse> load = withoutFinalDrop(file);
      List<StatementUse> seen =
          load.stream()
              .filter(it -> !it.changeOf(object).isUnseen() || creation.equals(Optional.of(it)))
              .toList();
      boolean isLeft = !seen.isEmpty() && !seen.getLast().changeOf(object).leavesNothing();
      boolean isFirstLoad =
          contents != Contents.LOADED
              && seen.stream().anyMatch(it -> it.changeOf(object).startsAfresh());
      if (end.isPresent() && !seen.isEmpty() && !(isLeft && (isFirstLoad || continuesLoad(seen)))) {
        break;
      }
      for (StatementUse change : file) {
        contents = contents.after(change.changeOf(object));
        if (start.isEmpty()
            && (found == Contents.NOTHING
                || change.changeOf(object).startsAfresh()
                || creation.equals(Optional.of(change)))) {
          start = Optional.of(change);
        }
        if (isLeft
            && change.equals(load.getLast())
            && (creation.isPresent() || contents == Contents.LOADED)) {
          end = Optional.of(change);
        }
      }
      if (end.isPresent() && load.size() < file.size()) {
        break;
      }
    }
    return end.isEmpty()
        ? Optional.empty()
        : Optional.of(new TableLoad(start.orElseThrow(), end.get(), creation.isPresent()));
  }

  boolean beginsWithDrop() {
    return StatementEffect.drops(start.statement());
  }

  /** A final DROP only tidies up. The table is complete before it. */
  private static List<StatementUse> withoutFinalDrop(List<StatementUse> file) {
    List<StatementUse> earlierJobs =
        file.stream().takeWhile(it -> it.job() != file.getLast().job()).toList();
    return file.stream()
            .skip(earlierJobs.size())
            .allMatch(it -> StatementEffect.drops(it.statement()))
        ? earlierJobs
        : file;
  }

  private static boolean continuesLoad(List<StatementUse> changes) {
    List<SqlStatement> statements = changes.stream().map(StatementUse::statement).toList();
    return statements.stream().noneMatch(StatementEffect::destroys)
        || statements.stream()
            .anyMatch(it -> StatementEffect.addsRows(it) || StatementEffect.refreshes(it));
  }

  private static boolean onlyDropsIfExists(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.DropTable drop -> drop.ifExists();
      case SqlStatement.ChangeSchema(_, SchemaCommand.PurgeTables purge) -> purge.ifExists();
      case SqlStatement.ChangeSchema(_, SchemaCommand.DropObjects drop) ->
          drop.ifExists() && drop.kind().hasRows();
      default -> false;
    };
  }
}
