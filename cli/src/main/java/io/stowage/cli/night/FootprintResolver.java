package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the one object that each name means, by following through the night which objects exist. It
 * must be given the jobs in the order in which they run.
 */
final class FootprintResolver {
  /** A schema that nothing has, under which the unqualified names of a statement stand out. */
  private static final String NOWHERE = "?";

  static final String PUBLIC = ObjectNames.ofSchema(ObjectNames.PUBLIC_SCHEMA);

  private final ClusterNames cluster;
  private final Set<String> existing;
  private final SetMultimap<String, String> viewInputs;

  /** The views and functions, but for materialized views. */
  private final Set<String> expanded;

  private JobFootprint footprint = new JobFootprint();

  FootprintResolver(ClusterNames cluster, Set<String> beforeNight) {
    this.cluster = cluster;
    existing = new HashSet<>(beforeNight);
    existing.add(PUBLIC);
    viewInputs = HashMultimap.create(cluster.viewInputs());
    expanded = new HashSet<>(cluster.views());
  }

  /** A receipt adds what the text does not tell, such as the tables below another user's view. */
  JobFootprint next(ScriptJob job, Optional<NightReceipt> receipt) {
    footprint = new JobFootprint();
    String path = cluster.searchPathOf(job);
    for (int at = 0; at < job.statements().size(); at++) {
      SqlStatement statement = job.statements().get(at);
      path = cluster.searchPathAfter(statement, path);
      add(at, StatementEffect.withoutExplain(resolve(statement, ObjectNames.schemasOfPath(path))));
    }
    receipt.ifPresent(this::addRecorded);
    return footprint;
  }

  private void addRecorded(NightReceipt receipt) {
    receipt
        .writes()
        .forEach(
            (name, write) ->
                footprint.writes.merge(
                    name,
                    write.effect(),
                    (own, recorded) ->
                        new WriteEffect(
                            own.extents(), recorded.subpartitions(), own.appendedTo())));
    // A job also pins its target to patch it, or to keep its other subpartitions.
    for (String name : Sets.difference(receipt.reads().keySet(), footprint.writes.keySet())) {
      if (JobReceipt.describedBy(name).isEmpty() && footprint.reads.add(name)) {
        footprint.queried.add(name);
      }
    }
  }

  private SqlStatement resolve(SqlStatement statement, List<String> path) {
    List<String> named =
        ObjectNames.withOwnSchema(path, cluster.user()).stream()
            .filter(it -> !ObjectNames.isReserved(it))
            .toList();
    List<String> schemas =
        named.stream().filter(it -> existing.contains(ObjectNames.ofSchema(it))).toList();
    if (schemas.isEmpty() || statement.names().findAny().isEmpty()) {
      return statement;
    }
    SqlStatement marked =
        StatementParser.resolve(statement, new NameResolution(Map.of(), Optional.of(NOWHERE)));
    Map<String, String> found = new HashMap<>();
    for (String name : marked.names().filter(it -> it.startsWith(NOWHERE + ".")).toList()) {
      String local = ObjectNames.localName(name);
      List<String> candidates = named.stream().map(it -> ObjectNames.of(it, local)).toList();
      String meant =
          candidates.stream()
              .filter(existing::contains)
              .findFirst()
              .orElse(ObjectNames.of(schemas.getFirst(), local));
      found.put(local, ObjectNames.schemaOf(meant));
      if (marked.reads().contains(name) || !StatementEffect.givesName(marked, name)) {
        lookUp(candidates, meant);
        if (StatementEffect.of(marked).creates()
            && !ObjectNames.schemaOf(meant).equals(schemas.getFirst())) {
          // Without it, CREATE OR REPLACE would make a table in the first schema.
          require(meant);
        }
      } else {
        lookUp(
            named.stream().map(ObjectNames::ofSchema).toList(),
            ObjectNames.ofSchema(schemas.getFirst()));
      }
    }
    return StatementParser.resolve(
        statement,
        new NameResolution(
            found,
            Optional.of(schemas.getFirst()),
            new NameSearch(path, List.of(), Optional.empty())));
  }

