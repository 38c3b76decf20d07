package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.RequiredPrivilege.Right;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rights that a transaction's user had on a published object whenever the transaction changed
 * its copy. The user must keep them until COMMIT. The object's own grants do not show that, since a
 * right may also come from ALL TABLES, from the schema or from being a superuser.
 */
record HeldRights(String name, UserIdentity user, List<RequiredPrivilege> rights) {
  private static final List<Right> TO_CHANGE =
      List.of(Right.INSERT, Right.UPDATE, Right.DELETE, Right.TRUNCATE, Right.OWNERSHIP);

  /** The rights that the user has now, together with those noted earlier. */
  static HeldRights of(
      String name, UserIdentity user, CatalogObjects objects, Optional<HeldRights> earlier) {
    Stream<RequiredPrivilege> relevant =
        objects.directory().has(name)
            ? TO_CHANGE.stream().map(right -> new RequiredPrivilege(name, right))
            : ObjectNames.requiredSchema(name).or(() -> AccessControl.openObjectFor(name)).stream()
                .flatMap(
                    schema ->
                        Stream.of(
                            new RequiredPrivilege(schema, Right.CREATE),
                            new RequiredPrivilege(name, Right.OWNERSHIP)));
    return new HeldRights(
        name,
        user,
        Stream.concat(
                earlier.stream().flatMap(noted -> noted.rights.stream()),
                relevant.filter(right -> has(user, right, objects)))
            .distinct()
            .toList());
  }

  boolean areKept(CatalogObjects objects) {
    return rights.stream().allMatch(right -> has(user, right, objects));
  }

  private static boolean has(UserIdentity user, RequiredPrivilege onName, CatalogObjects objects) {
    return objects
        .accessControl()
        .allows(user, new RequiredPrivilege(objects.keyOf(onName.table()), onName.right()));
  }
}
