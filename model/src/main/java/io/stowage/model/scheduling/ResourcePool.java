package io.stowage.model.scheduling;

import io.stowage.model.limit.UserLimit;

/**
 * A group of users who share a part of the cluster. Busy pools get it in proportion to their
 * shares, and what one does not use goes to the others.
 *
 * @param maxJobs how many of its jobs may run at once, or {@link UserLimit#UNLIMITED}
 */
public record ResourcePool(String name, long share, long maxJobs) {
  public static final long MAX_SHARE = 1_000_000;

  /** The pool of all users who have not been put in another, as it is until it is altered. */
  public static final ResourcePool DEFAULT = new ResourcePool("default", 1, UserLimit.UNLIMITED);

  public boolean limitsJobs() {
    return maxJobs != UserLimit.UNLIMITED;
  }
}
