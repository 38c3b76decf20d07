package io.stowage.catalog.access;

import io.stowage.model.scheduling.ResourcePool;
import java.util.List;

/** A pool with its users. Those of the default pool are not listed. */
public record PoolMembership(ResourcePool pool, List<String> users) {}
