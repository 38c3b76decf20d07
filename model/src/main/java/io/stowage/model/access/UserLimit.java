package io.stowage.model.access;

import java.util.Locale;
import java.util.OptionalLong;

/** What one user may take of the cluster. The defaults do not bind superusers. */
public enum UserLimit {
  /** At each coordinator. */
  MAX_SESSIONS(500),

  /** More than twice what the whole cluster uses in a day at its target rate. */
  MAX_JOB_KEYS(500_000),

  /** On each node: spilled and held rows on a worker, and the input of COPY on a coordinator. */
  MAX_TEMP_BYTES(256L << 30),

  /** One copy of the files of the tables that the user owns. */
  MAX_STORED_BYTES(10L << 40);

  public static final long UNLIMITED = Long.MAX_VALUE;

  private final long byDefault;

  /** Gives a limit a value, or without one its default. */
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

  /** The end of an error about this limit. */
  public String advice(String user) {
    return "a superuser can change the limit with ALTER USER %s SET %s".formatted(user, sqlName());
  }
}
