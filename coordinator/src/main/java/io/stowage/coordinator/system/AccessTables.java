package io.stowage.coordinator.system;

import static io.stowage.coordinator.system.SystemTable.nullableText;
import static io.stowage.coordinator.system.SystemTable.text;
import static io.stowage.coordinator.system.SystemTable.truth;

import io.stowage.catalog.access.Grant;
import io.stowage.catalog.access.User;
import io.stowage.catalog.request.Query;
import io.stowage.model.access.Users;
import java.util.List;
import java.util.Optional;

/** {@code system.users} and {@code system.grants}, which anybody may read. No verifier is shown. */
final class AccessTables {
  static final SystemTable<User> USERS =
      new SystemTable<>(
          "system.users",
          List.of(
              text("name", User::name),
              truth("superuser", User::superuser),
              truth(
                  "can_login",
                  user -> user.password().isPresent() || user.name().equals(Users.ADMIN))),
          (catalog, _) -> catalog.call(new Query.ListUsers()).stream());

  static final SystemTable<Grant> GRANTS =
      new SystemTable<>(
          "system.grants",
          List.of(
              nullableText(
                  "table_name",
                  grant ->
                      Optional.of(grant.table()).filter(table -> !table.equals(Grant.ALL_TABLES))),
              text("grantee", Grant::grantee),
              text("privilege", Grant::privilege)),
          (catalog, _) -> catalog.call(new Query.ListGrants()).stream());

  private AccessTables() {}
}
