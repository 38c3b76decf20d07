package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows rows from statement to statement, in the order given. It goes by statements and not by
 * jobs, since two transactions that write one log do not get their other rows from each other.
 */
final class RowLineage {
  /** Stands for the external files that a statement writes. */
  private static final String FILES = "";

  /** An object as a statement leaves it. */
  private record Version(int writer, String object) {}

  private final List<StatementUse> statements;
  private final ExternalFileOrder files;
  private final ListMultimap<String, StatementUse> writers = ArrayListMultimap.create();
  private final ListMultimap<String, StatementUse> readers = ArrayListMultimap.create();
  private final ListMultimap<String, StatementUse> byFile;
  private final ListMultimap<Integer, StatementUse> byJob;
  private final Map<String, Map<String, Integer>> lastSavers = new HashMap<>();

  RowLineage(List<StatementUse> statements, ExternalFileOrder files) {
    this.statements = statements;
    this.files = files;
    for (StatementUse statement : statements) {
      statement.changes().keySet().forEach(object -> writers.put(object, statement));
      inputsOf(statement, true).forEach(object -> readers.put(object, statement));
    }
    byFile = Multimaps.index(statements, StatementUse::file);
    byJob = Multimaps.index(statements, StatementUse::job);
  }

  Set<String> changedObjects() {
    return writers.keySet();
  }

  List<StatementUse> writersOf(String object) {
    return writers.get(object);
  }

  List<StatementUse> readersOf(String object) {
    return readers.get(object);
  }

  /** Whether what a load leaves depends on the rows that the table had, or else on its columns. */
  boolean needsOldTable(String object, TableLoad load, boolean withColumns) {
    int first = readers.get(object).getFirst().position();
    int last = load.start().position() - (load.start().changeOf(object).addsRows() ? 1 : 0);
    return Iterables.any(
        Traverser.<Version>forGraph(
                it -> it.writer > first ? sourcesOf(it, withColumns) : List.of())
            .breadthFirst(new Version(load.end().position(), object)),
        it ->
            it.writer <= last
                && statements.get(it.writer).inputs(withColumns).anyMatch(object::equals));
  }

  private List<Version> sourcesOf(Version version, boolean withColumns) {
    StatementUse writer = statements.get(version.writer);
    List<Version> sources = new ArrayList<>();
    inputsOf(writer, withColumns)
        .forEach(input -> versionBefore(writer, input).ifPresent(sources::add));
    if (!writer.changeOf(version.object).startsAfresh()) {
      versionBefore(writer, version.object).ifPresent(sources::add);
    }
    files
        .needs(writer.job())
        .forEach(job -> sources.add(new Version(byJob.get(job).getLast().position(), FILES)));
    return sources;
  }

  private Optional<Version> versionBefore(StatementUse statement, String object) {
    List<Integer> positions = Lists.transform(writers.get(object), StatementUse::position);
    int found = Collections.binarySearch(positions, statement.position());
    int earlier = found < 0 ? -found - 1 : found;
    return earlier == 0
        ? Optional.empty()
        : Optional.of(new Version(positions.get(earlier - 1), object));
  }

  /**
   * Whether a reader's file puts what it reads into a table that exists, or outside the cluster,
   * perhaps by way of other tables.
   */
  boolean maySave(StatementUse reader, String object) {
    return lastSavers.computeIfAbsent(reader.file(), this::lastSaversIn).getOrDefault(object, -1)
        >= reader.position();
  }

  /** For each object that a file saves, the last statement that reads it for that. */
  private Map<String, Integer> lastSaversIn(String file) {
    Map<String, Integer> savers = new HashMap<>();
    for (StatementUse use : byFile.get(file).reversed()) {
      SqlStatement statement = StatementEffect.withoutExplain(use.statement());
      if (statement.writesOutside()
          || statement.fills().isPresent()
          || use.changes().keySet().stream().anyMatch(savers::containsKey)) {
        inputsOf(use, false).forEach(input -> savers.putIfAbsent(input, use.position()));
      }
    }
    return savers;
  }

  /** A bare name may mean a temporary table. */
  private Set<String> inputsOf(StatementUse statement, boolean withColumns) {
    return statement
        .inputs(withColumns)
        .flatMap(name -> Stream.of(name, temporaryNamesakeOf(name)))
        .filter(name -> !ObjectNames.isTemporary(name) || writers.containsKey(name))
        .collect(Collectors.toSet());
  }

  private static String temporaryNamesakeOf(String name) {
    return ObjectNames.of(ObjectNames.TEMPORARY_SCHEMA, ObjectNames.localName(name));
  }
}
