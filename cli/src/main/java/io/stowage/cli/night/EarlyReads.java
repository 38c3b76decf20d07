package io.stowage.cli.night;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the jobs that read a table ahead of the file that loads it. Given {@code CREATE TABLE b AS
 * SELECT * FROM a} in one file and {@code CREATE TABLE a AS ...} in a later one, the first waits
 * for the second.
 *
 * <p>Such a job reads the old rows only if the later file merely adds to them or is made from them,
 * or if the night has changed them ahead of it. The user is told either way.
 */
final class EarlyReads {
  /** A reader, and the later jobs with which the load of its input begins and ends. */
  record Wait(int reader, String object, int first, int last) {}

  private final List<ScriptJob> jobs;
  private final ScriptObjectUse objects;
  private final RowLineage lineage;
  private final FileOrder order;
  private final Predicate<String> existed;
  private final List<Wait> waits = new ArrayList<>();

  /** One for each two files, and for each outcome. */
  private final Map<List<?>, String> notices = new LinkedHashMap<>();

  private Optional<String> doubt = Optional.empty();

  EarlyReads(
      List<ScriptJob> jobs,
      ScriptObjectUse objects,
      ExternalFileOrder files,
      FileOrder order,
      Predicate<String> existed) {
    this.jobs = jobs;
    this.objects = objects;
    this.order = order;
    this.existed = existed;
    boolean mayTurn =
        order != FileOrder.GIVEN && jobs.stream().map(ScriptJob::file).distinct().count() > 1;
    lineage = new RowLineage(mayTurn ? objects.statements() : List.of(), files);
    new TreeSet<>(lineage.changedObjects())
        .stream()
            .filter(object -> !ObjectNames.isTemporary(object))
            .forEach(object -> new TableReads(object).examine());
  }

  List<Wait> waits() {
    return waits;
  }

  List<String> notices() {
    return List.copyOf(notices.values());
  }

