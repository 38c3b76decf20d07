package io.stowage.catalog.placement;

import io.stowage.model.table.WorkerId;

/** The way that a replica takes from one worker to another. */
public record CopyRoute(WorkerId from, WorkerId to) {}
