package io.stowage.bench.hostile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How the statements of a run ended, and what should not have happened. Safe for many threads. */
final class HostileFuzzResults {
  private static final int LONGEST_QUOTE = 400;

  private final Map<String, Integer> outcomes = new TreeMap<>();
  private final List<String> problems = new ArrayList<>();

  private Duration latest = Duration.ZERO;
  private String latestStatement = "";

  /** Notes how long after its timeout a statement was answered. */
  synchronized void timedOut(Duration late, String sql) {
    if (late.compareTo(latest) > 0) {
      latest = late;
      latestStatement = abbreviated(sql);
    }
  }

  synchronized String latestTimeout() {
    return "latest answer to a timeout, after %d ms: %.100s"
        .formatted(latest.toMillis(), latestStatement);
  }

  synchronized void count(String outcome) {
    outcomes.merge(outcome, 1, Integer::sum);
  }

  synchronized void problem(String what, String detail) {
    problems.add(abbreviated(what) + ": " + abbreviated(detail));
  }

  synchronized Map<String, Integer> outcomes() {
    return new TreeMap<>(outcomes);
  }

  synchronized List<String> problems() {
    return List.copyOf(problems);
  }

  static String abbreviated(String text) {
    return text.length() <= LONGEST_QUOTE
        ? text.replace('\n', ' ')
        : "%s... (%d characters)"
            .formatted(text.substring(0, LONGEST_QUOTE).replace('\n', ' '), text.length());
  }
}
