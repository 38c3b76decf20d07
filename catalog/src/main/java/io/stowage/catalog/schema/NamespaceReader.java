package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.access.VisibilityFinder;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.reply.MaterializedTable;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers a session's questions about names, views and schemas, and checks its right to read. */
public record NamespaceReader(Namespace names) {
  private static final long PAGE_BYTES = 2 << 20;

  /**
   * The keys of the tables that a statement needs, and the views that it needs.
   *
   * @param closed the inputs of those views that the user may not read directly, and likewise a
   *     table whose keys she has checked
   * @param claimants for a superuser, who has taken the names that the statement uses. Anybody else
   *     can write to another user's table only if it was shared with him.
   * @param expected those of these names under which a superuser may expect his own table
   * @param hiddenBounds the tables whose range bounds the user may not know although she may use
   *     them
   */
  public record RequiredObjects(
      List<String> tableKeys,
      List<View> views,
      List<String> closed,
      Map<String, String> claimants,
      List<String> expected,
      List<String> hiddenBounds,
      List<Table> pastTables,
      List<MaterializedTable> materialized,
      Map<String, UserIdentity> viewOwners) {}

  /**
   * Finds what a statement names and, for each view that it reads, what the view names. Throws
   * unless the user has the needed rights, and each view's owner may read what that view names.
   */
  public RequiredObjects require(UserIdentity user, List<RequiredPrivilege> needs) {
    var _ = accessControl().requireUser(user);
    Set<String> found = new LinkedHashSet<>();
    Set<String> expanded = new HashSet<>();
    Deque<View> toExpand = new ArrayDeque<>();
    List<View> refreshed = new ArrayList<>();
    BiConsumer<UserIdentity, RequiredPrivilege> add =
        (reader, need) -> {
          if (ObjectNames.isTemporary(need.table())) {
            names.requireTemporaryTables();
          }
          require(reader, need);
          found.add(need.table());
          if (need.right() == RequiredPrivilege.Right.SELECT && expanded.add(need.table())) {
            names.view(need.table()).ifPresent(toExpand::add);
          } else if (need.right() == RequiredPrivilege.Right.REFRESH) {
            new NamespaceEditor(names, user)
                .requireKind(need.table(), ObjectKind.MATERIALIZED_VIEW);
            refreshed.add(names.storedQuery(need.table()).orElseThrow());
            toExpand.add(refreshed.getLast());
          }
        };
    List<Table> pastTables = new ArrayList<>();
    List<String> hiddenBounds = new ArrayList<>();
    for (RequiredPrivilege need : needs) {
      Optional<PastTableReader.ReadableVersion> past =
          PastTableName.parse(need.table())
              .filter(_ -> need.right() == RequiredPrivilege.Right.SELECT)
              .map(new PastTableReader(names.objects(), user)::read);
      if (past.isEmpty()) {
        add.accept(user, need);
        continue;
      }
      pastTables.add(past.get().version().table().named(need.table()).withSecondLayouts(List.of()));
      if (past.get()
          .keeperOfBounds()
          .filter(keeper -> !accessControl().actsFor(user, keeper))
          .isPresent()) {
        hiddenBounds.add(need.table());
      }
    }
    while (!toExpand.isEmpty()) {
      View view = toExpand.remove();
      for (View.Input input : inputsReadBy(view)) {
        add.accept(
            view.isFunction() ? user : ownerOf(view),
            new RequiredPrivilege(input.relation(), RequiredPrivilege.Right.SELECT));
      }
    }
    List<View> views =
        Stream.concat(refreshed.stream(), found.stream().flatMap(name -> names.view(name).stream()))
            .toList();
    Map<String, String> claimants = new HashMap<>();
    for (RequiredPrivilege need : needs) {
      accessControl()
          .claims()
          .claimantAgainst(user.currentName(), names.keyOf(need.table()))
          .filter(_ -> accessControl().isSuperuser(user.currentName()))
          .ifPresent(claimant -> claimants.put(need.table(), claimant));
    }
    found.stream()
        .filter(
            name -> accessControl().bounds().hidesBoundsFrom(user.currentName(), names.keyOf(name)))
        .filter(name -> !knowsBoundsAnyway(user, names.keyOf(name)))
        .forEach(hiddenBounds::add);
    return new RequiredObjects(
        found.stream().map(names::keyOf).toList(),
        views,
        Stream.concat(
                views.stream().flatMap(view -> view.inputs().stream()).map(View.Input::relation),
                needs.stream().filter(this::readsKeys).map(RequiredPrivilege::table))
            .distinct()
            .filter(input -> !accessControl().mayRead(user, names.keyOf(input)))
            .toList(),
        claimants,
        claimants.keySet().stream().filter(accessControl().claims()::isExpected).toList(),
        hiddenBounds,
        pastTables,
        found.stream().flatMap(name -> materialized(name).stream()).toList(),
        views.stream()
            .filter(view -> !view.isFunction())
            .collect(Collectors.toMap(View::name, this::ownerOf, (first, _) -> first)));
  }