  /** What the job itself has created or dropped is the same in every run. */
  private void lookUp(List<String> candidates, String meant) {
    List<String> open =
        candidates.stream()
            .takeWhile(name -> !footprint.leaves.getOrDefault(name, false))
            .filter(name -> !footprint.leaves.containsKey(name))
            .toList();
    footprint.lookups.add(new JobFootprint.NameLookup(open, meant));
  }

  private void add(int at, SqlStatement statement) {
    WriteExtent extent = StatementExtents.of(statement);
    if (extent != WriteExtent.ALL_ROWS) {
      addInputs(statement, extent);
    }
    if (StatementEffect.refreshes(statement)) {
      footprint.refreshes.addAll(statement.changes());
    }
    footprint.statements.add(statement);
    Optional<SchemaCommand.RenameObject> rename = StatementEffect.renaming(statement);
    if (statement instanceof SqlStatement.WriteToIceberg iceberg) {
      // The catalog cannot tell whose an Iceberg table is, so a plain CREATE never replaces one.
      write(
          JobReceipt.OUTSIDE + iceberg.write().writes().orElseThrow(),
          StatementEffect.of(statement) == StatementEffect.CREATES
              ? WriteExtent.DEFINITION
              : extent);
    } else if (statement instanceof SqlStatement.CopyToLocation copy) {
      write(JobReceipt.nameOfExport(copy.url(), copy.isSingleFile()), WriteExtent.ALL_ROWS);
    } else if (rename.isPresent()) {
      if (!rename.get().ifExists() || existing.contains(rename.get().name())) {
        rename(rename.get().name(), rename.get().newName());
      } else {
        requireVacant(rename.get().name());
      }
    } else if (StatementEffect.drops(statement)) {
      statement.changes().forEach(name -> drop(name, statement));
    } else if (!StatementEffect.changesIndex(statement)) {
      for (String name : statement.changes()) {
        if (StatementEffect.of(statement).creates() && !StatementEffect.refreshes(statement)) {
          create(at, name, statement);
        } else if (existing.contains(name) || !StatementEffect.hasWord(statement, "if")) {
          require(name);
        }
        write(name, extent);
      }
    }
  }

  private void addInputs(SqlStatement statement, WriteExtent extent) {
    Collection<String> named =
        switch (statement) {
          case SqlStatement.CreateTableAs create when create.isRefresh() ->
              viewInputs.get(create.table());
          case SqlStatement.ReplaceSubpartition replace ->
              replace.newRows().map(SqlStatement::reads).orElse(Set.of());
          default -> statement.reads();
        };
    if (extent == WriteExtent.IF_MISSING
        && statement.writes().filter(existing::contains).isPresent()) {
      return;
    }
    footprint.templates.addAll(StatementExtents.templatesOf(statement));
    if (keepsQuery(statement)) {
      footprint.followed.addAll(statement.reads());
    }
    boolean readsRows =
        !(statement instanceof SqlStatement.CreateView)
            && (extent != WriteExtent.NONE || statement.changes().isEmpty());
    for (String name :
        Traverser.<String>forGraph(it -> expanded.contains(it) ? viewInputs.get(it) : Set.of())
            .breadthFirst(List.copyOf(named))) {
      String table = PastTableName.tableOf(name);
      if (existing.contains(name) || mayBeTable(name)) {
        require(name);
      }
      if (readsRows && !footprint.effectOn(table).resets()) {
        read(table, statement);
      } else if (readsRows) {
        footprint.takeWhole(Maps.filterValues(footprint.renames, table::equals).keySet());
      }
    }
  }

  private void read(String table, SqlStatement statement) {
    footprint.reads.add(table);
    switch (statement) {
      case SqlStatement.CreateTable _ -> {}
      case SqlStatement.ChangeRows change
          when change.table().equals(table)
              && !change.body().parsed().tables().contains(table) -> {}
      case SqlStatement.Planned _, SqlStatement.ReplaceSubpartition _ ->
          footprint.queried.add(table);
      default -> footprint.takeWhole(List.of(table));
    }
  }

