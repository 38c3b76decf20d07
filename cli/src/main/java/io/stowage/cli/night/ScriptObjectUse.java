package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells which tables, views and schemas each job of a night may read and change, Iceberg tables
 * included. Using a view reads all that is below it, and using a table reads its schema.
 *
 * <p>What an unqualified name means depends on what exists when its job runs. So under {@code SET
 * search_path = stage, public}, {@code t} counts as both {@code stage.t} and {@code public.t}.
 * Likewise a view counts as reading all that it reads at any time of the night.
 */
final class ScriptObjectUse {
  /** A statement as it reads under each schema of its search path, in the path's order. */
  private record Readings(List<SqlStatement> underEachSchema) {}

  private final List<ScriptJob> night;
  private final IcebergIdentities icebergTables;
  private final SetMultimap<String, String> viewInputs = HashMultimap.create();
  private final SetMultimap<String, String> viewsAbove = HashMultimap.create();
  private final SetMultimap<String, String> viewTexts = HashMultimap.create();
  private final SetMultimap<String, String> otherNames = HashMultimap.create();
  private final Set<String> undropped = new TreeSet<>();

  /** The names that are a plain view or a function at any time of the night. */
  private final Set<String> expanded = new TreeSet<>();

  private final List<List<Readings>> jobs = new ArrayList<>();

  ScriptObjectUse(List<ScriptJob> night, ClusterNames cluster, IcebergIdentities icebergTables) {
    this.night = night;
    this.icebergTables = icebergTables;
    cluster.viewInputs().forEach(this::link);
    expanded.addAll(cluster.views());
    cluster.textsOfFileViews().forEach(viewTexts::put);
    for (ScriptJob job : night) {
      SessionContext session = cluster.contextOf(job);
      List<Readings> statements = new ArrayList<>();
      for (SqlStatement statement : job.statements()) {
        session = session.after(statement);
        Readings readings = readings(statement, session);
        noteViews(readings.underEachSchema());
        statements.add(readings);
      }
      jobs.add(statements);
    }
  }

  /** The tables and views that the job's queries read. A materialized view has rows of its own. */
  Set<String> queriedBy(int job) {
    return throughViews(readingsOf(job).flatMap(this::reads));
  }

  /**
   * The same, without the targets of which a statement only replaces a part or removes all rows.
   */
  Set<String> rowsUsedBy(int job) {
    return throughViews(readingsOf(job).flatMap(this::rowsUsed));
  }

