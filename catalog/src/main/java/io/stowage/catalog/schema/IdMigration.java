package io.stowage.catalog.schema;

import com.google.common.collect.Maps;
import io.stowage.model.schema.SessionScope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Gives ids to the objects of a cluster that was stored without them. */
public final class IdMigration {
  private IdMigration() {}

  /**
   * Numbers them in the order of their names, so that all members agree. The sessions that had
   * workspaces have ended with their release.
   *
   * @return the id for each name, also of the dropped tables that a job or a backup has pinned
   */
  public static Map<String, Long> apply(CatalogObjects objects, WorkspaceRegistry workspaces) {
    workspaces.all().forEach(workspaces::close);
    Set<String> names = new TreeSet<>(objects.directory().scopedNames());
    names.addAll(objects.tables().versionSets().keySet());
    Map<String, Long> ids = Maps.toMap(names, _ -> objects.directory().nextId());
    ids.forEach(objects::giveId);
    var views = new ViewResolver(workspaces.namespaceOf(SessionScope.NONE));
    for (ObjectDefinition old : List.copyOf(objects.definitions().all().values())) {
      old.view()
          .ifPresent(view -> objects.definitions().put(old.withView(view, views.idsOf(view))));
    }
    return ids;
  }
}