  /**
   * Whether each of a table's range layouts has its bounds from a table that shows them to the
   * user. One of a third user does not count, since that could be a guess at them.
   */
  private boolean knowsBoundsAnyway(UserIdentity user, String key) {
    AccessControl access = accessControl();
    TableMetadataStore tables = names.objects().tables();
    List<String> makers = List.of(access.ownerOf(key), access.bounds().keeperOfBounds(key));
    Predicate<String> shows =
        source ->
            access.mayRead(user, source)
                && !access.bounds().hidesBoundsFrom(user.currentName(), source)
                && (makers.contains(access.bounds().keeperOfBounds(source))
                    || access.isSuperuser(access.bounds().keeperOfBounds(source)));
    return tables.table(key).stream()
        .flatMap(Table::rangeLayouts)
        .flatMap(ranges -> Stream.of(ranges.scheme(), ranges.slices()))
        .distinct()
        .allMatch(
            bounds ->
                tables.versionSets().keySet().stream()
                    .filter(
                        source ->
                            tables
                                .table(source)
                                .flatMap(table -> table.layout().ranges())
                                .filter(
                                    own ->
                                        own.scheme().refines(bounds)
                                            || own.slices().refines(bounds))
                                .isPresent())
                    .anyMatch(shows));
  }

  /** Whether a user's job may pin a table that its plan reads. */
  public boolean mayPin(UserIdentity user, String table, JobReadWriteSet plan) {
    return accessControl().mayPin(user, names.keyOf(table), plan.target().map(names::keyOf))
        || mayRead(user, table, plan.views().keySet());
  }

  /** Whether a user may read a table or a view, directly or through one of these views. */
  private boolean mayRead(UserIdentity user, String name, Collection<String> views) {
    String key = names.keyOf(name);
    return accessControl().mayRead(user, key)
        || names.viewsReading(name).stream()
            .anyMatch(
                view -> views.contains(view.name()) && accessControl().mayRead(ownerOf(view), key));
  }

  /** Those of these views that are no longer at these versions, or may no longer be read. */
  public Stream<String> staleViews(UserIdentity user, Map<String, Long> versions) {
    return new TreeSet<>(versions.keySet())
        .stream()
            .filter(
                name ->
                    !names
                            .storedQuery(name)
                            .map(View::version)
                            .equals(Optional.ofNullable(versions.get(name)))
                        || !mayRead(user, name, versions.keySet()));
  }

  /** Whether an input of a new view no longer has the columns that the view was bound to. */
  public boolean isStale(View view) {
    return hasOtherColumns(view) || usesRetypedColumn(view, _ -> true);
  }

  /**
   * Whether one of these tables has another type than the view was bound to, in a column that it
   * uses.
   */
  boolean usesRetypedColumn(View view, Predicate<String> tables) {
    return names.objects().hasDatedGrants()
        && view.inputs().stream()
            .filter(input -> tables.test(input.relation()))
            .anyMatch(this::hasRetypedColumn);
  }

  private boolean hasRetypedColumn(View.Input input) {
    Map<String, DataType> types = new HashMap<>();
    names
        .objects()
        .tables()
        .table(names.keyOf(input.relation()))
        .ifPresent(table -> table.fields().forEach(field -> types.put(field.name(), field.type())));
    return input.columns().stream()
        .filter(View.InputColumn::used)
        .anyMatch(
            column ->
                column
                    .presentName()
                    .map(types::get)
                    .filter(type -> !type.equals(column.field().type()))
                    .isPresent());
  }

  private boolean hasOtherColumns(View view) {
    return names.objects().findsAllConflicts()
        && !view.isFunction()
        && view.inputs().stream()
            .anyMatch(
                input ->
                    names
                        .view(input.relation())
                        .map(View::fields)
                        .or(
                            () ->
                                names
                                    .objects()
                                    .tables()
                                    .table(names.keyOf(input.relation()))
                                    .map(Table::fields))
                        .filter(
                            fields ->
                                !fields.stream()
                                    .map(Field::name)
                                    .toList()
                                    .equals(
                                        input.columns().stream()
                                            .map(column -> column.field().name())
                                            .toList()))
                        .isPresent());
  }