  private Stream<String> rowsUsed(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.ReplaceSubpartition replace ->
          replace.newRows().stream().flatMap(this::reads);
      case SqlStatement.CreateTable _, SqlStatement.CreateView _ -> Stream.empty();
      case SqlStatement.ChangeSchema(String _, SchemaCommand.RenameObject rename) ->
          Stream.of(rename.name());
      default ->
          StatementExtents.of(statement) == WriteExtent.ALL_ROWS
              ? Stream.<String>empty()
              : reads(statement);
    };
  }

  private Set<String> throughViews(Stream<String> names) {
    return closure(Multimaps.filterKeys(viewInputs, expanded::contains), names.toList());
  }

  /** All statements of the night, in the order given. */
  List<StatementUse> statements() {
    List<StatementUse> uses = new ArrayList<>();
    for (int job = 0; job < jobs.size(); job++) {
      for (Readings readings : jobs.get(job)) {
        List<SqlStatement> all = readings.underEachSchema();
        Map<String, ObjectChange> changes = new LinkedHashMap<>();
        all.forEach(
            it ->
                changes(it).forEach(name -> changes.putIfAbsent(name, ObjectChange.of(it, name))));
        Set<String> rowsUsed = throughViews(all.stream().flatMap(this::rowsUsed));
        rowsUsed.removeIf(name -> changes.get(name) == ObjectChange.EMPTIES);
        if (RowlessForms.createsEmpty(all.getFirst())) {
          rowsUsed.clear();
          changes.replaceAll((_, it) -> it == ObjectChange.MAKES ? ObjectChange.CREATES_EMPTY : it);
        }
        uses.add(
            new StatementUse(
                uses.size(),
                job,
                night.get(job).file(),
                all.getFirst(),
                withSchemas(throughViews(all.stream().flatMap(this::reads))),
                withSchemas(rowsUsed),
                changes));
      }
    }
    return uses;
  }

  /** To replace a schema is to replace its tables. */
  private static Set<String> withSchemas(Set<String> names) {
    Set<String> all = new TreeSet<>(names);
    names.forEach(name -> ObjectNames.requiredSchema(name).ifPresent(all::add));
    return all;
  }

  /** A bare {@code pg_class} may have been given a schema of the search path. */
  static boolean mayBeSystemTable(String name) {
    return ObjectNames.isProvidedBySystem(name)
        || PgCatalogDatabase.hasRelation(ObjectNames.localName(name));
  }

  /** Nothing tells what a materialized view reads while it is dropped. */
  boolean isFullyKnown(int job, Predicate<SqlStatement> isExcused) {
    return readingsOf(job).allMatch(isExcused.or(StatementEffect::isKnown))
        && readingsOf(job)
            .filter(it -> StatementEffect.refreshes(it) || StatementEffect.drops(it))
            .flatMap(it -> closure(otherNames, it.changes()).stream())
            .noneMatch(undropped::contains);
  }

  /**
   * What it queries, the inputs of the views that it changes, and the schemas of all that it uses.
   */
  Set<String> readBy(int job) {
    Set<String> read = queriedBy(job);
    // A table's history goes with it when it is renamed.
    read.addAll(
        closure(
            otherNames,
            read.stream().filter(PastTableName::isOne).map(PastTableName::tableOf).toList()));
    List<String> used =
        readingsOf(job).flatMap(it -> Stream.concat(it.names(), carriedOff(it))).toList();
    for (String name : closure(viewInputs, used)) {
      read.addAll(viewInputs.get(name));
      ObjectNames.requiredSchema(name).ifPresent(read::add);
    }
    return read;
  }

  /**
   * The texts of the views that a job reads or refreshes, as far as they may name files. Any other
   * reader of a materialized view gets its stored rows.
   */
  List<String> viewTextsOf(ScriptJob job, Collection<String> read, Collection<String> changed) {
    boolean refreshes = job.statements().stream().anyMatch(StatementEffect::refreshes);
    return Stream.concat(
            read.stream().filter(expanded::contains), changed.stream().filter(_ -> refreshes))
        .flatMap(name -> viewTexts.get(name).stream())
        .toList();
  }

  Set<String> changedBy(int job) {
    Set<String> changed = new TreeSet<>();
    readingsOf(job).forEach(statement -> changed.addAll(changes(statement)));
    changed.removeIf(ObjectNames::isTemporary);
    return changed;
  }

  /** The job's statements that may change an object. */
  List<SqlStatement> changesOf(int job, String object) {
    return readingsOf(job).filter(statement -> changes(statement).contains(object)).toList();
  }

  /** The job's statements as they read under the first schema of their search path. */
  List<SqlStatement> firstReadingsOf(int job) {
    return Lists.transform(jobs.get(job), readings -> readings.underEachSchema().getFirst());
  }

  /**
   * The namesakes that are ahead on the job's search path, for want of which it reads an object.
   */
  Set<String> queriedAheadOf(int job, String object) {
    Set<String> first =
        closure(viewInputs, firstReadingsOf(job).stream().flatMap(this::reads).toList());
    return first.contains(object)
        ? Set.of()
        : Set.copyOf(
            Sets.filter(
                first, name -> ObjectNames.localName(name).equals(ObjectNames.localName(object))));
  }

  /** The objects that a job changes in place of this one, if they exist. */
  List<String> changedAheadOf(int job, String object) {
    return jobs.get(job).stream()
        .map(it -> it.underEachSchema().stream().flatMap(each -> changes(each).stream()).toList())
        .filter(names -> names.contains(object))
        .limit(1)
        .flatMap(names -> names.subList(0, names.indexOf(object)).stream())
        .filter(name -> ObjectNames.localName(name).equals(ObjectNames.localName(object)))
        .toList();
  }

  private Stream<String> reads(SqlStatement statement) {
    if (StatementEffect.withoutExplain(statement) instanceof SqlStatement.CreateTableAs create
        && create.isRefresh()) {
      return viewInputs.get(create.table()).stream();
    }

    List<IcebergTableReference> iceberg =
        icebergTables.isEmpty()
            ? List.of()
            : icebergReadsOf(statement, TokenCursor.of(statement.text()));
    return Stream.concat(statement.reads().stream(), iceberg.stream().map(icebergTables::objectOf));
  }

  Collection<String> changes(SqlStatement statement) {
    return Stream.concat(
            statement.changes().stream(),
            IcebergIdentities.targetOf(statement).map(icebergTables::objectOf).stream())
        .toList();
  }

  private Stream<SqlStatement> readingsOf(int job) {
    return jobs.get(job).stream().flatMap(readings -> readings.underEachSchema().stream());
  }

  /** The views that a CASCADE may drop. Their other inputs can be dropped only afterwards. */
  private Stream<String> carriedOff(SqlStatement statement) {
    if (statement.changes().isEmpty()
        || statement instanceof SqlStatement.Planned
        || !StatementEffect.hasWord(statement, "cascade")) {
      return Stream.empty();
    }
    return closure(viewsAbove, statement.changes().stream().flatMap(this::withContents).toList())
        .stream();
  }

  private void noteViews(List<SqlStatement> readings) {
    for (SqlStatement statement : readings) {
      if (statement instanceof SqlStatement.CreateView create) {
        expanded.add(create.view());
        viewTexts.put(create.view(), create.text());
        readings.stream().flatMap(this::reads).forEach(input -> link(create.view(), input));
      } else if (statement instanceof SqlStatement.CreateTableAs create
          && create.materializing().isPresent()
          && !create.isRefresh()) {
        viewTexts.put(create.table(), create.text());
        readings.stream().flatMap(this::reads).forEach(input -> link(create.table(), input));
      } else if (statement
          instanceof SqlStatement.ChangeSchema(_, SchemaCommand.UndropTable undrop)) {
        undropped.add(undrop.name());
      } else if (statement instanceof SqlStatement.ChangeSchema change
          && change.command() instanceof SchemaCommand.RenameObject rename) {
        for (String from : withContents(rename.name()).toList()) {
          alias(
              from,
              ObjectNames.isSchema(rename.name())
                  ? rename.newName() + ObjectNames.localName(from)
                  : rename.newName());
        }
      }
    }
  }

  private void alias(String from, String to) {
    otherNames.put(from, to);
    otherNames.put(to, from);
    if (expanded.contains(from)) {
      expanded.add(to);
    }
    viewTexts.putAll(to, List.copyOf(viewTexts.get(from)));
    List.copyOf(viewInputs.get(from)).forEach(input -> link(to, input));
    // In a mend, the cluster's views have followed the rename already.
    List.copyOf(viewsAbove.get(to)).forEach(view -> link(view, from));
    List.copyOf(viewsAbove.get(from)).forEach(view -> link(view, to));
  }

  private void link(String view, String input) {
    viewInputs.put(view, input);
    viewsAbove.put(input, view);
  }

  /** The object itself, or for a schema the views and views' inputs in it. */
  private Stream<String> withContents(String name) {
    return ObjectNames.isSchema(name)
        ? Stream.of(viewInputs, viewsAbove, viewTexts)
            .flatMap(it -> it.keySet().stream())
            .filter(object -> object.startsWith(name))
        : Stream.of(name);
  }

  private static Set<String> closure(SetMultimap<String, String> edges, Collection<String> from) {
    Set<String> reached = new TreeSet<>();
    Traverser.<String>forGraph(edges::get).breadthFirst(from).forEach(reached::add);
    return reached;
  }

  private static Readings readings(SqlStatement statement, SessionContext session) {
    List<SqlStatement> readings =
        session.schemas().stream()
            .filter(schema -> !ObjectNames.isReserved(schema))
            .map(schema -> new NameResolution(Map.of(), Optional.of(schema)))
            .map(resolution -> StatementParser.resolve(statement, resolution))
            .toList();
    return new Readings(readings.isEmpty() ? List.of(statement) : readings);
  }

  static List<IcebergTableReference> icebergReadsOf(SqlStatement statement, TokenCursor tokens) {
    List<IcebergTableReference> tables = new ArrayList<>(IcebergTableReference.allIn(tokens));
    // Only a second mention reads the target.
    IcebergIdentities.targetOf(statement).ifPresent(tables::remove);
    return tables;
  }
}
