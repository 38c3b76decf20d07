package io.stowage.catalog.reply;

/**
 * An upgrade that has not been finalized.
 *
 * @param fromVersion the cluster version before it, or 0 if that is not known
 * @param lastObjectId no table with a higher id existed then
 */
public record PendingUpgrade(int fromVersion, long lastObjectId) {}
