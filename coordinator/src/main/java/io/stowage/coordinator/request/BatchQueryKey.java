package io.stowage.coordinator.request;

import java.util.regex.Pattern;

/** Marks the keys under which the queries between the parts of a declared batch are recorded. */
public final class BatchQueryKey {
  private static final Pattern FORM =
      Pattern.compile(" \\(query \\d+, [^,]+, try \\d+, before batch part \\d+\\)\\z");

  private BatchQueryKey() {}

  /** What such a key has before the name of the part that follows. */
  public static String markOf(int place, String digest, int tries) {
    return "query %d, %s, try %d, before ".formatted(place, digest, tries);
  }

  public static boolean matches(String key) {
    return FORM.matcher(key).find();
  }
}
