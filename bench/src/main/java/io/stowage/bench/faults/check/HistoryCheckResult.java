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
public final class HistoryCheckResult {
  private static final int VIOLATIONS_SHOWN = 5;

  private final Map<CheckedGuarantee, Long> cases = new EnumMap<>(CheckedGuarantee.class);
  private final Map<CheckedGuarantee, List<String>> violations =
      new EnumMap<>(CheckedGuarantee.class);

  @FormatMethod
  void require(CheckedGuarantee guarantee, boolean holds, String breach, Object... arguments) {
    cases.merge(guarantee, 1L, Long::sum);
    if (!holds) {
      violations
          .computeIfAbsent(guarantee, _ -> new ArrayList<>())
          .add(breach.formatted(arguments));
    }
  }

  public Set<CheckedGuarantee> broken() {
    return Set.copyOf(violations.keySet());
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    for (CheckedGuarantee guarantee : CheckedGuarantee.values()) {
      List<String> found = violations.getOrDefault(guarantee, List.of());
      long checked = cases.getOrDefault(guarantee, 0L);
      String word = found.isEmpty() ? (checked == 0 ? "untried" : "held") : "BROKEN";
      lines.add(
          "%-7s %-19s %5d of %8d  %s"
              .formatted(word, guarantee, found.size(), checked, guarantee.wording()));
      found.stream().limit(VIOLATIONS_SHOWN).map("          "::concat).forEach(lines::add);
    }
    return lines;
  }
}
