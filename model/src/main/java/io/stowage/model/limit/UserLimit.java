package io.stowage.model.limit;

import java.util.Locale;
import java.util.OptionalLong;

/** Limits on the resources that one user may consume. The defaults do not apply to superusers. */
public enum UserLimit {
  /** Open sessions at each coordinator. */
  MAX_SESSIONS(500),

  /**
   * Remembered job keys. The default is more than twice what the whole cluster uses in a day at its
   * target rate.
   */
  MAX_JOB_KEYS(500_000),

  /**
   * Temporary bytes on each node: spilled and materialized rows on a worker, and the input of COPY
   * on a coordinator.
   */
  MAX_TEMP_BYTES(256L << 30),

  /** The size of the tables that the user owns, counting one replica of each file. */
  MAX_STORED_BYTES(10L << 40);

  public static final long UNLIMITED = Long.MAX_VALUE;

  private final long byDefault;

  /** Sets a limit to a value, or resets it to its default if the value is empty. */
  public record Setting(UserLimit limit, OptionalLong value) {}

  UserLimit(long byDefault) {
    this.byDefault = byDefault;
  }

  public long byDefault() {
    return byDefault;
  }

  /** Its name in ALTER USER and in {@code system.users}. */
  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The advice that ends an error message about this limit. */
  public String advice(String user) {
    return "a superuser can change the limit with ALTER USER %s SET %s".formatted(user, sqlName());
  }
}