  /** A listed object, and the heap that it takes. */
  public record ListedDefinition(SchemaObject object, long bytes) {}

  /** The schemas, the views and the tables with comments whose names come after this one. */
  public Stream<ListedDefinition> definitionsAfter(String after) {
    ObjectDefinitionStore definitions = names.objects().definitions();
    return names
        .namesAfter(after)
        .filter(name -> definitions.has(names.keyOf(name)))
        .map(this::listed);
  }

  private ListedDefinition listed(String name) {
    ObjectDefinition definition = names.objects().definitions().of(names.keyOf(name));
    return new ListedDefinition(
        new SchemaObject(
            names.idOf(name),
            name,
            accessControl().ownerOf(definition.key()),
            names.storedQuery(name),
            definition.comments()),
        definition.heapBytes());
  }

  public static List<SchemaObject> pageOf(Stream<ListedDefinition> all) {
    List<SchemaObject> page = new ArrayList<>();
    Iterator<ListedDefinition> definitions = all.iterator();
    for (long bytes = 0; bytes < PAGE_BYTES && definitions.hasNext(); ) {
      ListedDefinition next = definitions.next();
      page.add(next.object());
      bytes += next.bytes();
    }
    return page;
  }

  public List<TableGrant> grants() {
    return accessControl().grants().all().stream()
        .flatMap(grant -> names.nameOf(grant.table()).map(grant::on).stream())
        .sorted()
        .toList();
  }

  public static List<TableGrant> pageOf(List<TableGrant> grants, Optional<TableGrant> after) {
    return MetadataSize.firstPage(
        grants.stream().dropWhile(grant -> after.isPresent() && grant.compareTo(after.get()) <= 0),
        grant ->
            MetadataSize.ENTRY + MetadataSize.of(grant.table()) + MetadataSize.of(grant.grantee()));
  }

  public SystemTableVisibility visibilityFor(UserIdentity user) {
    boolean hasSchemas =
        names.namesAfter("").anyMatch(name -> ObjectNames.isSchema(name) && names.has(name));
    return new VisibilityFinder(accessControl()).visibilityFor(user, names::nameOf, hasSchemas);
  }

  /** Throws unless the user has a right, on an object that the transaction can still use. */
  void require(UserIdentity user, RequiredPrivilege need) {
    String name = need.table();
    Optional<StowageException> conflict = names.conflictOver(name);
    if (conflict.isPresent()) {
      throw conflict.get();
    }
    if (need.right() == RequiredPrivilege.Right.CREATE && names.kindOf(name).isEmpty()) {
      throw ObjectKind.SCHEMA.missing(name);
    }
    if (need.right() == RequiredPrivilege.Right.NONE && names.kindOf(name).isEmpty()) {
      // The statement creates it, and should not learn only at its end that it may not.
      accessControl().requireRightToName(user, name);
    }
    accessControl().require(user, List.of(new RequiredPrivilege(names.keyOf(name), need.right())));
    if (need.equals(RequiredPrivilege.of(Privilege.AUDIT, Privilege.TRUNCATE))
        && names.transaction().isPresent()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE, "no transaction can change the audit");
    }
  }

  private boolean readsKeys(RequiredPrivilege need) {
    return names
        .objects()
        .tables()
        .table(names.keyOf(need.table()))
        .filter(table -> !table.declaredKeys().isEmpty())
        .isPresent();
  }

  private Optional<MaterializedTable> materialized(String name) {
    return names
        .objects()
        .view(names.keyOf(name))
        .flatMap(
            view ->
                view.materialization()
                    .map(
                        how ->
                            new MaterializedTable(
                                name, ownerOf(view.named(name)), how.populated())));
  }

  UserIdentity ownerOf(View view) {
    return accessControl()
        .find(accessControl().ownerOf(names.keyOf(view.name())))
        .orElseThrow()
        .principal();
  }

  private AccessControl accessControl() {
    return names.objects().accessControl();
  }

  /**
   * Without the tables of {@link View.Input#rowsOf}, which their functions read with the caller's
   * rights.
   */
  static List<View.Input> inputsReadBy(View view) {
    return view.inputs().stream()
        .filter(
            input ->
                !input.written().startsWith(View.Input.rowsOf(""))
                    || !input.written().endsWith(ObjectNames.FUNCTION_MARK)
                    || input.relation().endsWith(ObjectNames.FUNCTION_MARK))
        .toList();
  }
}
