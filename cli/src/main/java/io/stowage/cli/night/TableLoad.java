package io.stowage.cli.night;

import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Finds the job after which a table that the night creates is complete. A file's writes count as a
 * whole, so no other file's reader sees a half-loaded table.
 *
 * @param writers the jobs that may change the object, in the order given
 */
record TableLoad(
    String object, List<Integer> writers, List<ScriptJob> jobs, ScriptObjectUse objects) {
  /** Empty unless the night begins by creating what the reader means, and leaves rows in it. */
  Optional<Integer> lastFillerFor(int reader) {
    List<Integer> all = writers.stream().dropWhile(this::onlyDropsIfExists).toList();
    if (all.isEmpty()
        || objects
            .createdFor(all.getFirst(), object)
            .filter(made -> made.equals(object) || objects.queriesInPlaceOf(reader, object, made))
            .isEmpty()) {
      return Optional.empty();
    }
    Optional<Integer> last = Optional.empty();
    for (List<Integer> file : byFile(all)) {
      // A final DROP only tidies up. The table is complete before it.
      boolean tidiesUp =
          changesOf(List.of(file.getLast())).stream().allMatch(StatementEffect::drops);
      List<Integer> load = tidiesUp ? file.subList(0, file.size() - 1) : file;
      List<SqlStatement> changes = changesOf(load);
      if (changes.isEmpty()
          || StatementEffect.of(changes.getLast()) == StatementEffect.REMOVES
          || (last.isPresent() && !continuesLoad(changes))) {
        break;
      }
      last = Optional.of(load.getLast());
      if (tidiesUp) {
        break;
      }
    }
    return last;
  }

  boolean beginsWithDrop() {
    return onlyDropsIfExists(writers.getFirst());
  }

  /** If the table exists, such a load creates nothing, and begins by taking rows away. */
  boolean beginsByEditingIfExists() {
    List<SqlStatement> changes = changesOf(byFile(writers).getFirst());
    return StatementEffect.of(changes.getFirst()) == StatementEffect.MAY_CREATE
        && changes.stream()
            .filter(change -> StatementEffect.destroys(change) || change.fills().isPresent())
            .limit(1)
            .map(StatementEffect::of)
            .anyMatch(
                effect -> effect == StatementEffect.EDITS || effect == StatementEffect.REMOVES);
  }

  private static boolean continuesLoad(List<SqlStatement> changes) {
    return changes.stream().noneMatch(StatementEffect::destroys)
        || changes.stream()
            .anyMatch(it -> StatementEffect.addsRows(it) || StatementEffect.refreshes(it));
  }

  private List<List<Integer>> byFile(List<Integer> some) {
    return new ArrayList<>(
        some.stream()
            .collect(
                Collectors.groupingBy(
                    job -> jobs.get(job).file(), LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private List<SqlStatement> changesOf(List<Integer> some) {
    return some.stream().flatMap(job -> objects.changesOf(job, object).stream()).toList();
  }

  private boolean onlyDropsIfExists(int job) {
    return objects.changesOf(job, object).stream()
        .allMatch(
            statement ->
                switch (statement) {
                  case SqlStatement.DropTable drop -> drop.ifExists();
                  case SqlStatement.ChangeSchema(_, SchemaCommand.PurgeTables purge) ->
                      purge.ifExists();
                  case SqlStatement.ChangeSchema(_, SchemaCommand.DropObjects drop) ->
                      drop.ifExists() && drop.kind().hasRows();
                  default -> false;
                });
  }
}