  private static boolean mayBeTable(String name) {
    return !ObjectNames.isProvidedBySystem(name)
        && !PgCatalogDatabase.hasRelation(name)
        && !PastTableName.isOne(name)
        && !name.endsWith(")");
  }

  private void create(int at, String name, SqlStatement statement) {
    ObjectNames.requiredSchema(name).ifPresent(this::require);
    StatementEffect effect = StatementEffect.of(statement);
    if (effect == StatementEffect.CREATES && !footprint.leaves.containsKey(name)) {
      footprint.creates.put(at, name);
    }
    if (effect == StatementEffect.MAY_CREATE && existing.contains(name)) {
      require(name);
      return;
    }
    boolean isView = statement instanceof SqlStatement.CreateView;
    viewInputs.replaceValues(name, keepsQuery(statement) ? statement.reads() : Set.of());
    setExpanded(name, isView);
    leave(name, true);
  }

  private static boolean keepsQuery(SqlStatement statement) {
    return statement instanceof SqlStatement.CreateView
        || (statement instanceof SqlStatement.CreateTableAs create
            && create.materializing().isPresent());
  }

  private void drop(String name, SqlStatement statement) {
    if (!StatementEffect.hasWord(statement, "if")) {
      require(name);
    }
    boolean cascades = StatementEffect.hasWord(statement, "cascade");
    List<String> dropped = new ArrayList<>();
    Traverser.<String>forGraph(it -> cascades ? dependentsOf(it, existing, viewInputs) : List.of())
        .breadthFirst(name)
        .forEach(dropped::add);
    for (String each : dropped) {
      footprint.drops.put(each, cascades);
      write(each, WriteExtent.OBJECT);
      leave(each, false);
    }
  }

  /** Those of some objects that are in a schema, or are views of a table or view. */
  static List<String> dependentsOf(
      String name, Set<String> among, Multimap<String, String> viewInputs) {
    return ObjectNames.isSchema(name)
        ? among.stream().filter(it -> it.startsWith(name) && !it.equals(name)).toList()
        : viewInputs.keySet().stream()
            .filter(view -> viewInputs.containsEntry(view, name) && among.contains(view))
            .toList();
  }

  private void rename(String from, String to) {
    List<String> members =
        ObjectNames.isSchema(from) ? dependentsOf(from, existing, viewInputs) : List.of();
    require(from);
    ObjectNames.requiredSchema(to).ifPresent(this::require);
    requireVacant(to);
    if (footprint.effectOn(from).resets()) {
      footprint.takeWhole(Maps.filterValues(footprint.renames, from::equals).keySet());
    } else {
      footprint.renames.put(from, to);
    }
    write(from, WriteExtent.OBJECT);
    write(to, WriteExtent.OBJECT);
    leave(from, false);
    leave(to, true);
    viewInputs.replaceValues(to, viewInputs.removeAll(from));
    setExpanded(to, expanded.contains(from));
    for (String view : List.copyOf(viewInputs.keySet())) {
      if (viewInputs.remove(view, from)) {
        viewInputs.put(view, to);
      }
    }
    members.forEach(member -> rename(member, to + ObjectNames.localName(member)));
  }

  private void setExpanded(String name, boolean isExpanded) {
    if (isExpanded) {
      expanded.add(name);
    } else {
      expanded.remove(name);
    }
  }

  private void require(String name) {
    if (!footprint.leaves.containsKey(name) && !name.equals(PUBLIC)) {
      footprint.required.add(name);
    }
  }

  private void requireVacant(String name) {
    if (!footprint.leaves.containsKey(name)) {
      footprint.vacant.add(name);
    }
  }

  private void write(String name, WriteExtent extent) {
    footprint.writes.merge(name, WriteEffect.of(extent), WriteEffect::and);
  }

  private void leave(String name, boolean exists) {
    footprint.leaves.put(name, exists);
    if (exists) {
      existing.add(name);
    } else {
      existing.remove(name);
    }
  }
}
