package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.table.TableVersion;
import io.stowage.model.access.UserIdentity;
import java.util.Optional;

/** All that the history records of a table at one moment. */
record TableState(
    TableVersion version,
    TableGoals goals,
    DroppedTable attributes,
    Optional<UserIdentity> keeperOfBounds) {}
