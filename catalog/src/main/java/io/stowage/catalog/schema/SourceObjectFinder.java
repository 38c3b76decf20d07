package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Notes what a keyed statement reads, and later tells whether its rows may be given out again. */
public final class SourceObjectFinder {
  private SourceObjectFinder() {}

  private record Read(UserIdentity reader, String name) {}

  /**
   * The objects that have these names, and all that the views among them read. It checks no right.
   */
  public static List<SourceObject> find(Namespace names, UserIdentity user, List<String> named) {
    List<SourceObject> found = new ArrayList<>();
    Set<Read> seen = new HashSet<>();
    Deque<Read> unvisited = new ArrayDeque<>();
    named.forEach(name -> unvisited.add(new Read(user, name)));
    while (!unvisited.isEmpty()) {
      Read read = unvisited.remove();
      if (!seen.add(read)) {
        continue;
      }
      sourceOf(names, read).ifPresent(found::add);
      for (View view : names.view(read.name()).stream().toList()) {
        UserIdentity reader = view.isFunction() ? user : new NamespaceReader(names).ownerOf(view);
        NamespaceReader.inputsReadBy(view)
            .forEach(input -> unvisited.add(new Read(reader, input.relation())));
      }
    }
    return found;
  }

  /**
   * Whether the rights behind a result still hold, and none of its tables has been erased since.
   */
  public static boolean mayBeRepeated(CatalogObjects objects, JobRecord job, KeptResult result) {
    UserIdentity user = job.submission().principal();
    return result.outsideSources().stream()
            .allMatch(place -> mayReadOutside(objects.accessControl(), user, place))
        && result.sources().stream()
            .allMatch(
                source -> {
                  if (source.isAudit()) {
                    return objects.accessControl().mayRead(source.reader(), Privilege.AUDIT);
                  }
                  String key = StorageKeys.of(0, source.id());
                  return objects.directory().hasKey(key)
                      ? objects.accessControl().mayRead(source.reader(), key)
                          && erasedThrough(objects, key) <= source.erasedThrough()
                      : source.wasOwn()
                          && hasKeptRoles(objects.accessControl(), source.reader(), job.id());
                });
  }

  /** A table that is gone may have been its reader's only through a role. */
  private static boolean hasKeptRoles(AccessControl access, UserIdentity reader, long job) {
    return access.isValid(reader)
        ? access.roles().lastRevocationOf(reader) < job
        : reader.role().isEmpty();
  }

  private static boolean mayReadOutside(AccessControl access, UserIdentity user, String place) {
    return access.isValid(user)
        && (access.isSuperuser(user.currentName())
            || access.locationsOf(user).stream()
                .filter(UsableLocation::readable)
                .map(UsableLocation::location)
                .anyMatch(location -> location.name().equals(place) || location.contains(place)));
  }

  private static Optional<SourceObject> sourceOf(Namespace names, Read read) {
    if (read.name().equals(Privilege.AUDIT)) {
      return Optional.of(SourceObject.audit(read.reader()));
    }
    CatalogObjects objects = names.objects();
    Optional<PastTableName> past = PastTableName.parse(read.name());
    if (past.isPresent()) {
      return new PastTableReader(objects, read.reader())
          .entryOf(past.get())
          .map(
              entry ->
                  sourceOf(
                      objects,
                      read,
                      StorageKeys.of(0, entry.tableId()),
                      entry.tableId(),
                      entry.version()));
    }
    if (!names.has(read.name())) {
      return Optional.empty();
    }
    return names
        .view(read.name())
        .map(View::version)
        .or(
            () ->
                names
                    .latestVersionsOf(read.name())
                    .current()
                    .map(current -> current.table().dataVersion()))
        .map(
            version ->
                sourceOf(
                    objects, read, names.keyOf(read.name()), names.idOf(read.name()), version));
  }

  private static SourceObject sourceOf(
      CatalogObjects objects, Read read, String key, long id, long version) {
    return new SourceObject(
        id,
        version,
        erasedThrough(objects, key),
        read.reader(),
        objects
            .accessControl()
            .allows(read.reader(), new RequiredPrivilege(key, RequiredPrivilege.Right.OWNERSHIP)),
        ObjectNames.isTemporary(read.name()));
  }

  private static long erasedThrough(CatalogObjects objects, String key) {
    return objects.tables().versionsOf(key).goals().erasedThrough();
  }
}
