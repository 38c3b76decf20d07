package io.stowage.catalog.replay;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.replay.stored.Ancestor;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.CatalogTransaction;
import io.stowage.catalog.schema.Draft;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.ObjectDefinition;
import io.stowage.catalog.schema.ObjectDefinitionStore;
import io.stowage.catalog.schema.ObjectTracking;
import io.stowage.catalog.schema.Workspace;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.View;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How cluster versions 4 and 5 kept track of objects, which had no ids. A RENAME was a copy and a
 * drop, each view was rewritten to follow it, and a transaction remembered the {@link Ancestor} of
 * each copy. Which numbers this takes from the catalog's sequence is part of those logs.
 */
public final class TrackingByName implements ObjectTracking {

  /**
   * Gives ancestors to the drafts of version 4, which COMMIT would otherwise take for dropped. A
   * copy with an origin is known through its renames. Any other stands for the object whose name it
   * has, as in that version, unless that object is known to live on elsewhere.
   */
  public static void startTrackingAncestors(WorkspaceRegistry workspaces, CatalogObjects objects) {
    for (Workspace workspace : workspaces.all()) {
      for (Draft draft : List.copyOf(workspace.drafts().values())) {
        if (!ObjectNames.isTemporary(draft.name())) {
          workspace.put(draft.withAncestor(likelyAncestorOf(draft, workspace, objects)));
        }
      }
    }
  }

  private static Optional<Ancestor> likelyAncestorOf(
      Draft draft, Workspace workspace, CatalogObjects objects) {
    String name = draft.name();
    if (draft.origin().isPresent()) {
      Ancestor origin = Ancestor.unchanged(draft.origin().get().name());
      // The rename came at some time after the transaction began.
      return Optional.of(origin.name().equals(name) ? origin : origin.reshaped(workspace::number));
    }
    return Optional.of(Ancestor.unchanged(name))
        .filter(_ -> draft.replaced().isPresent() && !workspace.hasOrigin(name))
        .filter(_ -> objects.directory().has(StorageKeys.inWorkspace(workspace.number(), name)));
  }

  @Override
  public Draft begin(Draft draft, CatalogObjects objects) {
    String name = draft.name();
    return draft.withAncestor(
        Optional.of(Ancestor.unchanged(name))
            .filter(_ -> objects.findsAllConflicts() && !ObjectNames.isTemporary(name))
            .filter(_ -> objects.directory().has(name)));
  }

  @Override
  public List<String> viewsRewrittenWith(Namespace names, String name) {
    return names.viewsReading(name).stream().map(View::name).toList();
  }

  @Override
  public void rename(Namespace names, String from, String to) {
    CatalogObjects objects = names.objects();
    objects.copy(names.scopedNameForChange(from), names.scopedNameForChange(to));
    objects.remove(names.keyOf(from));
    names
        .transaction()
        .ifPresentOrElse(
            own -> own.workspace().put(own.draftOf(to).withAncestor(reshapedAncestorOf(own, from))),
            () -> new PrivateViewUpdater(names).follow(Map.of(to, Ancestor.unchanged(from))));
    for (View view : names.viewsReading(from)) {
      putFollowingView(
          objects,
          names.keyForChange(view.name()),
          view.withInputs(
              input -> input.relation().equals(from) ? input.followed(to, Optional::of) : input));
    }
  }

  @Override
  public void renameColumns(Namespace names, String table, Map<String, Optional<String>> changes) {
    Function<String, Optional<String>> newName =
        column -> changes.getOrDefault(column, Optional.of(column));
    for (View view : names.viewsReading(table)) {
      View changed =
          view.withInputs(
              input -> input.relation().equals(table) ? input.followed(table, newName) : input);
      if (!changed.equals(view)) {
        putFollowingView(names.objects(), names.keyForChange(view.name()), changed);
      }
    }
    names
        .transaction()
        .ifPresentOrElse(
            own ->
                own.workspace()
                    .put(
                        own.draftOf(table)
                            .withAncestor(
                                reshapedAncestorOf(own, table)
                                    .map(old -> old.withColumnsRenamed(changes)))),
            () ->
                new PrivateViewUpdater(names)
                    .follow(Map.of(table, Ancestor.unchanged(table).withColumnsRenamed(changes))));
  }

  @Override
  public void noteDropped(Namespace names, String name) {
    if (names.transaction().isEmpty()) {
      new PrivateViewUpdater(names).forget(name);
    }
  }

