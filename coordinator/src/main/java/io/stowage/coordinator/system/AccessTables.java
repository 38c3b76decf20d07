package io.stowage.coordinator.system;

import static io.stowage.coordinator.system.SystemTable.nullableText;
import static io.stowage.coordinator.system.SystemTable.text;
import static io.stowage.coordinator.system.SystemTable.truth;

import io.stowage.catalog.access.Grant;
import io.stowage.catalog.access.User;
import io.stowage.catalog.request.Query;
import io.stowage.model.access.UserLimit;
import io.stowage.model.access.Users;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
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
                  user -> user.password().isPresent() || user.name().equals(Users.ADMIN)),
              limit(UserLimit.MAX_SESSIONS),
              limit(UserLimit.MAX_JOB_KEYS),
              limit(UserLimit.MAX_TEMP_BYTES),
              limit(UserLimit.MAX_STORED_BYTES)),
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

  /** NULL where there is none. */
  private static SystemTable.Attribute<User> limit(UserLimit limit) {
    return new SystemTable.Attribute<>(
        new Field(limit.sqlName(), DataType.BIGINT),
        user ->
            user.limit(limit) == UserLimit.UNLIMITED
                ? Value.NULL
                : new Value.Whole(user.limit(limit)));
  }
}
