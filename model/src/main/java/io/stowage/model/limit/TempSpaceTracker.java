package io.stowage.model.limit;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes of each user's temporary files on one node. Any thread may use it. */
public final class TempSpaceTracker {
  private final long mostPerUser;
  private final Map<String, AtomicLong> used = new ConcurrentHashMap<>();

  /** A user who has a limit gets at most half of the disk, whatever the limit is. */
  public TempSpaceTracker(long diskBytes) {
    mostPerUser = diskBytes / 2;
  }

  public UserAllowance accountFor(TempQuota quota) {
    return quota.bytes() == UserLimit.UNLIMITED
        ? UserAllowance.UNLIMITED
        : new UserAllowance(
            quota.user(),
            Math.min(quota.bytes(), mostPerUser),
            used.computeIfAbsent(quota.user(), _ -> new AtomicLong()));
  }

  /** Tracks one user's temporary bytes against the limit that applied when a job started. */
  public static final class UserAllowance {
    public static final UserAllowance UNLIMITED =
        new UserAllowance("", UserLimit.UNLIMITED, new AtomicLong());

    private final String user;
    private final long limit;
    private final AtomicLong used;

    private UserAllowance(String user, long limit, AtomicLong used) {
      this.user = user;
      this.limit = limit;
      this.used = used;
    }

    /** Charges bytes that are about to be written. If it throws, nothing has been charged. */
    public void charge(long bytes) {
      if (used.addAndGet(bytes) > limit) {
        release(bytes);
        throw new StowageException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "the jobs of user \"%s\" need more than %,d bytes of temporary files on one node; %s"
                .formatted(user, limit, UserLimit.MAX_TEMP_BYTES.advice(user)));
      }
    }

    public void release(long bytes) {
      used.addAndGet(-bytes);
    }
  }
}
