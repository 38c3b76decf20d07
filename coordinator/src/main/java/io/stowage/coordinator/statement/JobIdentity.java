package io.stowage.coordinator.statement;

/**
 * What an attempt needs to know of its job to publish outside the cluster exactly once.
 *
 * @param token shared by all attempts of the job on all coordinators, and by no other job
 * @param hasBegun whether an earlier attempt may have run
 * @param mayPatch false after a fault, a lost race or a patch that was given up
 */
public record JobIdentity(String token, boolean hasBegun, boolean mayPatch) {
  /** For a query of system tables, which is no job. */
  public static final JobIdentity NONE = new JobIdentity("", false, true);
}
