package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.nullableText;
import static io.stowage.coordinator.systemtables.SystemTable.text;
import static io.stowage.coordinator.systemtables.SystemTable.truth;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.RoleGraph;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.reply.PoolUsage;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.scheduling.ResourcePool;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * {@code system.users}, {@code system.pools}, {@code system.pool_users} and {@code system.grants},
 * which anybody may read. No verifier is shown.
 */
final class AccessSystemTables {
  static final SystemTable<CatalogUser> USERS =
      new SystemTable<>(
          "system.users",
          List.of(
              text("name", CatalogUser::name),
              truth("superuser", CatalogUser::superuser),
              truth("can_login", CatalogUser::canLogIn),
              limit(UserLimit.MAX_SESSIONS),
              limit(UserLimit.MAX_JOB_KEYS),
              limit(UserLimit.MAX_TEMP_BYTES),
              limit(UserLimit.MAX_STORED_BYTES)),
          (sources, _) -> {
            List<CatalogUser> users = sources.catalog().call(new CatalogQuery.ListUsers());
            return users.stream().map(RoleGraph.of(users)::withInheritedLimits);
          });

  static final SystemTable<PoolUsage> POOLS =
      new SystemTable<>(
          "system.pools",
          List.of(
              text("name", usage -> usage.pool().name()),
              SystemTable.bigint("share", usage -> usage.pool().share()),
              SystemTable.nullableBigint(
                  "max_jobs",
                  usage ->
                      Optional.of(usage.pool())
                          .filter(ResourcePool::limitsJobs)
                          .map(ResourcePool::maxJobs)),
              SystemTable.bigint("running", PoolUsage::running),
              SystemTable.bigint("queued", PoolUsage::queued)),
          (sources, _) -> sources.catalog().call(new CatalogQuery.ListPools()).stream());

  /** The users who are not in the default pool. */
  static final SystemTable<Map.Entry<String, String>> POOL_USERS =
      new SystemTable<>(
          "system.pool_users",
          List.of(text("pool", Map.Entry::getKey), text("user_name", Map.Entry::getValue)),
          (sources, _) ->
              sources.catalog().call(new CatalogQuery.ListPools()).stream()
                  .flatMap(
                      usage ->
                          usage.membership().users().stream()
                              .map(user -> Map.entry(usage.pool().name(), user))));

  static final SystemTable<TableGrant> GRANTS =
      new SystemTable<>(
          "system.grants",
          List.of(
              nullableText(
                  "table_name",
                  grant ->
                      Optional.of(grant.table())
                          .filter(table -> !table.equals(TableGrant.ALL_TABLES))),
              text("grantee", TableGrant::grantee),
              text("privilege", TableGrant::privilege)),
          (sources, _) -> sources.catalog().allGrants());

  private AccessSystemTables() {}

  /** NULL where there is none. */
  private static SystemTable.Attribute<CatalogUser> limit(UserLimit limit) {
    return new SystemTable.Attribute<>(
        new Field(limit.sqlName(), DataType.BIGINT),
        user ->
            user.limit(limit) == UserLimit.UNLIMITED
                ? Value.NULL
                : new Value.Whole(user.limit(limit)));
  }
}