  /** A reader may be saving the old rows, or waiting for the new. A wrong guess loses either. */
  void requireClearOrder() {
    if (doubt.isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          doubt.get()
              + ". To read the old rows, add --order given; to read the new ones, add --order dependencies");
    }
  }

  private String originOf(StatementUse statement) {
    return jobs.get(statement.job()).origin();
  }

  /** Goes through the readers and writers of one object, in the order given. */
  private final class TableReads {
    private final String object;
    private final List<StatementUse> writers;
    private final Set<String> writingFiles;
    private final Map<List<?>, Optional<TableLoad>> loads = new HashMap<>();
    private final Map<List<?>, Boolean> lineages = new HashMap<>();
    private TableLoad.Contents contents = TableLoad.Contents.OLD;

    TableReads(String object) {
      this.object = object;
      writers = lineage.writersOf(object);
      writingFiles =
          writers.stream()
              .filter(it -> !it.changeOf(object).isUnseen())
              .map(StatementUse::file)
              .collect(Collectors.toSet());
    }

    void examine() {
      Optional<StatementUse> lastLoader =
          writers.reversed().stream()
              .filter(
                  it -> it.changeOf(object).addsRows() || it.changeOf(object) == ObjectChange.MAKES)
              .findFirst();
      boolean isReplaced = lastLoader.filter(this::replacesInFile).isPresent();
      int passed = 0;
      int next = 0;
      for (StatementUse reader : lineage.readersOf(object)) {
        for (; passed < writers.size() && writers.get(passed).job() <= reader.job(); passed++) {
          contents = contents.after(writers.get(passed).changeOf(object));
        }
        while (next < writers.size() && (next < passed || isBoilerplate(next))) {
          next++;
        }
        if (next == writers.size()
            || contents == TableLoad.Contents.LOADED
            || !reader.onlyReads(object)) {
          continue;
        }
        boolean usesRows = reader.rowsUsed().contains(object);
        boolean isUntouched = passed == 0;
        boolean mayWait =
            contents != TableLoad.Contents.EDITED && !writingFiles.contains(reader.file());
        Optional<TableLoad> load =
            mayWait
                ? loadFor(reader, next).filter(it -> usesRows || (it.creates() && isUntouched))
                : Optional.empty();
        if (load.isPresent() && !needsOldTable(load.get(), !usesRows)) {
          await(reader, load.get());
        } else if (usesRows && load.isPresent()) {
          keep(reader, load.get().end(), "makes it from its old rows");
        } else if (usesRows) {
          // Files that take turns at adding to a table have nothing to be told.
          lastLoader
              .filter(it -> it.job() > reader.job() && !it.file().equals(reader.file()))
              .filter(it -> mayWait || isReplaced)
              .ifPresent(it -> keep(reader, it, "writes it"));
        }
      }
    }

    private boolean replacesInFile(StatementUse last) {
      return writers.reversed().stream()
          .dropWhile(it -> it.position() > last.position())
          .takeWhile(it -> it.file().equals(last.file()))
          .anyMatch(it -> it.changeOf(object).startsAfresh());
    }

    /** Only the night's first IF NOT EXISTS can create the table. */
    private boolean isBoilerplate(int writer) {
      ObjectChange change = writers.get(writer).changeOf(object);
      return change == ObjectChange.DESCRIBES || (change == ObjectChange.DECLARES && writer > 0);
    }

    private Optional<TableLoad> loadFor(StatementUse reader, int next) {
      List<StatementUse> later = writers.subList(next, writers.size());
      Set<String> inItsPlace = objects.queriedAheadOf(reader.job(), object);
      Predicate<StatementUse> isMeant =
          create ->
              createdBy(create)
                  .filter(it -> it.equals(object) || inItsPlace.contains(it))
                  .isPresent();
      return loads.computeIfAbsent(
          List.of(next, inItsPlace),
          _ ->
              TableLoad.among(
                  object, later, contents, create -> isMeant.test(create) && mayBeNew(create)));
    }

    /** A CREATE takes the first schema of its search path that is there. */
    private Optional<String> createdBy(StatementUse create) {
      return create.changes().keySet().stream()
          .filter(
              name ->
                  name.equals(object)
                      || ObjectNames.requiredSchema(name).stream()
                          .allMatch(it -> !lineage.writersOf(it).isEmpty() || existed.test(it)))
          .findFirst();
    }

    /** If the table exists, an IF NOT EXISTS that an edit follows begins no load. */
    private boolean mayBeNew(StatementUse create) {
      return create.changeOf(object) != ObjectChange.DECLARES
          || (create.position() == writers.getFirst().position()
              && !(ObjectNames.isSchema(object) && existed.test(object))
              && !(order == FileOrder.UNSTATED && beginsByEditing() && existed.test(object)));
    }

    private boolean beginsByEditing() {
      return writers.stream()
          .takeWhile(it -> it.file().equals(writers.getFirst().file()))
          .map(StatementUse::statement)
          .filter(it -> StatementEffect.destroys(it) || it.fills().isPresent())
          .limit(1)
          .map(StatementEffect::of)
          .anyMatch(it -> it == StatementEffect.EDITS || it == StatementEffect.REMOVES);
    }

    private boolean needsOldTable(TableLoad load, boolean withColumns) {
      return lineages.computeIfAbsent(
          List.of(load.end().position(), withColumns),
          _ -> lineage.needsOldTable(object, load, withColumns));
    }

    private void await(StatementUse reader, TableLoad load) {
      waits.add(new Wait(reader.job(), object, load.start().job(), load.end().job()));
      notices.putIfAbsent(
          List.of(reader.file(), load.end().file(), true),
          "%s waits for the later %s, because it reads %s"
              .formatted(originOf(reader), originOf(load.end()), object));
      if (doubt.isEmpty()
          && order == FileOrder.UNSTATED
          && contents == TableLoad.Contents.OLD
          && (load.beginsWithDrop()
              || (lineage.maySave(reader, object) && (!load.creates() || existed.test(object))))) {
        doubt =
            Optional.of(
                "%s reads %s, which %s %s"
                    .formatted(
                        originOf(reader),
                        object,
                        originOf(load.start()),
                        load.beginsWithDrop()
                            ? "drops and a later statement creates"
                            : "loads later"));
      }
    }

    private void keep(StatementUse reader, StatementUse writer, String deed) {
      notices.putIfAbsent(
          List.of(reader.file(), writer.file(), false),
          "%s reads %s before the later %s %s"
              .formatted(originOf(reader), object, originOf(writer), deed));
    }
  }
}
