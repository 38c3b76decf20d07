package io.stowage.model.scheduling;

import java.util.Locale;

/** Orders one user's jobs. The most urgent comes first. */
public enum JobPriority {
  HIGH,
  NORMAL,
  LOW;

  public static JobPriority ofSetting(String text) {
    return valueOf(text.toUpperCase(Locale.ROOT));
  }

  public String setting() {
    return name().toLowerCase(Locale.ROOT);
  }
}
