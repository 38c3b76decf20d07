package io.stowage.catalog.access;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.scheduling.ResourcePool;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Stores the pools, and which users are in them. The default pool always exists. */
public final class PoolRegistry {
  private static final int MAX_POOLS = 1000;
  private static final String DEFAULT = ResourcePool.DEFAULT.name();

  private final Map<String, ResourcePool> pools =
      new TreeMap<>(Map.of(DEFAULT, ResourcePool.DEFAULT));
  private final Map<String, String> poolOfUser = new TreeMap<>();

  public void restore(List<PoolMembership> image) {
    for (PoolMembership each : image) {
      pools.put(each.pool().name(), each.pool());
      each.users().forEach(user -> poolOfUser.put(user, each.pool().name()));
    }
  }

  public List<PoolMembership> all() {
    Map<String, List<String>> users =
        poolOfUser.keySet().stream().collect(Collectors.groupingBy(this::poolOf));
    return pools.values().stream()
        .map(pool -> new PoolMembership(pool, users.getOrDefault(pool.name(), List.of())))
        .toList();
  }

  String poolOfFirst(List<String> users) {
    return users.stream()
        .filter(poolOfUser::containsKey)
        .findFirst()
        .map(this::poolOf)
        .orElse(DEFAULT);
  }

  private String poolOf(String user) {
    return poolOfUser.getOrDefault(user, DEFAULT);
  }

  /** The jobs of a pool that has been dropped count for the default pool. */
  public String orDefault(String pool) {
    return pools.containsKey(pool) ? pool : DEFAULT;
  }

  void execute(AccessCommand.PoolCommand command) {
    switch (command) {
      case AccessCommand.CreatePool(ResourcePool pool) -> create(pool);
      case AccessCommand.AlterPool(String name, OptionalLong share, OptionalLong maxJobs) -> {
        ResourcePool old = existing(name);
        pools.put(
            name, new ResourcePool(name, share.orElse(old.share()), maxJobs.orElse(old.maxJobs())));
      }
      case AccessCommand.DropPool(String name, boolean ifExists) -> {
        if (!ifExists || pools.containsKey(name)) {
          drop(existing(name).name());
        }
      }
      case AccessCommand.AssignPool(String user, String pool) -> {
        poolOfUser.put(user, existing(pool).name());
        poolOfUser.remove(user, DEFAULT);
      }
    }
  }

  void forgetUser(String user) {
    poolOfUser.remove(user);
  }

  private void create(ResourcePool pool) {
    if (pools.containsKey(pool.name())) {
      throw new StowageException(
          SqlState.DUPLICATE_OBJECT, "pool \"%s\" already exists".formatted(pool.name()));
    }
    if (pools.size() >= MAX_POOLS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster may have %d pools; drop some".formatted(MAX_POOLS));
    }
    pools.put(pool.name(), pool);
  }

  private void drop(String name) {
    if (name.equals(DEFAULT)) {
      throw new StowageException(SqlState.RESERVED_NAME, "the default pool cannot be dropped");
    }
    Optional<String> member =
        poolOfUser.keySet().stream().filter(user -> poolOf(user).equals(name)).findFirst();
    if (member.isPresent()) {
      throw new StowageException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "pool \"%s\" still has users, such as \"%s\"; move them out with ALTER USER ... RESET pool"
              .formatted(name, member.get()));
    }
    pools.remove(name);
  }

  private ResourcePool existing(String name) {
    ResourcePool pool = pools.get(name);
    if (pool == null) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT, "pool \"%s\" does not exist".formatted(name));
    }
    return pool;
  }
}
