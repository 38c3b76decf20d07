package io.stowage.model.limit;

/** How many bytes of temporary files all of one user's jobs may have on one node. */
public record TempQuota(String user, long bytes) {
  public static final TempQuota UNLIMITED = new TempQuota("", UserLimit.UNLIMITED);
}