  @Override
  public Stream<View.Input> usesBy(Namespace names, String name, Predicate<String> viewKeys) {
    CatalogObjects objects = names.objects();
    return names
        .transaction()
        .filter(own -> own.names().contains(name))
        .map(own -> own.draftOf(name).ancestor())
        .orElseGet(() -> Optional.of(Ancestor.unchanged(name)))
        .filter(_ -> objects.findsAllConflicts())
        .stream()
        .flatMap(
            ancestor ->
                objects
                    .definitions()
                    .readersOf(ancestor.name())
                    .filter(viewKeys)
                    .flatMap(key -> objects.view(key).orElseThrow().inputs().stream())
                    .filter(input -> input.relation().equals(ancestor.name()))
                    .filter(input -> !input.equals(input.dropped()))
                    .map(input -> ancestor.follow(input, name)));
  }

  @Override
  public Runnable prepareToPublish(Namespace names, List<String> changed) {
    CatalogTransaction transaction = names.transaction().orElseThrow();
    Map<String, Ancestor> reshaped = reshapedObjects(transaction);
    reshaped
        .values()
        .forEach(
            old -> requireNoView(names, old.name(), view -> view.definedAt() > old.reshapedAt()));
    List<String> dropped = droppedObjects(transaction);
    for (String name : dropped) {
      requireNoView(
          names,
          name,
          view ->
              !dropped.contains(view.key()) && view.definedAt() > transaction.workspace().number());
    }
    return () -> {
      changed.forEach(name -> publishCopy(transaction, name));
      var othersViews = new PrivateViewUpdater(names);
      dropped.forEach(othersViews::forget);
      othersViews.follow(reshaped);
    };
  }

  private static void publishCopy(CatalogTransaction transaction, String name) {
    CatalogObjects objects = transaction.objects();
    String key = transaction.committedNameOf().apply(name);
    long definedAt = objects.definitions().of(key).definedAt();
    objects.copy(transaction.privateNameOf(name), key);
    Optional<View> view = objects.view(key).filter(_ -> objects.findsAllConflicts());
    // Other transactions tell by its version that they have not seen a view.
    if (objects.definitions().of(key).definedAt() == definedAt) {
      view.ifPresent(same -> putFollowingView(objects, key, same));
    } else {
      view.ifPresent(other -> objects.putView(key, other, List.of()));
    }
  }

  /**
   * From version 5, transactions have no conflict with such a change, since their copies follow.
   */
  static void putFollowingView(CatalogObjects objects, String key, View view) {
    ObjectDefinition old = objects.definitions().of(key);
    objects.putView(key, view, List.of());
    if (objects.findsAllConflicts()) {
      objects.definitions().put(objects.definitions().of(key).firstDefinedAt(old.definedAt()));
    }
  }

  private static Optional<Ancestor> reshapedAncestorOf(CatalogTransaction own, String name) {
    return own.draftOf(name).ancestor().map(old -> old.reshaped(own.objects().sequence()));
  }

  /** By their present names, the published objects that it has renamed, or whose columns it has. */
  private static Map<String, Ancestor> reshapedObjects(CatalogTransaction transaction) {
    Map<String, Ancestor> reshaped = new TreeMap<>();
    for (Draft draft : transaction.workspace().drafts().values()) {
      draft
          .ancestor()
          .filter(old -> old.reshapedAt() != 0)
          .ifPresent(old -> reshaped.put(draft.name(), old));
    }
    return reshaped;
  }

  /** The names of the published objects that it has dropped, whatever has those names now. */
  private static List<String> droppedObjects(CatalogTransaction transaction) {
    Collection<Draft> drafts = transaction.workspace().drafts().values();
    Set<String> kept =
        drafts.stream()
            .flatMap(draft -> draft.ancestor().stream())
            .map(Ancestor::name)
            .collect(Collectors.toSet());
    return drafts.stream()
        .filter(draft -> transaction.objects().findsAllConflicts() && draft.replaced().isPresent())
        .map(Draft::name)
        .filter(name -> !kept.contains(name) && !ObjectNames.isTemporary(name))
        .toList();
  }

  /** Such a view was published too late to follow the changes of names, or to stop a DROP. */
  private static void requireNoView(
      Namespace names, String name, Predicate<ObjectDefinition> isLater) {
    ObjectDefinitionStore definitions = names.objects().definitions();
    Optional<String> later =
        definitions
            .readersOf(name)
            .filter(key -> !StorageKeys.isPrivate(key))
            .filter(key -> isLater.test(definitions.of(key)))
            .min(Comparator.naturalOrder());
    if (later.isPresent()) {
      throw CatalogTransaction.conflict(CatalogTransaction.newDependency(later.get(), name));
    }
  }
}
