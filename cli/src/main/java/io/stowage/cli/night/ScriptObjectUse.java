package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells which tables, views and schemas each job of a night reads and changes. Reading a view reads
 * all that is below it, and using a table reads its schema.
 *
 * <p>Only the cluster knows what an unqualified name means under a search path. So in a night that
 * sets one, tables of the same name in different schemas count as one.
 */
final class ScriptObjectUse {
  private final SetMultimap<String, String> viewInputs = HashMultimap.create();
  private final Set<String> schemas = new TreeSet<>();
  private final boolean hasSearchPath;

  /** {@code storedViews} has what each view in the cluster names. */
  ScriptObjectUse(List<ScriptJob> jobs, Multimap<String, String> storedViews) {
    hasSearchPath =
        jobs.stream()
            .flatMap(job -> job.settings().stream())
            .anyMatch(
                setting ->
                    StatementParser.parseOne(setting) instanceof SqlStatement.SetSetting set
                        && set.name().equals("search_path"));
    storedViews.forEach((view, input) -> viewInputs.put(comparable(view), comparable(input)));
    for (ScriptJob job : jobs) {
      note(job.statement());
    }
  }

  Set<String> readBy(SqlStatement statement) {
    Set<String> read = new TreeSet<>();
    Traverser.<String>forGraph(viewInputs::get)
        .breadthFirst(statement.reads().stream().map(this::comparable).toList())
        .forEach(read::add);
    statement.names().flatMap(name -> ObjectNames.requiredSchema(name).stream()).forEach(read::add);
    if (hasSearchPath && statement.changes().stream().noneMatch(ObjectNames::isSchema)) {
      read.addAll(schemas);
    }
    return read;
  }

  List<String> changedBy(SqlStatement statement) {
    return statement.changes().stream().map(this::comparable).distinct().toList();
  }

  private void note(SqlStatement statement) {
    statement.changes().stream().filter(ObjectNames::isSchema).forEach(schemas::add);
    if (statement instanceof SqlStatement.CreateView create) {
      create.reads().forEach(input -> viewInputs.put(comparable(create.view()), comparable(input)));
    } else if (statement instanceof SqlStatement.ChangeSchema change
        && change.command() instanceof SchemaCommand.RenameObject rename) {
      String from = comparable(rename.name());
      String to = comparable(rename.newName());
      viewInputs.putAll(to, List.copyOf(viewInputs.get(from)));
      List.copyOf(viewInputs.keySet()).stream()
          .filter(view -> viewInputs.containsEntry(view, from))
          .forEach(view -> viewInputs.put(view, to));
    }
  }

  private String comparable(String name) {
    return hasSearchPath && !ObjectNames.isSchema(name) ? ObjectNames.localName(name) : name;
  }
}
