package io.stowage.catalog.schema;

import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Makes other sessions' private views follow a change of names that has just been published. Those
 * are their temporary views, and the views that their open transactions have created.
 */
record PrivateViewUpdater(
    CatalogObjects objects, WorkspaceRegistry workspaces, SessionScope changer) {
  /** {@code reshaped} is by present names. All change at once, since two may have been swapped. */
  void follow(Map<String, Ancestor> reshaped) {
    if (!objects.findsAllConflicts()) {
      return;
    }
    Map<String, String> presentNames = new HashMap<>();
    reshaped.forEach((name, ancestor) -> presentNames.put(ancestor.name(), name));
    presentNames.keySet().removeIf(ObjectNames::isTemporary);
    List<String> keys =
        presentNames.keySet().stream()
            .flatMap(objects.definitions()::readersOf)
            .filter(StorageKeys::isPrivate)
            .distinct()
            .sorted()
            .toList();
    for (String key : keys) {
      long number = StorageKeys.workspaceOf(key);
      if (number == changer.temporary() || number == changer.transaction()) {
        continue;
      }
      // A name that the view's own transaction has taken over means that transaction's copy.
      Set<String> own = workspaces.find(number).orElseThrow().drafts.keySet();
      objects.putView(
          key,
          objects
              .view(key)
              .orElseThrow()
              .withInputs(
                  input -> {
                    String name =
                        own.contains(input.relation()) ? null : presentNames.get(input.relation());
                    return name == null
                        ? input
                        : Objects.requireNonNull(reshaped.get(name)).follow(input, name);
                  }));
    }
  }
}
