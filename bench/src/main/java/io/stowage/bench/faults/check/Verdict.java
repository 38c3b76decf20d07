package io.stowage.bench.faults.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The result of checking a history: for each guarantee, how many cases were checked and which
 * violated it.
 */
public final class Verdict {
  private static final int BREACHES_SHOWN = 5;

  private final Map<Rule, Long> cases = new EnumMap<>(Rule.class);
  private final Map<Rule, List<String>> breaches = new EnumMap<>(Rule.class);

  @FormatMethod
  void require(Rule rule, boolean holds, String breach, Object... arguments) {
    cases.merge(rule, 1L, Long::sum);
    if (!holds) {
      breaches.computeIfAbsent(rule, _ -> new ArrayList<>()).add(breach.formatted(arguments));
    }
  }

  public Set<Rule> broken() {
    return Set.copyOf(breaches.keySet());
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    for (Rule rule : Rule.values()) {
      List<String> found = breaches.getOrDefault(rule, List.of());
      long checked = cases.getOrDefault(rule, 0L);
      String word = found.isEmpty() ? (checked == 0 ? "untried" : "held") : "BROKEN";
      lines.add(
          "%-7s %-19s %5d of %8d  %s".formatted(word, rule, found.size(), checked, rule.wording()));
      found.stream().limit(BREACHES_SHOWN).map("          "::concat).forEach(lines::add);
    }
    return lines;
  }
}
