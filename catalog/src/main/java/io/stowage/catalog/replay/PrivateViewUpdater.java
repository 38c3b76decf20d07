package io.stowage.catalog.replay;

import com.google.common.collect.Sets;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.replay.stored.Ancestor;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.Namespace;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Makes other sessions' private views follow a change of names that has just been published. Those
 * are their temporary views, and the views that their open transactions have created.
 */
record PrivateViewUpdater(Namespace changer) {
  /** {@code reshaped} is by present names. All change at once, since two may have been swapped. */
  void follow(Map<String, Ancestor> reshaped) {
    Map<String, String> presentNames = new HashMap<>();
    reshaped.forEach((name, ancestor) -> presentNames.put(ancestor.name(), name));
    changeInputs(
        presentNames.keySet(),
        input -> {
          String name = Objects.requireNonNull(presentNames.get(input.relation()));
          return Objects.requireNonNull(reshaped.get(name)).follow(input, name);
        });
  }

  /** Its columns are gone for good, even if another object is given its name. */
  void forget(String dropped) {
    changeInputs(Set.of(dropped), View.Input::dropped);
  }

  private void changeInputs(Set<String> relations, UnaryOperator<View.Input> change) {
    CatalogObjects objects = changer.objects();
    if (!objects.findsAllConflicts()) {
      return;
    }
    Set<String> published = Sets.filter(relations, name -> !ObjectNames.isTemporary(name));
    List<String> keys =
        published.stream()
            .flatMap(objects.definitions()::readersOf)
            .filter(StorageKeys::isPrivate)
            .distinct()
            .sorted()
            .toList();
    for (String key : keys) {
      long number = StorageKeys.workspaceOf(key);
      if (number == changer.scope().temporary() || number == changer.scope().transaction()) {
        continue;
      }
      // A name that the view's own transaction has taken over means that transaction's copy.
      Set<String> own = changer.workspaces().find(number).orElseThrow().drafts().keySet();
      TrackingByName.putFollowingView(
          objects,
          key,
          objects
              .view(key)
              .orElseThrow()
              .withInputs(
                  input ->
                      published.contains(input.relation()) && !own.contains(input.relation())
                          ? change.apply(input)
                          : input));
    }
  }
}
